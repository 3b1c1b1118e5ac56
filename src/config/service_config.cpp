#include "config/service_config.h"

#include <algorithm>
#include <bit>

#include "alert/alert.h"

namespace tocsin {
namespace {

Result<std::string> parse_service_name(std::string_view text) {
  TOCSIN_RETURN_IF_ERROR(validate_service_name(text));
  return std::string(text);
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
  if (text == "when-needed") return CredentialDisclosure::WhenNeeded;
  if (text == "never") return CredentialDisclosure::Never;
  if (text == "always") return CredentialDisclosure::Always;
  return make_error(R"(expected "when-needed", "never" or "always")");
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
  reader.read_parsed("user", settings.user, parse_text);
  reader.read_table("tls", [&](TableReader& table) {
    TlsFiles& files = settings.replica.tls.emplace();
    table.require_keys({"certificate", "key"});
    table.read_parsed("certificate", files.certificate, table.make_path_parser());
    table.read_parsed("key", files.key, table.make_path_parser());
  });
  reader.read_table("replica",
                    [&](TableReader& table) { read_replica_settings(table, settings.replica); });
}

void validate_command(TableReader& reader, const SupervisorSettings& settings) {
  const auto& command = settings.command;
  if (command.empty()) {
    if (!settings.backend && settings.service_port == 0) {
      reader.report_error(
          "command",
          "a service needs `unit`, `cgroup` or `command`, or `backend` if `tocsin exec` starts it");
    }
    for (const char* key : {"working_directory", "environment"}) {
      if (reader.has_key(key)) {
        reader.report_error(key,
                            "requires `command`; with `tocsin exec` set it in the service's unit");
      }
    }
    return;
  }
  const bool has_port = std::any_of(
      command.begin(), command.end(),
      [](const std::string& argument) { return argument.find("{port}") != std::string::npos; });
  if (command.front().empty()) {
    reader.report_error("command", "the program name is empty");
  } else if (!has_port && !settings.backend && settings.service_port == 0) {
    reader.report_error("command",
                        R"(expected "{port}" in an argument, or the fixed port in `backend`)");
  }
  if (reader.has_key("user")) {
    reader.report_error("user",
                        "applies only to `tocsin exec`; `command` runs as the agent's user");
  }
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
  if (has_target) service.guard.data_path = DataPath::Kernel;
  if (!has_target || reader.has_key("listener")) reader.require_keys({"listen"});
  reader.read_parsed("data_path", service.guard.data_path, parse_data_path);
  reader.read_integer("capture_bytes", service.capture_bytes, kMinCaptureBytes, kMaxCaptureBytes);
  if (!std::has_single_bit(service.capture_bytes))
    reader.report_error("capture_bytes", "expected a power of two");
  if (service.guard.data_path == DataPath::Kernel) return;
  for (const char* key : {"unit", "cgroup", "capture_bytes"}) {
    if (reader.has_key(key)) reader.report_error(key, R"(requires data_path="kernel")");
  }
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
  refuse_keys({"backend", "service_port", "user"}, R"(does not apply to data_path="kernel")");
  if (service.target.is_set())
    refuse_keys({"working_directory", "environment", "stop_timeout"}, "requires `command`");
  if (!reader.has_key("listen")) refuse_keys({"protocol"}, "requires `listen`");
  if (!settings.command.empty() && settings.command.front().empty())
    reader.report_error("command", "the program name is empty");
  settings.service_port = service.guard.listen.port;
  for (const ListenerSettings& listener : service.guard.extra_listeners) {
    if (listener.backend_port != 0)
      reader.report_error("listener", R"(backend_port does not apply to data_path="kernel")");
    settings.replica.extra_listeners.push_back(
        {listener.protocol, listener.listen.port, listener.uses_tls});
  }
}

void complete_proxied_service(ServiceConfig& service) {
  for (const ListenerSettings& listener : service.guard.extra_listeners) {
    service.supervisor.replica.extra_listeners.push_back(
        {listener.protocol, listener.backend_port, listener.uses_tls, listener.service_port});
  }
  service.supervisor.expects_proxy_header = sends_proxy_header(service.guard);
  const bool has_ipv6_listener = std::ranges::any_of(
      list_service_ports(service),
      [](const ServicePort& port) { return port.endpoint.address.find(':') != std::string::npos; });
  service.supervisor.accepts_ipv6_clients =
      service.guard.client_address == ClientAddressMode::Transparent &&
      (!service.guard.trusted_proxies.empty() || has_ipv6_listener);
  service.supervisor.has_only_ipv4_listeners =
      service.supervisor.accepts_ipv6_clients && !has_ipv6_listener;
  service.supervisor.translates_packet_info =
      service.guard.client_address == ClientAddressMode::Transparent &&
      std::ranges::count(list_service_ports(service), Protocol::Udp, &ServicePort::protocol) != 0;
}

void validate_service(TableReader& reader, const ServiceConfig& service) {
  if (const Result<> result = validate_guard_settings(service.guard); !result) {
    reader.report_table_error(
        fmt::format("service \"{}\": {}", service.name, result.error().message));
  }
  if (service.guard.data_path == DataPath::Proxy) validate_command(reader, service.supervisor);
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
  reader.read_integer("max_worker_count", service.max_worker_count, 2, 256);
  service.guard.name = service.name;
  service.supervisor.name = service.name;
  service.supervisor.protocol = service.guard.protocol;
  if (service.guard.data_path == DataPath::Kernel) {
    complete_attached_service(reader, service);
  } else {
    complete_proxied_service(service);
  }
  if (!reader.has_errors()) {
    validate_service(reader, service);
  }
  return service;
}

}  // namespace tocsin
