#include "loader/linux/systemd_client.h"

#include <systemd/sd-bus.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>

#include "common/template_unit.h"

namespace tocsin {
namespace {

constexpr const char* kAddress = "unix:path=/run/systemd/private";
constexpr const char* kDestination = "org.freedesktop.systemd1";
constexpr const char* kManagerPath = "/org/freedesktop/systemd1";
constexpr const char* kManagerInterface = "org.freedesktop.systemd1.Manager";
constexpr const char* kServiceInterface = "org.freedesktop.systemd1.Service";
constexpr const char* kUnitInterface = "org.freedesktop.systemd1.Unit";
constexpr const char* kSocketInterface = "org.freedesktop.systemd1.Socket";

using Message = std::unique_ptr<sd_bus_message, decltype(&sd_bus_message_unref)>;

// Owns the error of one call.
struct BusError : sd_bus_error {
  BusError() : sd_bus_error{} {}
  BusError(const BusError&) = delete;
  BusError& operator=(const BusError&) = delete;
  ~BusError() { sd_bus_error_free(this); }

  [[nodiscard]] tl::unexpected<Error> describe_failure(const char* member) const {
    return make_error("systemd: {} failed: {}", member, message != nullptr ? message : "");
  }
};

std::string take_string(char* text) {
  const std::unique_ptr<char, decltype(&free)> owner(text, free);
  return text != nullptr ? text : "";
}

std::string get_unit_path(const std::string& name) {
  char* path = nullptr;
  sd_bus_path_encode("/org/freedesktop/systemd1/unit", name.c_str(), &path);
  return take_string(path);
}

// systemd puts an underscore before a name that could clash with a file of the cgroup.
std::string escape_cgroup_name(const std::string& name) {
  constexpr std::array kFilePrefixes = {"cgroup", "cpu",    "cpuacct", "cpuset", "io",
                                        "blkio",  "memory", "devices", "pids"};
  const bool could_clash = name.starts_with('_') || name.starts_with('.') ||
                           name.starts_with("cgroup.") ||
                           std::ranges::count(kFilePrefixes, name.substr(0, name.rfind('.'))) > 0;
  return could_clash ? '_' + name : name;
}

// systemd.slice(5): a-b.slice is inside a.slice, and -.slice is the root.
Path expand_slice(const std::string& slice) {
  Path path;
  if (slice == "-.slice") return path;
  for (std::size_t offset = 0; (offset = slice.find('-', offset)) != std::string::npos; ++offset)
    path /= escape_cgroup_name(slice.substr(0, offset) + ".slice");
  return path / escape_cgroup_name(slice);
}

}  // namespace

void SystemdClient::BusCloser::operator()(sd_bus* bus) const { sd_bus_flush_close_unref(bus); }

Result<SystemdClient> SystemdClient::connect() {
  sd_bus* bus = nullptr;
  int status = sd_bus_new(&bus);
  SystemdClient client;
  client.bus_.reset(bus);
  if (status >= 0) status = sd_bus_set_address(bus, kAddress);
  if (status >= 0) status = sd_bus_start(bus);
  if (status >= 0) return client;
  errno = -status;
  return make_system_error("cannot reach systemd at {}", kAddress);
}

Result<std::string> SystemdClient::get_property(const std::string& object_path,
                                                const char* interface, const char* name) {
  BusError error;
  char* value = nullptr;
  if (sd_bus_get_property_string(bus_.get(), kDestination, object_path.c_str(), interface, name,
                                 &error, &value) < 0) {
    return error.describe_failure(name);
  }
  return take_string(value);
}

template <typename... Arguments>
Result<> SystemdClient::call_manager(const char* method, const char* signature,
                                     Arguments... arguments) {
  BusError error;
  if (sd_bus_call_method(bus_.get(), kDestination, kManagerPath, kManagerInterface, method, &error,
                         nullptr, signature, arguments...) < 0) {
    return error.describe_failure(method);
  }
  return {};
}

Result<UnitLocation> SystemdClient::locate_unit(const std::string& name) {
  if (is_template_unit(name)) {
    return locate_unit(get_sample_instance(name)).map([&](const UnitLocation& instance) {
      return UnitLocation{name, instance.cgroup.parent_path()};
    });
  }
  const std::string path = get_unit_path(name);
  // systemd loads a unit when its object is used.
  const Result<std::string> load_state = get_property(path, kUnitInterface, "LoadState");
  if (!load_state)
    return make_error("unit=\"{}\": {}", escape_bytes(name), load_state.error().message);
  const char* interface = kServiceInterface;
  if (name.ends_with(".scope")) interface = "org.freedesktop.systemd1.Scope";
  if (name.ends_with(".socket")) interface = kSocketInterface;
  TOCSIN_ASSIGN_OR_RETURN(id, get_property(path, kUnitInterface, "Id"));
  TOCSIN_ASSIGN_OR_RETURN(cgroup, get_property(path, interface, "ControlGroup"));
  if (!cgroup.empty()) return UnitLocation{id, Path(cgroup).relative_path()};
  if (*load_state != "loaded")
    return make_error("unit=\"{}\" has the load state {}", id, *load_state);
  TOCSIN_ASSIGN_OR_RETURN(slice, get_property(path, interface, "Slice"));
  TOCSIN_ASSIGN_OR_RETURN(root, get_property(kManagerPath, kManagerInterface, "ControlGroup"));
  return UnitLocation{id,
                      Path(root).relative_path() / expand_slice(slice) / escape_cgroup_name(id)};
}

Result<bool> SystemdClient::is_ordered_before(const std::string& name,
                                              const std::string& other_name) {
  std::vector<std::string> names = {is_template_unit(name) ? get_sample_instance(name) : name};
  for (std::size_t index = 0; index < names.size(); ++index) {
    TOCSIN_ASSIGN_OR_RETURN(successors, get_related_units(names[index], "Before"));
    for (const std::string& successor : successors) {
      if (successor == other_name) return true;
      if (std::ranges::count(names, successor) == 0) names.push_back(successor);
    }
  }
  return false;
}

Result<std::string> SystemdClient::get_service_type(const std::string& name) {
  return get_property(get_unit_path(name), kServiceInterface, "Type");
}

Result<bool> SystemdClient::has_drop_in(const std::string& name, const Path& path) {
  TOCSIN_ASSIGN_OR_RETURN(
      paths,
      get_related_units(is_template_unit(name) ? get_sample_instance(name) : name, "DropInPaths"));
  return std::ranges::count(paths, path.native()) != 0;
}

Result<std::uint64_t> SystemdClient::get_load_time_us() {
  constexpr const char* kProperty = "UnitsLoadTimestampMonotonic";
  BusError error;
  std::uint64_t time_us = 0;
  if (sd_bus_get_property_trivial(bus_.get(), kDestination, kManagerPath, kManagerInterface,
                                  kProperty, &error, 't', &time_us) < 0) {
    return error.describe_failure(kProperty);
  }
  return time_us;
}

Result<UnitRun> SystemdClient::describe_run(const std::string& name) {
  BusError error;
  sd_bus_message* reply = nullptr;
  // One call, so that the values belong to one moment.
  if (sd_bus_call_method(bus_.get(), kDestination, get_unit_path(name).c_str(),
                         "org.freedesktop.DBus.Properties", "GetAll", &error, &reply, "s",
                         "") < 0) {
    return error.describe_failure("GetAll");
  }
  const Message owner(reply, sd_bus_message_unref);
  UnitRun run;
  const char* active_state = "";
  const char* result = "";
  std::uint32_t job_id = 0;
  const std::map<std::string_view, std::pair<const char*, void*>> fields = {
      {"ActiveState", {"s", static_cast<void*>(&active_state)}},
      {"Result", {"s", static_cast<void*>(&result)}},
      {"Job", {"(uo)", &job_id}},
      {"MainPID", {"u", &run.main_process_id}},
      {"ExecMainExitTimestampMonotonic", {"t", &run.main_exit_time_us}},
      {"FileDescriptorStoreMax", {"u", &run.max_stored_descriptor_count}},
      {"InactiveExitTimestampMonotonic", {"t", &run.start_time_us}},
      {"ActiveExitTimestampMonotonic", {"t", &run.stop_time_us}}};
  sd_bus_message_enter_container(reply, 'a', "{sv}");
  while (sd_bus_message_enter_container(reply, 'e', "sv") > 0) {
    const char* key = "";
    sd_bus_message_read(reply, "s", &key);
    if (const auto field = fields.find(key); field != fields.end()) {
      sd_bus_message_read(reply, "v", field->second.first, field->second.second, nullptr);
    } else {
      sd_bus_message_skip(reply, "v");
    }
    sd_bus_message_exit_container(reply);
  }
  run.active_state = active_state;
  run.result = result;
  run.has_job = job_id != 0;
  return run;
}

Result<std::vector<std::string>> SystemdClient::get_related_units(const std::string& name,
                                                                  const char* relation) {
  BusError error;
  sd_bus_message* reply = nullptr;
  if (sd_bus_get_property(bus_.get(), kDestination, get_unit_path(name).c_str(), kUnitInterface,
                          relation, &error, &reply, "as") < 0) {
    return error.describe_failure(relation);
  }
  const Message owner(reply, sd_bus_message_unref);
  std::vector<std::string> names;
  sd_bus_message_enter_container(reply, 'a', "s");
  for (const char* unit = nullptr; sd_bus_message_read(reply, "s", &unit) > 0;)
    names.emplace_back(unit);
  return names;
}

Result<> SystemdClient::append_sockets(const std::string& socket_unit,
                                       std::vector<ActivatedSocket>& sockets) {
  TOCSIN_ASSIGN_OR_RETURN(units, get_related_units(socket_unit, "Triggers"));
  BusError error;
  int accepts_clients = 0;
  sd_bus_message* reply = nullptr;
  const std::string path = get_unit_path(socket_unit);
  if (sd_bus_get_property_trivial(bus_.get(), kDestination, path.c_str(), kSocketInterface,
                                  "Accept", &error, 'b', &accepts_clients) < 0 ||
      sd_bus_get_property(bus_.get(), kDestination, path.c_str(), kSocketInterface, "Listen",
                          &error, &reply, "a(ss)") < 0) {
    return error.describe_failure("Listen");
  }
  const Message owner(reply, sd_bus_message_unref);
  std::string unit = units.empty() ? socket_unit : units.front();
  if (accepts_clients != 0) unit = get_template_prefix(socket_unit) + "@.service";
  // A property that cannot be read is no limit.
  const auto read_limit = [&]<typename Value>(const char* name, char type_code, Value value) {
    if (accepts_clients != 0) {
      sd_bus_get_property_trivial(bus_.get(), kDestination, path.c_str(), kSocketInterface, name,
                                  nullptr, type_code, &value);
    }
    return value;
  };
  const std::uint32_t max_connection_count = read_limit("MaxConnections", 'u', 0U);
  const std::uint64_t interval_us = read_limit("TriggerLimitIntervalUSec", 't', std::uint64_t{0});
  const std::uint64_t burst_count = read_limit("TriggerLimitBurst", 'u', 0U);
  const auto max_connections_per_minute = static_cast<std::uint32_t>(
      interval_us == 0 || burst_count == 0
          ? 0
          : std::clamp<std::uint64_t>(burst_count * 60'000'000 / interval_us, 1, UINT32_MAX));
  sd_bus_message_enter_container(reply, 'a', "(ss)");
  const char* type = nullptr;
  for (const char* address = nullptr; sd_bus_message_read(reply, "(ss)", &type, &address) > 0;) {
    // An IPv6 address can end with %INTERFACE.
    const std::string_view text = address;
    const Result<Endpoint> endpoint = parse_endpoint(text.substr(0, text.find('%')));
    const bool is_stream = type == std::string_view("Stream");
    if (endpoint && (is_stream || type == std::string_view("Datagram"))) {
      sockets.push_back({is_stream ? Protocol::Tcp : Protocol::Udp, *endpoint, unit,
                         max_connection_count, max_connections_per_minute});
    }
  }
  return {};
}

Result<std::vector<ActivatedSocket>> SystemdClient::list_unit_sockets(const std::string& name) {
  TOCSIN_ASSIGN_OR_RETURN(triggers, is_template_unit(name)
                                        ? std::vector{get_template_prefix(name) + ".socket"}
                                        : get_related_units(name, "TriggeredBy"));
  std::vector<ActivatedSocket> sockets;
  for (const std::string& trigger : triggers) {
    if (trigger.ends_with(".socket")) TOCSIN_RETURN_IF_ERROR(append_sockets(trigger, sockets));
  }
  std::erase_if(sockets, [&](const ActivatedSocket& socket) { return socket.unit != name; });
  return sockets;
}

Result<std::vector<ActivatedSocket>> SystemdClient::list_active_sockets() {
  BusError error;
  sd_bus_message* reply = nullptr;
  if (sd_bus_call_method(bus_.get(), kDestination, kManagerPath, kManagerInterface,
                         "ListUnitsByPatterns", &error, &reply, "asas", 1, "active", 1,
                         "*.socket") < 0) {
    return error.describe_failure("ListUnitsByPatterns");
  }
  const Message owner(reply, sd_bus_message_unref);
  std::vector<ActivatedSocket> sockets;
  sd_bus_message_enter_container(reply, 'a', "(ssssssouso)");
  while (sd_bus_message_enter_container(reply, 'r', "ssssssouso") > 0) {
    const char* name = nullptr;
    if (sd_bus_message_read(reply, "s", &name) <= 0) break;
    TOCSIN_RETURN_IF_ERROR(append_sockets(name, sockets));
    sd_bus_message_skip(reply, "sssssouso");
    sd_bus_message_exit_container(reply);
  }
  return sockets;
}

Result<> SystemdClient::reset_start_count(const std::string& name) {
  if (is_template_unit(name)) return {};
  TOCSIN_ASSIGN_OR_RETURN(state, get_property(get_unit_path(name), kUnitInterface, "ActiveState"));
  // The call also clears the result of a failed run, on which Restart= depends.
  if (state != "active" && state != "activating") return {};
  return call_manager("ResetFailedUnit", "s", name.c_str());
}

Result<> SystemdClient::activate_unit(const std::string& name) {
  if (is_template_unit(name)) return {};  // Its replicas need no instance.
  TOCSIN_ASSIGN_OR_RETURN(sockets, list_active_sockets());
  if (std::ranges::count(sockets, name, &ActivatedSocket::unit) == 0) return {};
  // A unit that exits when idle is started again for as long as its input is held. At its start
  // limit, systemd would close its socket for good. Failed runs still count.
  TOCSIN_ASSIGN_OR_RETURN(state, get_property(get_unit_path(name), kUnitInterface, "ActiveState"));
  if (state == "inactive")
    TOCSIN_RETURN_IF_ERROR(call_manager("ResetFailedUnit", "s", name.c_str()));
  return call_manager("StartUnit", "ss", name.c_str(), "fail");
}

Result<> SystemdClient::restart_unit(const std::string& name) {
  TOCSIN_RETURN_IF_ERROR(call_manager("ResetFailedUnit", "s", name.c_str()));
  return call_manager("RestartUnit", "ss", name.c_str(), "replace");
}

Result<> SystemdClient::reload_units() { return call_manager("Reload", ""); }

}  // namespace tocsin
