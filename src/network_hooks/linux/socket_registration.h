#pragma once

#include <span>

#include "network_hooks/linux/kernel_programs.h"
#include "network_hooks/linux/network_namespace.h"
#include "network_hooks/linux/process_scan.h"

// Tells the kernel programs of the sockets whose bind they have not seen.
namespace tocsin {

// Returns whether the processes of `scan` have a server socket in `network`.
[[nodiscard]] Result<bool> register_sockets(const KernelPrograms& programs,
                                            std::uint32_t attachment_id,
                                            const NetworkNamespace& network,
                                            const ProcessScan& scan,
                                            std::set<std::uint64_t>& counted_inodes);

// See NetworkAttachment::activated_ports.
[[nodiscard]] Result<> reserve_ports(const KernelPrograms& programs, std::uint32_t attachment_id,
                                     const NetworkNamespace& network,
                                     std::span<const ActivatedPort> ports);

// Whether the service has, or had, a server socket at the packet's destination.
[[nodiscard]] bool is_service_address(const KernelPrograms& programs, std::uint32_t attachment_id,
                                      const NetworkNamespace& network, const PacketHeader& header);

}  // namespace tocsin
