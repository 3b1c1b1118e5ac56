#include "adoption/windows/adoption.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "adoption/allowed_networks.h"
#include "adoption/config_editing.h"
#include "config/service_config.h"
#include "platform/child_process.h"
#include "platform/clock.h"
#include "platform/inet_socket.h"
#include "supervisor/windows/host_command.h"

namespace tocsin {
namespace {

constexpr DWORD kAdoptionAccess = SERVICE_CHANGE_CONFIG | SERVICE_START | SERVICE_STOP;
constexpr Duration kAttachmentTimeout = std::chrono::minutes(3);
constexpr Duration kPortReleaseTimeout = std::chrono::minutes(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// Below the dynamic range, where a client's socket could have the port when the service starts.
constexpr std::uint16_t kFirstBackendPort = 17400;

bool is_port_free(Protocol protocol, const Endpoint& endpoint) {
  return to_socket_address(endpoint).and_then(std::bind_front(open_listener, protocol)).has_value();
}

std::string format_service_table(const DiscoveredService& service, const std::string& name,
                                 const AdoptionChoices& choices, const Config& config) {
  const auto format_listener = [](const ListeningPort& port) {
    return fmt::format("listen = \"{}\"\nprotocol = \"{}\"\n", to_string(port.listen),
                       to_string(port.protocol));
  };
  const ListeningPort& first = service.ports.front();
  std::string table =
      fmt::format("[[service]]\nname = {}\nwindows_service = {}\nmode = \"{}\"\n{}",
                  format_toml_value(name), format_toml_value(service.windows_service),
                  to_string(choices.mode.value_or(GuardMode::Observe)), format_listener(first));
  table += format_allow_setting(choices.allowed_networks);
  std::set<std::uint16_t> used_ports;
  for (const ServiceConfig& other : config.services) {
    for (const ServicePort& port : list_service_ports(other)) used_ports.insert(port.endpoint.port);
  }
  std::map<std::pair<Protocol, std::uint16_t>, std::uint16_t> backend_ports;
  std::uint16_t next_port = kFirstBackendPort;
  for (const ListeningPort& port : std::span(service.ports).subspan(1)) {
    table += "\n[[service.listener]]\n" + format_listener(port);
    if (port.protocol == first.protocol && port.listen.port == first.listen.port) continue;
    std::uint16_t& backend_port = backend_ports[{port.protocol, port.listen.port}];
    for (; backend_port == 0 && next_port != 0; ++next_port) {
      if (!used_ports.contains(next_port) && is_port_free(port.protocol, {"0.0.0.0", next_port}))
        backend_port = next_port;
    }
    table += fmt::format("service_port = {}\nbackend_port = {}\n", port.listen.port, backend_port);
  }
  return table;
}

// Services start a copy that the installer does not own, so an upgrade or a removal of Tocsin
// neither stops them nor keeps them from starting.
Result<Path> get_host_copy_path() {
  TOCSIN_ASSIGN_OR_RETURN(content, read_file(get_sibling_path(kHostFileName)));
  return get_sibling_path("service-hosts") / compute_sha256(content).to_hex().substr(0, 16) /
         kHostFileName;
}

Result<> install_host_copy() {
  TOCSIN_ASSIGN_OR_RETURN(path, get_host_copy_path());
  std::error_code error;
  if (exists(path, error)) return {};
  create_directories(path.parent_path(), error);
  TOCSIN_ASSIGN_OR_RETURN(content, read_file(get_sibling_path(kHostFileName)));
  const Result<> result = write_file_atomically(path, content);
  return exists(path, error) ? Result<>() : result;
}

// Serialises concurrent adoptions, each of which rewrites the whole file. From then on Ctrl-C is
// ignored, because it could leave the service stopped.
Result<FileDescriptor> begin_change(const Path& config_path) {
  const Path path = config_path.string() + ".lock";
  FileDescriptor lock =
      adopt_handle(CreateFileW(path.c_str(), GENERIC_WRITE, /*dwShareMode=*/0, nullptr, OPEN_ALWAYS,
                               FILE_FLAG_DELETE_ON_CLOSE, nullptr));
  if (!lock.is_valid()) return make_win32_error("cannot lock {}", path.string());
  SetConsoleCtrlHandler([](DWORD /*event*/) -> BOOL { return TRUE; }, TRUE);
  return lock;
}

Result<> write_and_reload_config(const std::string& text, const AdoptionContext& context) {
  if (read_file(context.config_path) == text) return {};
  TOCSIN_RETURN_IF_ERROR(write_config(context.config_path, text));
  return context.is_agent_running() ? context.reload_agent() : Result<>();
}

Result<> wait_until_attached(const WindowsService& service, const std::string& service_name,
                             const AdoptionContext& context) {
  const TimePoint deadline = get_current_time() + kAttachmentTimeout;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const std::string reason = context.find_attachment_error(service_name);
    TOCSIN_ASSIGN_OR_RETURN(status, service.read_status());
    if (reason.empty() && status.dwCurrentState == SERVICE_RUNNING) return {};
    if (status.dwCurrentState == SERVICE_STOPPED)
      return make_error("service={} stopped with exit_code={}", service_name,
                        status.dwWin32ExitCode);
    if (get_current_time() > deadline)
      return make_error("service={} is not attached: {}", service_name, escape_bytes(reason, 1024));
  }
}

// The service is stopped. Each step is tried even if an earlier one fails.
Result<> restore_service(const WindowsService& service, const std::string& image_path,
                         const std::string& config_text, bool should_start,
                         const AdoptionContext& context) {
  std::vector<ServicePort> released_ports;
  const Config next_config = parse_config(config_text, context.config_path).value_or(Config());
  for (const ServiceConfig& table : load_config(context.config_path).value_or(Config()).services) {
    if (get_service_config(next_config, table.name)) continue;
    std::ranges::copy_if(list_service_ports(table), std::back_inserter(released_ports),
                         [](const ServicePort& port) { return port.endpoint.port != 0; });
  }
  const Result<> config_result = write_and_reload_config(config_text, context);
  const Result<> path_result = service.set_image_path(image_path);
  const TimePoint deadline = get_current_time() + kPortReleaseTimeout;
  for (const ServicePort& port : released_ports) {
    while (should_start && !is_port_free(port.protocol, port.endpoint) &&
           get_current_time() < deadline)
      std::this_thread::sleep_for(kPollInterval);
  }
  Result<> start_result = should_start ? service.start_service() : Result<>();
  TOCSIN_RETURN_IF_ERROR(config_result);
  TOCSIN_RETURN_IF_ERROR(path_result);
  return start_result;
}

}  // namespace

Result<AdoptionPlan> plan_adoption(const DiscoveredService& service, const AdoptionChoices& choices,
                                   const Path& config_path) {
  const std::string& name = service.windows_service;
  if (!service.refusal.empty())
    return make_error("cannot adopt windows_service={}: {}", name, service.refusal);
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(config_path));
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(config_path));
  AdoptionPlan plan{name, choices.service_name.empty() ? service.name : choices.service_name, text};
  if (const ServiceConfig* table = find_service_table(config, name)) {
    if (plan.service_name != table->name ||
        choices.mode.value_or(table->guard.mode) != table->guard.mode) {
      return make_error(
          R"(windows_service={} is adopted with name="{}" and mode="{}"; edit its table in {})",
          name, table->name, to_string(table->guard.mode), config_path.string());
    }
    TOCSIN_RETURN_IF_ERROR(check_allow_setting(choices.allowed_networks, table->guard.allow));
  } else if (service.is_hosted) {
    return make_error(
        "windows_service={} has a host but no table; run this command with --undo first", name);
  } else if (service.ports.empty()) {
    return make_error("windows_service={} does not listen on any port; start it", name);
  } else {
    plan.service_table = format_service_table(service, plan.service_name, choices, config);
    TOCSIN_ASSIGN_OR_RETURN(
        extended_config,
        parse_config(append_unit_table(text, name, plan.service_table), config.path));
    config = std::move(extended_config);
  }
  TOCSIN_ASSIGN_OR_RETURN(
      settings, WindowsService::open(name).and_then(std::mem_fn(&WindowsService::read_config)));
  TOCSIN_ASSIGN_OR_RETURN(host_path, get_host_copy_path());
  HostCommand command =
      make_host_command(find_service_table(config, name)->supervisor, config.data_directory);
  const std::optional<HostCommand> previous_command = parse_host_command(settings.image_path);
  command.host_path = host_path.string();
  command.original_command =
      previous_command ? previous_command->original_command : settings.image_path;
  plan.previous_image_path = settings.image_path;
  plan.image_path = format_host_command(command);
  return plan;
}

