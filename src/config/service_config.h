#pragma once

#include "config/config.h"
#include "config/table_reader.h"

namespace tocsin {

// Reads one [[service]] table. The result is valid only if `reader` then has no errors.
[[nodiscard]] ServiceConfig read_service_config(TableReader& reader);

// Whether two sockets of one protocol cannot both be bound to these endpoints.
[[nodiscard]] bool are_endpoints_conflicting(const Endpoint& left, const Endpoint& right);

}  // namespace tocsin
