#include "network_hooks/linux/service_relay.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "network_hooks/linux/flow_key.h"
#include "network_hooks/linux/paced_release.h"
#include "network_hooks/linux/socket_registration.h"
#include "network_hooks/linux/tcp_segment.h"
#include "platform/clock.h"
#include "platform/descriptor_transfer.h"
#include "process_hooks/linux/kernel_abi.h"
#include "tls_hooks/linux/tls_hooks.h"

namespace tocsin {
namespace {

// One guard's scans take at most this fraction of the relay's time.
constexpr int kScanTimeDivisor = 20;
constexpr Duration kMinActivationInterval = std::chrono::milliseconds(500);
constexpr int kChannelBufferBytes = 1 << 20;
// The loader's clients wait for 60 s.
constexpr Duration kReleaseTimeout = std::chrono::seconds(45);
constexpr Duration kReleasePollInterval = std::chrono::milliseconds(1);
constexpr std::size_t kMinOrderedCount = 256;

// Returns once no packet waits, or more than max_waiting_count do.
void run_releases(std::span<PacedRelease> releases, std::size_t max_waiting_count,
                  TimePoint deadline) {
  while (get_current_time() < deadline) {
    bool has_advanced = false;
    std::size_t waiting_count = 0;
    for (PacedRelease& release : releases) {
      has_advanced |= release.advance();
      waiting_count += release.get_waiting_count();
    }
    if (waiting_count > max_waiting_count || (waiting_count == 0 && !has_advanced)) return;
    if (!has_advanced) std::this_thread::sleep_for(kReleasePollInterval);
  }
}

ByteView get_reply_bytes(std::span<const RelayReply> replies) {
  return {reinterpret_cast<const char*>(replies.data()), replies.size_bytes()};
}

}  // namespace

ServiceRelay::ServiceRelay(const KernelPrograms& programs, NamespaceCache& namespaces,
                           std::shared_ptr<DescriptorStore> store, ServiceMaps maps)
    : programs_(programs),
      namespaces_(namespaces),
      store_(std::move(store)),
      maps_(std::move(maps)) {}

std::uint32_t ServiceRelay::get_service_id() const {
  return maps_.record.attachment_id % kServiceIdLimit;
}

Result<FileDescriptor> ServiceRelay::attach_guard(const NetworkAttachment& attachment) {
  channel_.reset();
  std::atomic_ref(maps_.control->queues_all_input).store(0);  // A loader may have died with it set.
  maps_.control->accept_limits = {attachment.max_connection_count,
                                  attachment.max_connections_per_minute};
  cgroup_directory_ = attachment.cgroup_directory;
  TOCSIN_ASSIGN_OR_RETURN(
      network, open_namespace(
                   attachment.network_namespace < 0
                       ? open_own_network_namespace()
                       : FileDescriptor(fcntl(attachment.network_namespace, F_DUPFD_CLOEXEC, 0))));
  default_namespace_ = std::move(network);
  on_activation_ = attachment.on_activation;
  TOCSIN_RETURN_IF_ERROR(set_activated_ports(attachment.activated_ports));
  TOCSIN_RETURN_IF_ERROR(scan_health_ = scan_sockets());
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return make_system_error("cannot create a channel for the guard");
  for (const int end : ends)
    setsockopt(end, SOL_SOCKET, SO_SNDBUFFORCE, &kChannelBufferBytes, sizeof(int));
  channel_.reset(ends[0]);
  return FileDescriptor(ends[1]);
}

Result<> ServiceRelay::set_activated_ports(const std::vector<ActivatedPort>& ports) {
  if (!default_namespace_) return make_error("service_id={} has no namespace", get_service_id());
  reservations_ = ports;
  if (!ports.empty()) TOCSIN_RETURN_IF_ERROR(add_queue(default_namespace_));
  return reserve_ports(programs_, maps_.record.attachment_id, *default_namespace_, ports);
}

bool ServiceRelay::handle_requests(std::span<char> buffer) {
  const ssize_t length = recv(channel_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (length <= 0) return length < 0 && errno == EAGAIN;
  std::vector<RelayReply> replies;
  RelayRequest request;
  for (ByteView message(buffer.data(), length); message.size() >= sizeof(request);) {
    std::memcpy(&request, message.data(), sizeof(request));
    message.remove_prefix(sizeof(request));
    request.has_packet() ? handle_packet_request(request, std::exchange(message, {}))
                         : handle_request(request, replies);
  }
  confirm_request(request);
  if (!replies.empty())
    std::ignore = send_some_with_descriptors(channel_.get(), get_reply_bytes(replies), {});
  scan_if_due();
  return true;
}

void ServiceRelay::handle_request(const RelayRequest& request, std::vector<RelayReply>& replies) {
  using Type = RelayRequest::Type;
  if (request.type == Type::Start || request.type == Type::ScanSockets) send_tls_secrets();
  if (request.type == Type::Start) return start_guard(request);
  if (request.type == Type::Activate) return activate_service(request.flow.service_port);
  is_scan_requested_ |= request.type == Type::ScanSockets;
  const auto entry = queues_.find(request.namespace_cookie);
  if (entry == queues_.end()) return;
  auto& [network, packets] = entry->second;
  const auto packet_id = static_cast<std::uint32_t>(request.id);
  if ((request.type == Type::Accept || request.type == Type::Repeat) && request.flow != FlowKey{})
    packets.confirm_verdicts(request.number);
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
                       kLayoutVersion, request.flow, state});
  } else if (state.kind != kNoConnection) {
    destroy_tcp_connection(network->get_diagnostics_socket(), request.flow, interface_index);
  }
}

