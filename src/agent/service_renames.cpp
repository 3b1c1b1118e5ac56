#include "agent/service_renames.h"

#include <algorithm>

#include "agent/saved_state.h"

namespace tocsin {

using fleet_wire::ConfiguredService;

Result<> ServiceRenames::load_services() {
  TOCSIN_RETURN_IF_ERROR(load_saved_message(path_, services_));
  saved_encoding_ = services_.SerializeAsString();
  return {};
}

std::map<std::string, std::string> ServiceRenames::replace_services(
    const std::vector<ServiceConfig>& configs) {
  const fleet_wire::ConfiguredServices previous = std::exchange(services_, {});
  for (const ServiceConfig& config : configs) {
    ConfiguredService& service = *services_.add_services();
    service.set_name(config.name);
    service.set_listener(
        fmt::format("{} {}", to_string(config.guard.protocol), to_string(config.guard.listen)));
  }
  const auto has_name = [](const fleet_wire::ConfiguredServices& list, const std::string& name) {
    return std::any_of(list.services().begin(), list.services().end(),
                       [&](const ConfiguredService& service) { return service.name() == name; });
  };
  std::map<std::string, std::string> former_names;
  for (const ConfiguredService& former : previous.services()) {
    if (has_name(services_, former.name())) continue;
    for (const ConfiguredService& service : services_.services()) {
      if (service.listener() == former.listener() && !has_name(previous, service.name()))
        former_names[service.name()] = former.name();
    }
  }
  return former_names;
}

void ServiceRenames::save_services() {
  Bytes encoding = services_.SerializeAsString();
  if (std::exchange(saved_encoding_, encoding) == encoding) return;
  writer_.submit_write("the names of the services", [path = path_, content = std::move(encoding)] {
    return write_file_atomically(path, content);
  });
}

}  // namespace tocsin
