#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"

namespace tocsin {

struct LocalAddress {
  in6_addr address{};  // An IPv4 address is in mapped form.
  unsigned interface_index = 0;
};

// `text` is an address of either family.
[[nodiscard]] in6_addr to_mapped_address(const std::string& text);
[[nodiscard]] std::vector<LocalAddress> list_local_addresses();

// Returns this host's address on the route to `peer`, a socket address. The interface is 0 if it is
// unknown: without a route, or for a link-local peer of a host with several links.
[[nodiscard]] std::optional<LocalAddress> find_facing_address(
    ByteView peer, const std::vector<LocalAddress>& local_addresses);

}  // namespace tocsin
