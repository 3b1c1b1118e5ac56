#pragma once

#include <map>
#include <memory>
#include <span>

#include "network_hooks/linux/kernel_programs.h"
#include "network_hooks/linux/network_namespace.h"
#include "network_hooks/linux/process_scan.h"
#include "network_hooks/linux/queue_parser.h"
#include "network_hooks/linux/relay_protocol.h"
#include "network_hooks/linux/socket_table.h"

namespace tocsin {

// The namespaces that the services share, by the inode number of their files.
using NamespaceCache = std::map<std::uint64_t, std::weak_ptr<NetworkNamespace>>;

// Serves the guard of one service. The guard is not trusted: each request affects only this
// service's packets and connections, and no request blocks. Not thread-safe.
class ServiceRelay {
 public:
  ServiceRelay(const KernelPrograms& programs, NamespaceCache& namespaces,
               std::shared_ptr<DescriptorStore> store, ServiceMaps maps);

  // Finds the service's sockets, and returns the guard's end of a new channel.
  [[nodiscard]] Result<FileDescriptor> attach_guard(const NetworkAttachment& attachment);
  [[nodiscard]] Result<> set_activated_ports(const std::vector<ActivatedPort>& ports);
  // Handles one message. Returns false once the guard's end has closed. `buffer` has
  // kMaxRelayMessageBytes.
  [[nodiscard]] bool handle_requests(std::span<char> buffer);
  // Delivers the held input, with new input behind it, and removes the service from the kernel
  // programs. It can block for 45 s, and changes nothing that other relays share.
  void detach_service();
  // The packets in the queues of other namespaces flow.
  void remove_queues(const std::set<std::uint64_t>& kept_cookies);
  void close_channel() { channel_.reset(); }
  void report_sample() const { send_reply({RelayReply::Type::Sample}); }
  // Runs a postponed scan, and reports any change of health.
  void check_health(const Result<>& hook_health);

  [[nodiscard]] int get_channel() const { return channel_.get(); }

 private:
  struct Queue {
    std::shared_ptr<NetworkNamespace> network;
    PacketQueue packets;
  };

  [[nodiscard]] std::uint32_t get_service_id() const;
  void handle_request(const RelayRequest& request, std::vector<RelayReply>& replies);
  void handle_packet_request(const RelayRequest& request, ByteView packet);
  void accept_held_segment(Queue& queue, const QueueMessage& message, std::uint32_t mark) const;
  void activate_service(std::uint16_t port);
  void start_guard(const RelayRequest& request);
  void send_tls_secrets() const;
  void send_queue(const Queue& queue) const;
  void send_reply(const RelayReply& reply, std::span<const int> descriptors = {}) const;
  // Sends the verdicts up to that request.
  void confirm_request(const RelayRequest& request);

  [[nodiscard]] ProcessScan scan_own_processes() const;
  void scan_if_due();
  [[nodiscard]] Result<> scan_sockets();
  [[nodiscard]] Result<std::shared_ptr<NetworkNamespace>> open_namespace(FileDescriptor file) const;
  [[nodiscard]] Result<> add_queue(const std::shared_ptr<NetworkNamespace>& network);

  const KernelPrograms& programs_;
  NamespaceCache& namespaces_;
  std::shared_ptr<DescriptorStore> store_;
  ServiceMaps maps_;
  Path cgroup_directory_;
  std::shared_ptr<NetworkNamespace> default_namespace_;
  std::map<std::uint64_t, Queue> queues_;  // By namespace cookie.
  FileDescriptor channel_;
  std::vector<ActivatedPort> reservations_;
  std::function<void()> on_activation_;
  TimePoint next_activation_time_;
  bool is_scan_requested_ = false;
  TimePoint next_scan_time_;
  std::set<std::uint64_t> counted_inodes_;  // The sockets that earlier scans have registered.
  Result<> scan_health_;
  std::string reported_error_;
};

}  // namespace tocsin