void ServiceRelay::handle_packet_request(const RelayRequest& request, ByteView packet) {
  const auto entry = queues_.find(request.namespace_cookie);
  if (entry == queues_.end()) return;
  auto& [network, packets] = entry->second;
  const std::optional<PacketHeader> header = parse_input_packet(packet, packet.size());
  const bool is_own =
      header && is_service_address(programs_, maps_.record.attachment_id, *network, *header);
  if (request.type == RelayRequest::Type::AcceptReplacement) {
    const auto packet_id = static_cast<std::uint32_t>(request.id);
    if (!header || header->protocol != kIpProtocolTcp || packet.size() > kQueueCopyBytes)
      return packets.drop_packet(packet_id);
    packets.send_verdicts();  // They precede it.
    std::uint32_t interface_index = request.interface_index;
    const ConnectionState state = network->query_connection(
        programs_.get_query_program(), maps_.record.attachment_id, header->flow, interface_index);
    if (!is_own && state.kind == kNoConnection) return packets.drop_packet(packet_id);
    Bytes replacement(packet);
    TcpSegment(replacement).refresh_header(state);
    return packets.accept_packet(packet_id, maps_.record.verdict_mark, replacement);
  }
  const std::uint32_t mark =
      request.type == RelayRequest::Type::InjectAcceptedDatagram ? maps_.record.verdict_mark : 0;
  packets.send_verdicts();  // They precede it.
  std::atomic_ref(maps_.control->started_injection_number).store(request.number);
  if (!is_own || header->protocol != kIpProtocolUdp ||
      !network->inject_packet(packet, header->flow, request.interface_index, mark))
    ++std::atomic_ref(maps_.control->counters.lost_input_count);
}

void ServiceRelay::confirm_request(const RelayRequest& request) {
  for (auto& [cookie, queue] : queues_) queue.packets.send_verdicts();
  std::atomic_ref(maps_.control->handled_request_number).store(request.number);
}

void ServiceRelay::activate_service(std::uint16_t port) {
  const TimePoint current_time = get_current_time();
  if (!on_activation_ || current_time < next_activation_time_ ||
      std::ranges::count(reservations_, port, &ActivatedPort::port) == 0)
    return;
  next_activation_time_ = current_time + kMinActivationInterval;
  on_activation_();
}

void ServiceRelay::start_guard(const RelayRequest& request) {
  confirm_request(request);  // Before the guard can read the number of an earlier one.
  std::atomic_ref(maps_.control->queues_all_input).store(kQueuesForGuard);
  for (auto& [cookie, queue] : queues_) {
    const Result<QueueUsage> usage = queue.network->read_queue_usage(queue.packets);
    if (usage) queue.packets.repeat_all_packets(usage->last_packet_id);
  }
  std::atomic_ref(maps_.control->queues_all_input).store(0);
  send_reply({RelayReply::Type::Memory, maps_.record.main_block_count, 0, request.id},
             std::array{maps_.memory.get()});
  for (const auto& [cookie, queue] : queues_) send_queue(queue);
  reported_error_.clear();
}

void ServiceRelay::send_tls_secrets() const {
  const FileDescriptor table =
      tls_hooks::open_secret_table(programs_.get_pin_directory(), get_service_id());
  if (table.is_valid()) send_reply({RelayReply::Type::TlsSecrets}, std::array{table.get()});
}

