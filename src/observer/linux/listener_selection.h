#pragma once

#include "observer/linux/process_scan.h"
#include "supervisor/settings.h"

namespace tocsin {

struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;

  [[nodiscard]] bool contains(std::uint16_t port) const { return port >= first && port <= last; }
};

// Returns one socket for each listener index of the service's alerts and replicas. No I/O.
// - With settings.service_port: the configured ports. It fails while one of them is missing.
// - Otherwise: the first kMaxBackendRouteCount ports, TCP first and ascending, so that hosts agree
//   on the indexes. The kernel has chosen those in ephemeral_ports, and a replica would get others.
//   So they count only if the service has no other, and then only for TCP or if there is just one.
[[nodiscard]] Result<std::vector<ListeningSocket>> select_listeners(
    std::vector<ListeningSocket> sockets, const SupervisorSettings& settings,
    PortRange ephemeral_ports);

// Completes "the service ..." for each public port of `sockets` that `listeners` lacks.
[[nodiscard]] std::vector<std::string> describe_unlisted_ports(
    const std::vector<ListeningSocket>& sockets, const std::vector<ListeningSocket>& listeners,
    PortRange ephemeral_ports);

// Whether a UDP socket with this port receives only replies: the kernel has chosen the port, or it
// is a DHCP client's.
[[nodiscard]] bool is_udp_client_port(std::uint16_t port, PortRange ephemeral_ports);

[[nodiscard]] PortRange read_ephemeral_ports();

}  // namespace tocsin