Result<> apply_adoption(const AdoptionPlan& plan, const AdoptionContext& context) {
  TOCSIN_ASSIGN_OR_RETURN(lock, begin_change(context.config_path));
  TOCSIN_RETURN_IF_ERROR(install_host_copy());
  if (!plan.has_changes()) return {};
  if (read_file(context.config_path) != plan.config_text)
    return make_error("{} has just changed; repeat the command", context.config_path.string());
  TOCSIN_ASSIGN_OR_RETURN(service, WindowsService::open(plan.windows_service, kAdoptionAccess));
  TOCSIN_ASSIGN_OR_RETURN(status, service.read_status());
  const bool was_running = status.dwCurrentState != SERVICE_STOPPED;
  // A running service is not stopped unless the agent answers, and accepts the rest of the file.
  if (was_running) TOCSIN_RETURN_IF_ERROR(context.reload_agent());
  TOCSIN_RETURN_IF_ERROR(service.stop_service());
  const auto change_service = [&]() -> Result<> {
    // In this order, because a service that has a table but no host could fail to bind its port.
    TOCSIN_RETURN_IF_ERROR(service.set_image_path(plan.image_path));
    if (!plan.service_table.empty()) {
      TOCSIN_RETURN_IF_ERROR(write_and_reload_config(
          append_unit_table(plan.config_text, plan.windows_service, plan.service_table), context));
    }
    if (!was_running) return {};
    TOCSIN_RETURN_IF_ERROR(service.start_service());
    return wait_until_attached(service, plan.service_name, context);
  };
  const Result<> result = change_service();
  if (result) return {};
  // The settings are restored even if it does not stop, so that its next start is the usual one.
  Result<> stopped = service.stop_service();
  const Result<> undone =
      restore_service(service, plan.previous_image_path, plan.config_text, was_running, context)
          .and_then([&] { return stopped; });
  return make_error(
      "{}; {}", result.error().message,
      undone ? "the adoption is undone" : "undoing it failed too: " + undone.error().message);
}

