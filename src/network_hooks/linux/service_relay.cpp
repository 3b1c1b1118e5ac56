#include "network_hooks/linux/service_relay.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>

#include "network_hooks/linux/socket_table.h"
#include "platform/clock.h"
#include "platform/descriptor_transfer.h"
#include "process_hooks/linux/kernel_abi.h"

namespace tocsin {
namespace {

// One guard's scans take at most this fraction of the relay's time.
constexpr int kScanTimeDivisor = 20;
constexpr int kChannelBufferBytes = 1 << 20;

ByteView get_reply_bytes(std::span<const RelayReply> replies) {
  return {reinterpret_cast<const char*>(replies.data()), replies.size_bytes()};
}

}  // namespace

ServiceRelay::ServiceRelay(const KernelPrograms& programs, NamespaceCache& namespaces,
                           ServiceMaps maps)
    : programs_(programs), namespaces_(namespaces), maps_(std::move(maps)) {}

std::uint32_t ServiceRelay::get_service_id() const {
  return maps_.record.attachment_id % kServiceIdLimit;
}

Result<FileDescriptor> ServiceRelay::attach_guard(const NetworkAttachment& attachment) {
  channel_.reset();
  cgroup_directory_ = attachment.cgroup_directory;
  TOCSIN_ASSIGN_OR_RETURN(
      network, open_namespace(
                   attachment.network_namespace < 0
                       ? open_own_network_namespace()
                       : FileDescriptor(fcntl(attachment.network_namespace, F_DUPFD_CLOEXEC, 0))));
  default_namespace_ = std::move(network);
  TOCSIN_RETURN_IF_ERROR(scan_health_ = scan_sockets());
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return make_system_error("cannot create a channel for the guard");
  for (const int end : ends)
    setsockopt(end, SOL_SOCKET, SO_SNDBUFFORCE, &kChannelBufferBytes, sizeof(int));
  channel_.reset(ends[0]);
  return FileDescriptor(ends[1]);
}

bool ServiceRelay::handle_requests() {
  std::array<RelayRequest, kMaxRelayBatchCount> requests;
  const ssize_t length = recv(channel_.get(), requests.data(), sizeof(requests), MSG_DONTWAIT);
  if (length <= 0) return length < 0 && errno == EAGAIN;
  std::vector<RelayReply> replies;
  for (const RelayRequest& request :
       std::span(requests).first(static_cast<std::size_t>(length) / sizeof(RelayRequest)))
    handle_request(request, replies);
  send_verdicts();
  if (!replies.empty())
    std::ignore = send_some_with_descriptors(channel_.get(), get_reply_bytes(replies), {});
  scan_if_due();
  return true;
}

void ServiceRelay::handle_request(const RelayRequest& request, std::vector<RelayReply>& replies) {
  using Type = RelayRequest::Type;
  if (request.type == Type::Start) return start_guard(request.id);
  is_scan_requested_ |= request.type == Type::ScanSockets;
  const auto entry = queues_.find(request.namespace_cookie);
  if (entry == queues_.end()) return;
  auto& [network, packets] = entry->second;
  const auto packet_id = static_cast<std::uint32_t>(request.id);
  if (request.type == Type::Accept)
    return packets.accept_packet(packet_id, maps_.record.verdict_mark);
  if (request.type == Type::Drop) return packets.drop_packet(packet_id);
  if (request.type == Type::Repeat) return packets.repeat_packet(packet_id);
  if (request.type != Type::QueryConnection && request.type != Type::ResetConnection) return;
  packets.send_verdicts();
  std::uint32_t interface_index = request.interface_index;
  const ConnectionState state = network->query_connection(
      programs_.get_query_program(), maps_.record.attachment_id, request.flow, interface_index);
  if (request.type == Type::QueryConnection) {
    replies.push_back({RelayReply::Type::Connection, 0, request.namespace_cookie, request.id,
                       request.flow, state});
  } else if (state.kind != kNoConnection) {
    destroy_tcp_connection(network->get_diagnostics_socket(), request.flow, interface_index);
  }
}

void ServiceRelay::send_verdicts() {
  for (auto& [cookie, queue] : queues_) queue.packets.send_verdicts();
}

void ServiceRelay::start_guard(std::uint64_t request_id) {
  send_verdicts();
  send_reply({RelayReply::Type::Memory, maps_.record.main_block_count, 0, request_id},
             std::array{maps_.memory.get()});
  for (auto& [cookie, queue] : queues_) {
    queue.packets.repeat_all_packets();
    send_queue(queue);
  }
  reported_error_.clear();
}

void ServiceRelay::send_queue(const Queue& queue) const {
  const Result<FileDescriptor> diagnostics = queue.network->open_diagnostics_socket();
  if (!diagnostics) return;
  send_reply({RelayReply::Type::Queue, 0, queue.network->get_cookie()},
             std::array{queue.packets.get_socket(), diagnostics->get()});
}

// A guard that does not read loses replies.
void ServiceRelay::send_reply(const RelayReply& reply, std::span<const int> descriptors) const {
  if (channel_.is_valid()) {
    std::ignore =
        send_some_with_descriptors(channel_.get(), get_reply_bytes({&reply, 1}), descriptors);
  }
}

void ServiceRelay::check_health(const Result<>& hook_health) {
  is_scan_requested_ |= !scan_health_;
  scan_if_due();
  const Result<>& health = hook_health ? scan_health_ : hook_health;
  const std::string error = health ? "" : health.error().message;
  if (std::exchange(reported_error_, error) == error) return;
  RelayReply reply{RelayReply::Type::Health};
  error.copy(reply.error.data(), reply.error.size() - 1);
  send_reply(reply);
}

void ServiceRelay::scan_if_due() {
  if (!is_scan_requested_) return;
  const TimePoint start_time = get_current_time();
  if (start_time < next_scan_time_) return;
  is_scan_requested_ = false;
  scan_health_ = scan_sockets();
  next_scan_time_ = start_time + kScanTimeDivisor * (get_current_time() - start_time);
}

// The service has a queue in the namespace of each of its processes and server sockets. While it
// has no process, it keeps them.
Result<> ServiceRelay::scan_sockets() {
  ProcessScan scan = scan_processes(cgroup_directory_, [this](std::uint64_t cgroup_id) {
    const std::uint32_t service_id = programs_.find_cgroup_service(cgroup_id);
    return service_id != 0 && service_id != get_service_id();
  });
  if (scan.network_namespaces.empty())
    return queues_.empty() ? add_queue(default_namespace_) : Result<>();
  std::map<std::uint64_t, std::shared_ptr<NetworkNamespace>> networks;
  for (auto& [inode, file] : scan.network_namespaces) {
    TOCSIN_ASSIGN_OR_RETURN(network, open_namespace(std::move(file)));
    TOCSIN_RETURN_IF_ERROR(add_queue(network));
    TOCSIN_RETURN_IF_ERROR(register_sockets(*network, scan));
    networks[network->get_cookie()] = network;
  }
  // A service with a private network can have activated sockets of the host.
  if (!networks.contains(default_namespace_->get_cookie())) {
    TOCSIN_ASSIGN_OR_RETURN(has_socket, register_sockets(*default_namespace_, scan));
    if (has_socket) {
      TOCSIN_RETURN_IF_ERROR(add_queue(default_namespace_));
      networks[default_namespace_->get_cookie()] = default_namespace_;
    }
  }
  std::erase_if(queues_, [&](const auto& entry) {
    if (networks.contains(entry.first)) return false;
    send_reply({RelayReply::Type::QueueRemoved, 0, entry.first});
    return true;
  });
  return {};
}

Result<std::shared_ptr<NetworkNamespace>> ServiceRelay::open_namespace(FileDescriptor file) const {
  std::erase_if(namespaces_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<NetworkNamespace>& entry = namespaces_[get_inode_number(file)];
  if (!entry.expired()) return entry.lock();
  TOCSIN_ASSIGN_OR_RETURN(network, NetworkNamespace::open(std::move(file)));
  auto shared_network = std::make_shared<NetworkNamespace>(std::move(network));
  entry = shared_network;
  return shared_network;
}

Result<bool> ServiceRelay::register_sockets(const NetworkNamespace& network,
                                            const ProcessScan& scan) const {
  const std::uint32_t attachment_id = maps_.record.attachment_id;
  const auto claim_if_foreign = [&](const SocketEntry& entry) {
    const auto holder = scan.sockets.find(entry.inode);
    if (holder == scan.sockets.end() || scan.cgroup_ids.contains(entry.cgroup_id)) return false;
    programs_.claim_socket(duplicate_socket(holder->second, entry.inode).get(), attachment_id);
    return true;
  };
  TOCSIN_ASSIGN_OR_RETURN(servers, list_server_sockets(network.get_diagnostics_socket()));
  std::erase_if(servers, [&](const auto& entry) { return !scan.sockets.contains(entry.inode); });
  std::set<std::uint16_t> claimed_ports;
  for (const SocketEntry& entry : servers) {
    if (claim_if_foreign(entry) && entry.protocol == kIpProtocolTcp)
      claimed_ports.insert(entry.port);
    SelectorKey key{network.get_cookie(), {}, entry.port, entry.protocol};
    std::ranges::copy(entry.address, key.address);
    programs_.add_selector(key, attachment_id);
  }
  // Only the later connections of a claimed listener inherit its state.
  if (!claimed_ports.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(connections, list_tcp_connections(network.get_diagnostics_socket()));
    for (const SocketEntry& entry : connections) {
      if (claimed_ports.contains(entry.port)) claim_if_foreign(entry);
    }
  }
  return !servers.empty();
}

Result<> ServiceRelay::add_queue(const std::shared_ptr<NetworkNamespace>& network) {
  if (queues_.contains(network->get_cookie())) return {};
  TOCSIN_ASSIGN_OR_RETURN(packets,
                          network->add_queue(get_service_id(), programs_.get_match_programs()));
  send_queue(
      queues_.emplace(network->get_cookie(), Queue{network, std::move(packets)}).first->second);
  return {};
}

}  // namespace tocsin
