#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "network_hooks/linux/descriptor_store.h"
#include "platform/file_descriptor.h"
#include "platform/files.h"

namespace tocsin {

// An IPv6 address in network byte order. IPv4 is IPv4-mapped.
using AddressWords = std::array<std::uint32_t, 4>;
inline constexpr AddressWords kIpv4Wildcard = {0, 0, 0xffff0000, 0};
inline constexpr AddressWords kIpv6Wildcard = {};

// The address of a socket unit's socket.
struct ActivatedPort {
  std::uint32_t protocol = 0;  // IPPROTO_TCP or IPPROTO_UDP.
  AddressWords address{};
  std::uint16_t port = 0;
};

struct NetworkAttachment {
  static constexpr std::size_t kDefaultCaptureBytes = std::size_t{2} << 20;

  std::uint32_t service_id = 0;  // As given to ProcessHooks::attach_service.
  Path cgroup_directory;         // Need not exist.
  // The next two apply only if the service is not attached yet.
  // The gate starts closed. Otherwise the service is only observed until a guard configures it.
  bool is_enforced = false;
  // The traffic that the main ring retains: a power of two from 128 KiB to 64 MiB.
  std::size_t capture_bytes = kDefaultCaptureBytes;
  // A network namespace in which the service will listen, if it has no process yet. The default is
  // the caller's.
  int network_namespace = -1;
  // In that namespace, a server socket of any cgroup with one of these addresses belongs to the
  // service, also while neither the service nor the loader runs. Replaces the previous list.
  std::vector<ActivatedPort> activated_ports;
  // systemd does not see input that waits before such a socket. This is then called about once a
  // second until the service runs, on the relay's thread, and must not block.
  std::function<void()> on_activation;
  // Of a socket unit with Accept=yes, which refuses more connections at a time and fails at a
  // higher rate. A release of held connections stays below both. 0 is no limit.
  std::uint32_t max_connection_count = 0;
  std::uint32_t max_connections_per_minute = 0;
  // Up to 8 ports that the service may bind without CAP_NET_BIND_SERVICE.
  std::vector<std::uint16_t> privileged_ports{};
};

// The kernel programs that capture and hold the input of all attached services, and the firewall
// tables that send held input to their guards. Needs root. Not thread-safe.
//
// The programs and maps are pinned, so capture and the gate's deadline outlive this object. The
// thread that relays verdicts ends with it. The firewall tables and the queues outlive the process
// in the DescriptorStore. Without them, input that must wait is dropped, and TCP retransmits it.
class NetworkHooks {
 public:
  // Call it after ProcessHooks::load with the same pin_directory. The programs run for the sockets
  // of cgroup_root and its descendants. Attached services stay attached, and their programs are
  // replaced atomically. The services of hooks with another layout keep those until attach_service,
  // and then start anew. An error names the missing kernel feature.
  [[nodiscard]] static Result<std::unique_ptr<NetworkHooks>> load(
      const Path& pin_directory, const Path& cgroup_root,
      std::shared_ptr<DescriptorStore> store = std::make_shared<DescriptorStore>());
  // Detaches the programs and all services, and removes their pins.
  static void unload(const Path& pin_directory);

  virtual ~NetworkHooks() = default;

  // Returns the channel for GuardClient::set_kernel_channel, and closes the service's previous one.
  // The channel gives access to this service's traffic only. Idempotent: an attached service keeps
  // its capture and its gate. The guard finds later sockets and namespaces through the channel.
  [[nodiscard]] virtual Result<FileDescriptor> attach_service(
      const NetworkAttachment& attachment) = 0;
  // Replaces NetworkAttachment::activated_ports, and keeps the channel.
  [[nodiscard]] virtual Result<> set_activated_ports(std::uint32_t service_id,
                                                     const std::vector<ActivatedPort>& ports) = 0;
  // Held input flows, which takes at most 5 s for each namespace. Idempotent.
  virtual void detach_service(std::uint32_t service_id) = 0;
};

}  // namespace tocsin
