#include "config/service_config.h"

#include <algorithm>
#include <bit>

#include "alert/alert.h"
#include "guard/proxy/proxy_protocol.h"

namespace tocsin {
namespace {

constexpr std::string_view kWrapperUpgradeStep =
    "version 0.7.0 has removed `tocsin exec`: delete this table and the unit's drop-in file "
    "tocsin.conf, restart the unit, and run `tocsin service adopt UNIT --apply`";

// The kernel path shows the service its clients, which a transparent proxy did before 0.7.0.
bool is_transparent(TableReader& reader) {
  return reader.has_text("client_address", "transparent");
}

Result<Protocol> parse_protocol(std::string_view text) {
  for (const Protocol protocol : {Protocol::Tcp, Protocol::Udp}) {
    if (text == to_string(protocol)) {
      return protocol;
    }
  }
  return make_error(R"(expected "tcp" or "udp")");
}

Result<CredentialDisclosure> parse_credential_disclosure(std::string_view text) {
  if (text == "auto") return CredentialDisclosure::Auto;
  if (text == "when-needed") return CredentialDisclosure::WhenNeeded;
  if (text == "never") return CredentialDisclosure::Never;
  if (text == "always") return CredentialDisclosure::Always;
  return make_error(R"(expected "auto", "when-needed", "never" or "always")");
}

Result<ViolationType> parse_effect_type(std::string_view text) {
  for (auto value = static_cast<std::uint32_t>(ViolationType::FileWrite);
       is_known_violation_type(value); ++value) {
    if (text == to_string(static_cast<ViolationType>(value)))
      return static_cast<ViolationType>(value);
  }
  return make_error(
      R"(expected "file-write", "library-load", "class-loading" or "script-injection")");
}

Result<bool> parse_is_big_endian(std::string_view text) {
  if (text != "big" && text != "little") {
    return make_error(R"(expected "big" or "little")");
  }
  return text == "big";
}

Result<std::string> parse_environment_variable(std::string_view text) {
  if (text.starts_with('=') || text.find('=') == std::string_view::npos) {
    return make_error("expected NAME=VALUE");
  }
  return parse_text(text);
}

Result<Endpoint> parse_ipv4_endpoint(std::string_view text) {
  return text.starts_with('[') ? make_error("expected an IPv4 address") : parse_endpoint(text);
}

Result<std::string> parse_cgroup_directory(std::string_view text) {
  if (!text.starts_with('/'))
    return make_error(R"(expected an absolute path, such as "/sys/fs/cgroup/some/directory")");
  return parse_text(text).map([](const std::string& path) {
    return (Path(path) / "").lexically_normal().parent_path().generic_string();
  });
}

// For the first listener, whose keys are in the service's own table, and for the others.
template <typename Settings>
void read_listener_keys(TableReader& reader, Settings& settings) {
  reader.read_parsed("protocol", settings.protocol, parse_protocol);
  reader.read_parsed("listen", settings.listen, parse_endpoint);
  if (settings.protocol == Protocol::Udp) {
    settings.framing = Framing::Datagram;
  }
  reader.read_parsed("framing", settings.framing, parse_framing);
  reader.read_table("length_prefix", [&](TableReader& prefix) {
    if (settings.framing != Framing::LengthPrefixed && !reader.has_errors()) {
      reader.report_error("length_prefix", R"(requires framing="length-prefixed")");
    }
    prefix.read_integer("offset", settings.length_prefix.offset);
    prefix.read_integer("width", settings.length_prefix.width);
    prefix.read_parsed("byte_order", settings.length_prefix.is_big_endian, parse_is_big_endian);
    prefix.read_integer("adjustment", settings.length_prefix.adjustment);
  });
}

// validate_guard_settings() checks the ranges.
void read_guard_settings(TableReader& reader, GuardServiceSettings& settings) {
  read_listener_keys(reader, settings);
  reader.read_table_list("listener", [&](TableReader& table) {
    ListenerSettings& listener = settings.extra_listeners.emplace_back();
    table.require_keys({"listen"});
    read_listener_keys(table, listener);
    table.read_integer("backend_port", listener.backend_port, 1);
    table.read_integer("service_port", listener.service_port, 1);
    if (table.has_key("service_port")) table.require_keys({"backend_port"});
    table.read_boolean("tls", listener.uses_tls);
    if (listener.uses_tls && (!reader.has_key("tls") || listener.protocol != Protocol::Tcp)) {
      table.report_error("tls", R"(requires protocol="tcp" and the service's `tls` table)");
    }
  });
  reader.read_parsed("mode", settings.mode, parse_guard_mode);
  reader.read_parsed("gate_policy", settings.gate_policy, parse_gate_policy);
  reader.read_parsed("skip_screening", settings.skip_screening, parse_screening_skip);
  if (!is_transparent(reader))
    reader.read_parsed("client_address", settings.client_address, parse_client_address_mode);
  reader.read_parsed_list("exempt_networks", settings.exempt_networks, parse_ip_network);
  reader.read_parsed_list("allow", settings.allow, parse_ip_network);
  if (reader.has_key("allow") && settings.allow.empty() && !reader.has_errors()) {
    reader.report_error("allow",
                        "expected at least one network; omit the key to allow all clients");
  }
  reader.read_parsed_list("trusted_proxies", settings.trusted_proxies, parse_ip_network);
  reader.read_share("shadow_share", settings.shadow_share);
  reader.read_integer("max_connection_count", settings.max_connection_count);
  reader.read_integer("max_frame_bytes", settings.max_frame_bytes);
  reader.read_integer("max_session_bytes", settings.max_session_bytes);
  reader.read_integer("max_session_frame_count", settings.max_session_frame_count);
  reader.read_duration("hold_timeout", settings.hold_timeout);
  reader.read_duration("partial_frame_timeout", settings.partial_frame_timeout);
  reader.read_duration("half_close_timeout", settings.half_close_timeout);
  reader.read_duration("udp_flow_timeout", settings.udp_flow_timeout);
}

void read_replica_settings(TableReader& reader, ReplicaSettings& settings) {
  const auto parse_path = reader.make_path_parser();
  reader.read_parsed_list("files", settings.files, parse_path);
  reader.read_parsed_list("scratch_directories", settings.scratch_directories, parse_path);
  reader.read_table_list("seed_data", [&](TableReader& table) {
    SeedData& seed = settings.seed_data.emplace_back();
    table.require_keys({"source", "destination"});
    table.read_parsed("source", seed.source, parse_path);
    table.read_parsed("destination", seed.destination, parse_path);
  });
  reader.read_table_list("backend_stubs", [&](TableReader& table) {
    BackendStub& stub = settings.backend_stubs.emplace_back();
    table.require_keys({"endpoint"});
    table.read_parsed("endpoint", stub.endpoint, parse_ipv4_endpoint);
    table.read_bytes("greeting", stub.greeting);
    table.read_bytes("reply", stub.reply);
  });
  reader.read_bytes_list("login", settings.login);
  if (settings.login.size() > kMaxLoginMessageCount ||
      count_session_bytes(settings.login) > kMaxBoundValueBytes ||
      std::ranges::count(settings.login, "") > 0) {
    reader.report_error("login",
                        fmt::format("expected at most {} messages of 1 to {} bytes in total",
                                    kMaxLoginMessageCount, kMaxBoundValueBytes));
  }
  reader.read_parsed("publish_credentials", settings.credential_disclosure,
                     parse_credential_disclosure);
  reader.read_bytes("authentication_prefix", settings.authentication_prefix);
  reader.read_boolean("skip_wrappers", settings.skips_wrappers);
  reader.read_duration("startup_delay", settings.startup_delay);
  reader.read_bytes("probe_request", settings.probe_request);
  reader.read_bytes("probe_reply", settings.probe_reply);

  constexpr std::uint64_t kMinBytes = std::uint64_t{1} << 20;
  constexpr std::uint64_t kMaxBytes = std::uint64_t{1} << 40;
  ReplicaLimits& limits = settings.limits;
  reader.read_duration("startup_timeout", limits.startup_timeout);
  reader.read_duration("replay_timeout", limits.replay_timeout);
  reader.read_duration("replay_cpu_limit", limits.replay_cpu_limit);
  reader.read_integer("max_memory_bytes", limits.max_memory_bytes, kMinBytes, kMaxBytes);
  reader.read_integer("max_scratch_bytes", limits.max_scratch_bytes, kMinBytes, kMaxBytes);
  reader.read_integer("max_task_count", limits.max_task_count, 1, 32768);
}

void read_supervisor_settings(TableReader& reader, SupervisorSettings& settings) {
  reader.read_parsed_list("command", settings.command, parse_text);
  reader.read_parsed("backend", settings.backend, parse_endpoint);
  reader.read_parsed("working_directory", settings.working_directory, reader.make_path_parser());
  reader.read_parsed_list("environment", settings.environment, parse_environment_variable);
  reader.read_integer("service_port", settings.service_port, 1, 65535);
  reader.read_duration("stop_timeout", settings.stop_timeout);
  if (reader.has_key("user")) reader.report_error("user", kWrapperUpgradeStep);
  reader.read_table("tls", [&](TableReader& table) {
    TlsFiles& files = settings.replica.tls.emplace();
    table.require_keys({"certificate", "key"});
    table.read_parsed("certificate", files.certificate, table.make_path_parser());
    table.read_parsed("key", files.key, table.make_path_parser());
  });
  reader.read_table("replica",
                    [&](TableReader& table) { read_replica_settings(table, settings.replica); });
}

bool has_port_placeholder(const std::vector<std::string>& command) {
  return std::ranges::any_of(command, [](const std::string& argument) {
    return argument.find("{port}") != std::string::npos;
  });
}

void validate_command(TableReader& reader, const SupervisorSettings& settings) {
  const bool has_fixed_port = settings.backend || settings.service_port != 0;
  if (settings.command.empty()) {
    reader.report_error("command", has_fixed_port
                                       ? kWrapperUpgradeStep
                                       : "a service needs `unit`, `cgroup` or `command`");
  } else if (settings.command.front().empty()) {
    reader.report_error("command", "the program name is empty");
  } else if (!has_port_placeholder(settings.command) && !has_fixed_port) {
    reader.report_error("command",
                        R"(expected "{port}" in an argument, or the fixed port in `backend`)");
  }
}

// The service control manager decides how such a service starts and stops.
void read_windows_service(TableReader& reader, ServiceConfig& service) {
  SupervisorSettings& settings = service.supervisor;
  reader.read_parsed("windows_service", settings.windows_service, parse_text);
  if (reader.has_text("windows_service", "")) reader.report_error("windows_service", "it is empty");
  if (service.guard.data_path != DataPath::Proxy)
    reader.report_error("windows_service", R"(requires data_path="proxy")");
  for (const char* key : {"command", "working_directory", "environment", "stop_timeout"}) {
    if (reader.has_key(key)) reader.report_error(key, "does not apply to `windows_service`");
  }
  if (settings.service_port == 0) settings.service_port = service.guard.listen.port;
}

void validate_listeners(TableReader& reader, const ServiceConfig& service) {
  if (service.supervisor.replica.tls && service.guard.protocol != Protocol::Tcp) {
    reader.report_error("tls", R"(requires protocol="tcp")");
  }
  if (service.guard.extra_listeners.empty()) return;
  const std::vector<ServicePort> ports = list_service_ports(service);
  for (auto port = ports.begin(); port != ports.end(); ++port) {
    if (std::any_of(ports.begin(), port, std::bind_front(are_ports_conflicting, *port))) {
      return reader.report_table_error(
          fmt::format("service \"{}\": {} names a {} port that the service already uses",
                      service.name, port->key, to_string(port->protocol)));
    }
  }
}

void read_attachment_keys(TableReader& reader, ServiceConfig& service) {
  constexpr std::size_t kMinCaptureBytes = std::size_t{128} << 10;
  constexpr std::size_t kMaxCaptureBytes = std::size_t{64} << 20;
  reader.read_parsed("unit", service.target.unit, parse_unit_name);
  reader.read_parsed("cgroup", service.target.cgroup, parse_cgroup_directory);
  const bool has_target = reader.has_key("unit") || reader.has_key("cgroup");
  if (has_target || (is_transparent(reader) && reader.has_key("command")))
    service.guard.data_path = DataPath::Kernel;
  if (!has_target || reader.has_key("listener")) reader.require_keys({"listen"});
  reader.read_parsed("data_path", service.guard.data_path, parse_data_path);
  reader.read_integer("capture_bytes", service.capture_bytes, kMinCaptureBytes, kMaxCaptureBytes);
  if (!std::has_single_bit(service.capture_bytes))
    reader.report_error("capture_bytes", "expected a power of two");
  if (service.guard.data_path == DataPath::Kernel) return;
  if (is_transparent(reader) && (has_target || reader.has_key("command")))
    reader.report_error("client_address", R"(requires data_path="kernel")");
  for (const char* key : {"unit", "cgroup", "capture_bytes"}) {
    if (reader.has_key(key)) reader.report_error(key, R"(requires data_path="kernel")");
  }
}

// Drops the private ports of a transparent `command`, which then listens on its public ones.
void convert_transparent_command(TableReader& reader, ServiceConfig& service) {
  SupervisorSettings& settings = service.supervisor;
  const auto check_port = [&](std::uint16_t bound_port, const Endpoint& listen) {
    if (bound_port == listen.port) return;
    reader.report_error(
        "client_address",
        fmt::format(R"(selects data_path="kernel" since version 0.7.0, so make the command bind )"
                    R"(listen="{}" instead of port={}, and delete backend, backend_port and )"
                    "service_port",
                    to_string(listen), bound_port));
  };
  std::uint16_t first_port = settings.service_port;
  if (first_port == 0) {
    first_port = settings.backend && !has_port_placeholder(settings.command)
                     ? settings.backend->port
                     : service.guard.listen.port;
  }
  check_port(first_port, service.guard.listen);
  bool is_local = is_loopback(service.guard.listen);
  for (ListenerSettings& listener : service.guard.extra_listeners) {
    const std::uint16_t port =
        listener.service_port != 0 ? listener.service_port : listener.backend_port;
    if (port != 0) check_port(port, listener.listen);
    listener.backend_port = listener.service_port = 0;
    is_local &= is_loopback(listener.listen);
  }
  settings.backend.reset();
  // The command may bind every address, which the proxy kept private.
  if (is_local && service.guard.allow.empty())
    service.guard.allow = {parse_ip_network("127.0.0.0/8").value(),
                           parse_ip_network("::1/128").value()};
}

// An attached service keeps its ports, so those of its listeners are its own.
void complete_attached_service(TableReader& reader, ServiceConfig& service) {
  SupervisorSettings& settings = service.supervisor;
  const auto refuse_keys = [&](std::initializer_list<const char*> keys, std::string_view reason) {
    for (const char* key : keys) {
      if (reader.has_key(key)) reader.report_error(key, reason);
    }
  };
  if (reader.has_key("unit") + reader.has_key("cgroup") + !settings.command.empty() != 1)
    reader.report_table_error(fmt::format(
        R"(service "{}": data_path="kernel" needs exactly one of `unit`, `cgroup` and `command`)",
        service.name));
  if (is_transparent(reader) && !settings.command.empty()) {
    convert_transparent_command(reader, service);
  } else {
    refuse_keys({"backend", "service_port"}, R"(does not apply to data_path="kernel")");
  }
  if (service.target.is_set())
    refuse_keys({"working_directory", "environment", "stop_timeout"}, "requires `command`");
  if (!reader.has_key("listen")) refuse_keys({"protocol"}, "requires `listen`");
  if (!settings.command.empty() && settings.command.front().empty())
    reader.report_error("command", "the program name is empty");
  settings.service_port = service.guard.listen.port;
  if (settings.replica.tls) settings.replica.tls->is_port_unknown = settings.service_port == 0;
  for (const ListenerSettings& listener : service.guard.extra_listeners) {
    if (listener.backend_port != 0)
      reader.report_error("listener", R"(backend_port does not apply to data_path="kernel")");
    settings.replica.extra_listeners.push_back(
        {listener.protocol, listener.listen.port, listener.uses_tls});
  }
}

// At ::1 all UDP clients would share one source address, whose ports pass to other clients, and
// with them a late reply. An IPv6 socket can have an IPv4 address too.
void avoid_ipv6_datagram_backend(ServiceConfig& service) {
  std::optional<Endpoint>& backend = service.supervisor.backend;
  if (!backend || backend->address != "::1") return;
  backend->address = "127.0.0.1";
  const std::vector<ServicePort> ports = list_service_ports(service);
  const auto has_conflict = [&](const ServicePort& port) {
    return std::ranges::count_if(ports, std::bind_front(are_ports_conflicting, port)) > 1;
  };
  if (std::ranges::count(ports, Protocol::Udp, &ServicePort::protocol) == 0 ||
      std::ranges::any_of(ports, has_conflict))
    backend->address = "::1";
}

void complete_proxied_service(ServiceConfig& service) {
  avoid_ipv6_datagram_backend(service);
  for (const ListenerSettings& listener : service.guard.extra_listeners) {
    service.supervisor.replica.extra_listeners.push_back(
        {listener.protocol, listener.backend_port, listener.uses_tls, listener.service_port});
  }
  service.supervisor.proxy_header = make_replay_preamble(service.guard);
}

void validate_service(TableReader& reader, const ServiceConfig& service) {
  if (const Result<> result = validate_guard_settings(service.guard); !result) {
    reader.report_table_error(
        fmt::format("service \"{}\": {}", service.name, result.error().message));
  }
  validate_listeners(reader, service);
  const auto& backend = service.supervisor.backend;
  if (backend && !is_loopback(*backend)) {
    reader.report_error("backend",
                        "expected a loopback address, so that clients cannot bypass the guard");
  } else if (backend && are_endpoints_conflicting(*backend, service.guard.listen)) {
    reader.report_error(
        "backend", fmt::format("conflicts with listen=\"{}\"", to_string(service.guard.listen)));
  }
}

}  // namespace

Result<std::string> parse_service_name(std::string_view text) {
  TOCSIN_RETURN_IF_ERROR(validate_service_name(text));
  return std::string(text);
}

Result<std::string> parse_unit_name(std::string_view text) {
  // systemd.unit(5)
  constexpr std::size_t kMaxLength = 255;
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view(":-_.\\@").find(static_cast<char>(character)) != std::string_view::npos;
  };
  if (!text.empty() && text.size() <= kMaxLength && std::ranges::all_of(text, is_allowed))
    return complete_unit_name(std::string(text));
  return make_error(R"(expected the name of a systemd unit, such as "redis-server.service")");
}