void ServiceRelay::send_queue(const Queue& queue) const {
  const Result<FileDescriptor> diagnostics = queue.network->open_diagnostics_socket();
  if (!diagnostics) return;
  send_reply({RelayReply::Type::Queue, 0, queue.network->get_cookie(), queue.packets.get_id()},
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

ProcessScan ServiceRelay::scan_own_processes() const {
  return scan_processes(cgroup_directory_, [this](std::uint64_t cgroup_id) {
    const std::uint32_t service_id = programs_.find_cgroup_service(cgroup_id);
    return service_id != 0 && service_id != get_service_id();
  });
}

void ServiceRelay::detach_service() {
  const bool has_held_input = std::ranges::any_of(queues_, [](const auto& entry) {
    const auto& [network, packets] = entry.second;
    return network->read_queue_usage(packets).value_or(QueueUsage()).packet_count > 0;
  });
  if (!has_held_input) return programs_.remove_service(get_service_id());
  // The guard then stops reading the queues.
  for (const auto& [cookie, queue] : queues_)
    send_reply({RelayReply::Type::QueueRemoved, 0, cookie});
  std::atomic_ref(maps_.control->queues_all_input).store(kQueuesForDetachment);
  std::uint32_t mark = maps_.record.verdict_mark;
  std::size_t max_waiting_count = kMinOrderedCount;
  std::vector<PacedRelease> releases;
  for (auto& entry : queues_) {
    Queue& queue = entry.second;
    const Result<QueueUsage> usage = queue.network->read_queue_usage(queue.packets);
    Result<FileDescriptor> diagnostics = queue.network->open_diagnostics_socket();
    if (!usage || !diagnostics) continue;
    queue.packets.repeat_all_packets(usage->last_packet_id);
    max_waiting_count += 2 * std::size_t{usage->packet_count};
    releases.emplace_back(
        queue.packets, std::move(*diagnostics),
        [&](const QueueMessage& message) { accept_held_segment(queue, message, mark); },
        [&](std::uint32_t packet_id) { queue.packets.accept_packet(packet_id, mark); });
  }
  const TimePoint deadline = get_current_time() + kReleaseTimeout;
  run_releases(releases, max_waiting_count, deadline);
  programs_.remove_service(get_service_id());
  mark = 0;
  run_releases(releases, SIZE_MAX, deadline);
}

void ServiceRelay::accept_held_segment(Queue& queue, const QueueMessage& message,
                                       std::uint32_t mark) const {
  Bytes packet(message.bytes);
  TcpSegment segment(packet);
  if (packet.size() < message.packet_length || !segment.is_replaceable() ||
      (message.has_unverified_checksum && !segment.has_valid_checksum()))
    return queue.packets.accept_packet(message.packet_id, mark);
  std::uint32_t interface_index = message.interface_index;
  segment.refresh_header(
      queue.network->query_connection(programs_.get_query_program(), maps_.record.attachment_id,
                                      message.header.value().flow, interface_index));
  // The kernel copies a replacement, and drops the packet if that fails.
  queue.packets.accept_packet(message.packet_id, mark,
                              packet == message.bytes ? ByteView() : packet);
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
  ProcessScan scan = scan_own_processes();
  if (scan.network_namespaces.empty())
    return queues_.empty() ? add_queue(default_namespace_) : Result<>();
  std::set<std::uint64_t> cookies;
  for (auto& [inode, file] : scan.network_namespaces) {
    TOCSIN_ASSIGN_OR_RETURN(network, open_namespace(std::move(file)));
    TOCSIN_RETURN_IF_ERROR(add_queue(network));
    TOCSIN_RETURN_IF_ERROR(
        register_sockets(programs_, maps_.record.attachment_id, *network, scan, counted_inodes_));
    cookies.insert(network->get_cookie());
  }
  // A service with a private network can have activated sockets of the host.
  if (!cookies.contains(default_namespace_->get_cookie())) {
    TOCSIN_ASSIGN_OR_RETURN(
        has_socket, register_sockets(programs_, maps_.record.attachment_id, *default_namespace_,
                                     scan, counted_inodes_));
    if (has_socket || !reservations_.empty()) {
      TOCSIN_RETURN_IF_ERROR(add_queue(default_namespace_));
      cookies.insert(default_namespace_->get_cookie());
    }
  }
  remove_queues(cookies);
  return {};
}

void ServiceRelay::remove_queues(const std::set<std::uint64_t>& kept_cookies) {
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    if (kept_cookies.contains(entry->first)) {
      ++entry;
      continue;
    }
    entry->second.packets.accept_all_packets();
    entry->second.packets.unbind_socket();
    send_reply({RelayReply::Type::QueueRemoved, 0, entry->first});
    entry = queues_.erase(entry);
  }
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

Result<> ServiceRelay::add_queue(const std::shared_ptr<NetworkNamespace>& network) {
  if (queues_.contains(network->get_cookie())) return {};
  TOCSIN_ASSIGN_OR_RETURN(
      packets, network->add_queue(get_service_id(), programs_.get_match_programs(), store_));
  send_queue(
      queues_.emplace(network->get_cookie(), Queue{network, std::move(packets)}).first->second);
  return {};
}

}  // namespace tocsin
