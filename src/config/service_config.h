#pragma once

#include "config/config.h"
#include "config/table_reader.h"

namespace tocsin {

// Reads one [[service]] table. The result is valid only if `reader` then has no errors.
[[nodiscard]] ServiceConfig read_service_config(TableReader& reader);
// The result of a table that has only these two keys, whose values are valid.
[[nodiscard]] ServiceConfig make_unit_service(const std::string& name, const std::string& unit);

[[nodiscard]] Result<std::string> parse_service_name(std::string_view text);
[[nodiscard]] Result<std::string> parse_unit_name(std::string_view text);

// Whether two sockets of one protocol cannot both be bound to these endpoints.
[[nodiscard]] bool are_endpoints_conflicting(const Endpoint& left, const Endpoint& right);

struct ServicePort {
  std::string_view key;  // The one that sets it.
  Protocol protocol = Protocol::Tcp;
  Endpoint endpoint;  // The port is 0 if the agent chooses it.
};

// The public and the private port of each listener.
[[nodiscard]] std::vector<ServicePort> list_service_ports(const ServiceConfig& service);
[[nodiscard]] bool are_ports_conflicting(const ServicePort& left, const ServicePort& right);

}  // namespace tocsin