bool are_endpoints_conflicting(const Endpoint& left, const Endpoint& right) {
  const auto is_covered = [](const std::string& address, const std::string& other_address) {
    return address == other_address || other_address == "::" ||
           (other_address == "0.0.0.0" && address.find(':') == std::string::npos);
  };
  return left.port == right.port &&
         (is_covered(left.address, right.address) || is_covered(right.address, left.address));
}

std::vector<ServicePort> list_service_ports(const ServiceConfig& service) {
  const GuardServiceSettings& guard = service.guard;
  const Endpoint backend = service.supervisor.backend.value_or(Endpoint{"127.0.0.1", 0});
  std::vector<ServicePort> ports = {{"listen", guard.protocol, guard.listen},
                                    {"backend", guard.protocol, backend}};
  for (const ListenerSettings& listener : guard.extra_listeners) {
    const std::uint16_t port = listener.backend_port != 0 ? listener.backend_port : backend.port;
    ports.push_back({"listener.listen", listener.protocol, listener.listen});
    if (guard.data_path == DataPath::Kernel) continue;
    // A further address of an earlier listener shares its back end.
    if (listener.backend_port == 0 && listener.protocol == guard.protocol &&
        listener.listen.port == guard.listen.port)
      continue;
    const auto is_same_port = [&](const ListenerSettings& other) {
      return other.protocol == listener.protocol && other.listen.port == listener.listen.port &&
             other.backend_port == listener.backend_port &&
             other.service_port == listener.service_port;
    };
    if (&*std::ranges::find_if(guard.extra_listeners, is_same_port) != &listener) continue;
    ports.push_back({"listener.backend_port", listener.protocol, {backend.address, port}});
  }
  return ports;
}

