#include "loader/linux/systemd_client.h"

#include <systemd/sd-bus.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace tocsin {
namespace {

constexpr const char* kAddress = "unix:path=/run/systemd/private";
constexpr const char* kDestination = "org.freedesktop.systemd1";
constexpr const char* kManagerPath = "/org/freedesktop/systemd1";
constexpr const char* kManagerInterface = "org.freedesktop.systemd1.Manager";
constexpr const char* kServiceInterface = "org.freedesktop.systemd1.Service";
constexpr const char* kUnitInterface = "org.freedesktop.systemd1.Unit";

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
  const std::string path = get_unit_path(name);
  // systemd loads a unit when its object is used.
  const Result<std::string> load_state = get_property(path, kUnitInterface, "LoadState");
  if (!load_state)
    return make_error("unit=\"{}\": {}", escape_bytes(name), load_state.error().message);
  const char* const interface =
      name.ends_with(".scope") ? "org.freedesktop.systemd1.Scope" : kServiceInterface;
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

Result<std::string> SystemdClient::get_service_type(const std::string& name) {
  return get_property(get_unit_path(name), kServiceInterface, "Type");
}

Result<> SystemdClient::reset_start_count(const std::string& name) {
  TOCSIN_ASSIGN_OR_RETURN(state, get_property(get_unit_path(name), kUnitInterface, "ActiveState"));
  // The call also clears the result of a failed run, on which Restart= depends.
  if (state != "active" && state != "activating") return {};
  return call_manager("ResetFailedUnit", "s", name.c_str());
}

Result<> SystemdClient::restart_unit(const std::string& name) {
  TOCSIN_RETURN_IF_ERROR(call_manager("ResetFailedUnit", "s", name.c_str()));
  return call_manager("RestartUnit", "ss", name.c_str(), "replace");
}

Result<> SystemdClient::reload_units() { return call_manager("Reload", ""); }

}  // namespace tocsin
