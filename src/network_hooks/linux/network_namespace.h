#pragma once

#include <optional>

#include "network_hooks/linux/firewall_table.h"
#include "network_hooks/linux/packet_queue.h"

namespace tocsin {

// The loader's handle on one network namespace, which it keeps alive.
class NetworkNamespace {
 public:
  // `file` is a namespace file, such as /proc/PID/ns/net.
  [[nodiscard]] static Result<NetworkNamespace> open(FileDescriptor file);

  // Also creates the firewall tables, with the first queue. Both continue those in the store.
  [[nodiscard]] Result<PacketQueue> add_queue(std::uint32_t service_id,
                                              const MatchPrograms& programs,
                                              const std::shared_ptr<DescriptorStore>& store);

  // For a detached service. A failure leaves rules that no packet reaches.
  void remove_rules(std::uint32_t service_id) {
    if (firewall_) std::ignore = firewall_->remove_service(service_id);
  }

  // `program` is query_connection. Corrects interface_index for a socket that is bound to another.
  [[nodiscard]] ConnectionState query_connection(int program, std::uint32_t attachment_id,
                                                 const FlowKey& flow,
                                                 std::uint32_t& interface_index) const;
  [[nodiscard]] Result<QueueUsage> read_queue_usage(const PacketQueue& queue) const;
  // As the function of that name.
  [[nodiscard]] bool inject_packet(ByteView packet, const FlowKey& flow,
                                   std::uint32_t interface_index, std::uint32_t mark) const;
  // For a guard, which may be in another namespace.
  [[nodiscard]] Result<FileDescriptor> open_diagnostics_socket() const;

  [[nodiscard]] int get_diagnostics_socket() const { return diagnostics_socket_.get(); }
  [[nodiscard]] std::uint64_t get_cookie() const { return cookie_; }

 private:
  NetworkNamespace() = default;

  FileDescriptor file_;
  FileDescriptor diagnostics_socket_;
  std::uint64_t cookie_ = 0;
  std::optional<FirewallTable> firewall_;
};

// The namespace file of the calling thread.
[[nodiscard]] FileDescriptor open_own_network_namespace();

}  // namespace tocsin