std::vector<std::uint16_t> list_privileged_ports(const ServiceConfig& service) {
  constexpr std::uint16_t kFirstUnprivilegedPort = 1024;
  std::vector<std::uint16_t> ports;
  if (service.guard.data_path != DataPath::Kernel || service.target.is_set()) return ports;
  for (std::size_t index = 0; index < service.guard.count_listeners(); ++index) {
    const std::uint16_t port = service.guard.get_listener(index).listen.port;
    if (port < kFirstUnprivilegedPort) ports.push_back(port);
  }
  return ports;
}

bool are_ports_conflicting(const ServicePort& left, const ServicePort& right) {
  return left.protocol == right.protocol &&
         are_endpoints_conflicting(left.endpoint, right.endpoint);
}

ServiceConfig read_service_config(TableReader& reader) {
  ServiceConfig service;
  reader.require_keys({"name"});
  reader.read_parsed("name", service.name, parse_service_name);
  read_attachment_keys(reader, service);
  read_guard_settings(reader, service.guard);
  read_supervisor_settings(reader, service.supervisor);
  service.detector.shadow_cpu_share = std::clamp(service.guard.shadow_share, 0.01, 0.5);
  reader.read_share("shadow_cpu_share", service.detector.shadow_cpu_share);
  reader.read_parsed_list("allowed_programs", service.call_policy.allowed_programs, parse_text);
  EffectPolicy& effects = service.supervisor.replica.effect_policy;
  reader.read_parsed_list("data_directories", effects.data_directories, reader.make_path_parser());
  reader.read_parsed_list("allowed_effects", effects.allowed_types, parse_effect_type);
  reader.read_parsed_list("runtime_hooks", effects.hooked_types, parse_effect_type);
  reader.read_integer("max_worker_count", service.max_worker_count, 2, 256);
  service.guard.name = service.name;
  service.supervisor.name = service.name;
  service.supervisor.protocol = service.guard.protocol;
  if (service.guard.data_path == DataPath::Kernel) {
    complete_attached_service(reader, service);
  } else {
    complete_proxied_service(service);
  }
  if (reader.has_key("windows_service")) {
    read_windows_service(reader, service);
  } else if (!reader.has_errors() && service.guard.data_path == DataPath::Proxy) {
    validate_command(reader, service.supervisor);
  }
  if (!reader.has_errors()) validate_service(reader, service);
  return service;
}

ServiceConfig make_unit_service(const std::string& name, const std::string& unit) {
  ServiceConfig service;
  std::vector<std::string> errors;
  TableReader::visit_table(toml::table{{"name", name}, {"unit", unit}}, {}, "", errors,
                           [&](TableReader& reader) { service = read_service_config(reader); });
  return service;
}

}  // namespace tocsin
