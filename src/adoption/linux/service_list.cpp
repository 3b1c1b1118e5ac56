#include "adoption/linux/service_list.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "discovery/linux/service_names.h"
#include "loader/linux/loader_client.h"
#include "platform/child_process.h"

namespace tocsin {
namespace {

using nlohmann::json;

Result<json> run_discovery_program() {
  const FileDescriptor output(memfd_create("services", MFD_CLOEXEC));
  if (!output.is_valid()) return make_system_error("cannot create a memory file");
  TOCSIN_ASSIGN_OR_RETURN(process,
                          ChildProcess::spawn({.arguments = {get_sibling_path("tocsin-discover")},
                                               .descriptors = {{STDOUT_FILENO, output.get()}}}));
  const std::optional<int> exit_status = process.wait_for_exit();
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(fmt::format("/proc/self/fd/{}", output.get())));
  json services = json::parse(text, nullptr, false);
  if (exit_status == 0 && services.is_array()) return services;
  return make_error("cannot discover services: {}", escape_bytes(text, 1024));
}

json describe_command(const ServiceConfig& service) {
  json ports = json::array();
  for (std::size_t index = 0; index < service.guard.count_listeners(); ++index) {
    const auto listener = service.guard.get_listener(index);
    ports.push_back({{"protocol", to_string(listener.protocol)},
                     {"listen", to_string(listener.listen)},
                     {"port", listener.listen.port}});
  }
  return {{"unit", ""}, {"cgroup", ""}, {"program", ""}, {"ports", ports}};
}

void add_protection(json& description, const ServiceConfig& service, const json& agent_services) {
  const bool is_protected =
      std::any_of(agent_services.begin(), agent_services.end(), [&](const json& status) {
        return status.at("name") == service.name && status.at("running") == true &&
               status.value("listener_error", "").empty();
      });
  description.update({{"name", service.name},
                      {"mode", to_string(service.guard.mode)},
                      {"is_protected", is_protected}});
  // A directive may override the configured mode.
  for (const json& status : agent_services) {
    if (status.at("name") == service.name && status.contains("mode"))
      description["mode"] = status.at("mode");
  }
}

// Discovery knows each unit by its full name.
std::vector<ServiceConfig> resolve_aliases(const Config& config, const json& found_services) {
  std::vector<ServiceConfig> services = config.services;
  for (ServiceConfig& service : services) {
    std::string& unit = service.target.unit;
    if (unit.empty() || !may_have_attachments(config.loader_socket) ||
        std::any_of(found_services.begin(), found_services.end(),
                    [&](const json& found) { return found.at("unit") == unit; }))
      continue;
    if (const auto response = check_unit(config.loader_socket, unit)) unit = response->unit();
  }
  return services;
}

}  // namespace

std::set<std::string> list_service_names(const Config& config) {
  std::set<std::string> names;
  for (const ServiceConfig& service : config.services) names.insert(service.name);
  return names;
}

Result<json> discover_services(const Config& config, const json& agent_services) {
  TOCSIN_ASSIGN_OR_RETURN(found_services, run_discovery_program());
  std::set<std::string> used_names = list_service_names(config);
  const std::vector<ServiceConfig> services = resolve_aliases(config, found_services);
  for (json& found : found_services) {
    const auto service = std::ranges::find_if(services, [&](const ServiceConfig& entry) {
      const auto& [unit, cgroup] = entry.target;
      const std::string directory = found.at("cgroup").get<std::string>() + '/';
      return unit.empty() ? !cgroup.empty() && directory.starts_with(cgroup + '/')
                          : found.at("unit") == unit;
    });
    if (service != services.end()) {
      add_protection(found, *service, agent_services);
      continue;
    }
    const std::string name = choose_service_name(found.at("unit"), found.at("program"), used_names);
    used_names.insert(name);
    found.update({{"name", name}, {"mode", ""}, {"is_protected", false}});
  }
  for (const ServiceConfig& service : config.services) {
    if (!service.target.is_set())
      add_protection(found_services.emplace_back(describe_command(service)), service,
                     agent_services);
  }
  return found_services;
}

}  // namespace tocsin
