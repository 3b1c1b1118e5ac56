#pragma once

#include <map>
#include <memory>
#include <span>

#include "network_hooks/linux/kernel_programs.h"
#include "network_hooks/linux/network_namespace.h"
#include "network_hooks/linux/process_scan.h"
#include "network_hooks/linux/relay_protocol.h"

namespace tocsin {

// The namespaces that the services share, by the inode number of their files.
using NamespaceCache = std::map<std::uint64_t, std::weak_ptr<NetworkNamespace>>;

// Serves the guard of one service. The guard is not trusted: each request affects only this
// service's packets and connections, and no request blocks. Not thread-safe.
class ServiceRelay {
 public:
  ServiceRelay(const KernelPrograms& programs, NamespaceCache& namespaces, ServiceMaps maps);

  // Finds the service's sockets, and returns the guard's end of a new channel.
  [[nodiscard]] Result<FileDescriptor> attach_guard(const NetworkAttachment& attachment);
  // Handles one message. Returns false once the guard's end has closed.
  [[nodiscard]] bool handle_requests();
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
  void start_guard(std::uint64_t request_id);
  void send_queue(const Queue& queue) const;
  void send_reply(const RelayReply& reply, std::span<const int> descriptors = {}) const;
  void send_verdicts();

  void scan_if_due();
  [[nodiscard]] Result<> scan_sockets();
  [[nodiscard]] Result<std::shared_ptr<NetworkNamespace>> open_namespace(FileDescriptor file) const;
  // Returns whether the service has a server socket there.
  [[nodiscard]] Result<bool> register_sockets(const NetworkNamespace& network,
                                              const ProcessScan& scan) const;
  [[nodiscard]] Result<> add_queue(const std::shared_ptr<NetworkNamespace>& network);

  const KernelPrograms& programs_;
  NamespaceCache& namespaces_;
  ServiceMaps maps_;
  Path cgroup_directory_;
  std::shared_ptr<NetworkNamespace> default_namespace_;
  std::map<std::uint64_t, Queue> queues_;  // By namespace cookie.
  FileDescriptor channel_;
  bool is_scan_requested_ = false;
  TimePoint next_scan_time_;
  Result<> scan_health_;
  std::string reported_error_;
};

}  // namespace tocsin
