#include "agent/service_renames.h"

#include <algorithm>

#include "agent/saved_state.h"

namespace tocsin {

namespace {

using fleet_wire::ConfiguredService;
using fleet_wire::ConfiguredServices;

// Discovered ports are unknown here, so the unit or cgroup stands for them.
bool is_known_by_target(const ServiceConfig& config) {
  return config.guard.listen.port == 0 && config.target.is_set();
}

std::string describe_listener(const ServiceConfig& config) {
  if (is_known_by_target(config)) return config.target.unit + config.target.cgroup;
  return fmt::format("{} {}", to_string(config.guard.protocol), to_string(config.guard.listen));
}

bool is_configured(const std::vector<ServiceConfig>& configs, const std::string& name) {
  return std::ranges::count(configs, name, &ServiceConfig::name) != 0;
}

// Returns the entry that `config` continues, or null for a new service.
const ConfiguredService* find_predecessor(const ConfiguredServices& previous,
                                          const std::vector<ServiceConfig>& configs,
                                          const ServiceConfig& config) {
  const ConfiguredService* predecessor = nullptr;
  for (const ConfiguredService& service : previous.services()) {
    const bool has_same_name = service.name() == config.name;
    const bool has_same_listener = service.listener() == describe_listener(config);
    if (has_same_listener && is_known_by_target(config)) return &service;
    if (has_same_name ||
        (predecessor == nullptr && has_same_listener && !is_configured(configs, service.name())))
      predecessor = &service;
  }
  return predecessor;
}

}  // namespace

Result<> ServiceRenames::load_services() {
  TOCSIN_RETURN_IF_ERROR(load_saved_message(path_, services_));
  saved_encoding_ = services_.SerializeAsString();
  return {};
}

std::map<std::string, std::set<std::string>> ServiceRenames::list_former_names(
    const std::vector<ServiceConfig>& configs) const {
  std::map<std::string, std::set<std::string>> names_by_service;
  for (const ServiceConfig& config : configs) {
    std::set<std::string>& names = names_by_service[config.name];
    if (const ConfiguredService* predecessor = find_predecessor(services_, configs, config)) {
      names = {predecessor->former_names().begin(), predecessor->former_names().end()};
      names.insert(predecessor->name());
    }
    // A unit keeps its filters also if its former name has passed to another one.
    std::erase_if(names, [&](const std::string& name) {
      return is_known_by_target(config) ? name == config.name : is_configured(configs, name);
    });
  }
  return names_by_service;
}

std::map<std::string, std::string> ServiceRenames::replace_services(
    const std::vector<ServiceConfig>& configs) {
  const auto names_by_service = list_former_names(configs);
  const ConfiguredServices previous = std::exchange(services_, {});
  std::map<std::string, std::string> renames;
  for (const ServiceConfig& config : configs) {
    ConfiguredService& service = *services_.add_services();
    service.set_name(config.name);
    service.set_listener(describe_listener(config));
    for (const std::string& name : names_by_service.at(config.name)) service.add_former_names(name);
    const ConfiguredService* const predecessor = find_predecessor(previous, configs, config);
    if (predecessor != nullptr && predecessor->name() != config.name)
      renames[config.name] = predecessor->name();
  }
  return renames;
}

void ServiceRenames::save_services() {
  Bytes encoding = services_.SerializeAsString();
  if (std::exchange(saved_encoding_, encoding) == encoding) return;
  writer_.submit_write("the names of the services", [path = path_, content = std::move(encoding)] {
    return write_file_atomically(path, content);
  });
}

}  // namespace tocsin
