#pragma once

#include "config/config.h"
#include "supervisor/windows/windows_service.h"

namespace tocsin {

struct ListeningPort {
  Protocol protocol = Protocol::Tcp;
  Endpoint listen;
};

struct DiscoveredService {
  std::string windows_service;  // As the service control manager spells it.
  std::string name;             // That of its table, or the default for one.
  std::string program;
  // Those of its table, or else of its process and descendants. TCP comes first, then lower ports.
  std::vector<ListeningPort> ports;
  bool has_table = false;
  bool is_hosted = false;  // Its ImagePath starts tocsin-service-host.
  std::string refusal;     // If not empty, the reason why it cannot be adopted.
};

// Every installed service that is no driver, and every table whose service is not installed.
[[nodiscard]] Result<std::vector<DiscoveredService>> discover_windows_services(
    const Config& config);

[[nodiscard]] bool is_same_service(const std::string& left_name, const std::string& right_name);
// Returns null if the service has no table.
[[nodiscard]] const ServiceConfig* find_service_table(const Config& config,
                                                      const std::string& windows_service);

}  // namespace tocsin