Result<> undo_adoption(const DiscoveredService& found, const AdoptionContext& context) {
  const std::string& name = found.windows_service;
  TOCSIN_ASSIGN_OR_RETURN(lock, begin_change(context.config_path));
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(context.config_path));
  // An editor may have changed the line ends of the two comments.
  std::string unix_text = text;
  std::erase(unix_text, '\r');
  if (found.has_table || has_unit_table(unix_text, name)) {
    TOCSIN_ASSIGN_OR_RETURN(
        remainder, remove_unit_table(has_unit_table(text, name) ? text : unix_text, name,
                                     found.has_table ? found.name : "", context.config_path));
    text = std::move(remainder);
  }
  // If an installer has rewritten the ImagePath, the service may still run under its host.
  if (!found.is_hosted && !(found.has_table && WindowsService::open(name, kAdoptionAccess)))
    return write_and_reload_config(text, context);
  TOCSIN_ASSIGN_OR_RETURN(service, WindowsService::open(name, kAdoptionAccess));
  TOCSIN_ASSIGN_OR_RETURN(settings, service.read_config());
  TOCSIN_ASSIGN_OR_RETURN(status, service.read_status());
  const std::optional<HostCommand> command = parse_host_command(settings.image_path);
  TOCSIN_RETURN_IF_ERROR(service.stop_service());
  return restore_service(service, command ? command->original_command : settings.image_path, text,
                         status.dwCurrentState != SERVICE_STOPPED, context);
}

}  // namespace tocsin
