#include "guard/kernel/linux/relay_client.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>

#include "network_hooks/linux/receiver_window.h"
#include "network_hooks/linux/tcp_segment.h"
#include "platform/clock.h"
#include "platform/descriptor_transfer.h"
#include "platform/random.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxPacketsPerEvent = 256;
constexpr std::size_t kMaxPacketsAtClosure = 1 << 16;  // More than a queue holds.
constexpr std::size_t kClientShareDivisor = 64;
constexpr std::size_t kReserveDivisor = 6;
// The kernel's buffer and the guard's records. It also keeps the count below the queue's length.
constexpr std::size_t kPacketOverheadBytes = 2048;
// The kernel saves a packet's tail just before it queues the packet.
constexpr std::uint32_t kMaxUnqueuedTailCount = 64;
// Includes the headers, and so the length and the checksum.
constexpr std::size_t kDatagramKeyBytes = 256;
constexpr Duration kCopyCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kPingInterval = std::chrono::seconds(1);
constexpr std::chrono::seconds kLoaderTimeout(2);

std::size_t get_cost(const PacketHeader& header) {
  return header.payload_length + kPacketOverheadBytes;
}

std::pair<MappedAddress, std::uint16_t> get_share_key(const PacketHeader& header) {
  return {get_client_address(header.flow), header.flow.service_port};
}

std::uint32_t get_first_tail_number(const CaptureRings& rings) {
  const __u64 count = load_shared(rings.get_control().counters.packet_tail_count);
  return static_cast<std::uint32_t>(count) - kMaxUnqueuedTailCount;
}

RelayRequest::Type get_request_type(const PacketCopy& copy, PacketVerdict verdict) {
  using Type = RelayRequest::Type;
  if (verdict == PacketVerdict::Drop) return Type::Drop;
  if (copy.is_discarded)
    return verdict == PacketVerdict::Repeat ? Type::InjectDatagram : Type::InjectAcceptedDatagram;
  if (verdict == PacketVerdict::AcceptCopy) return Type::AcceptReplacement;
  return verdict == PacketVerdict::Accept ? Type::Accept : Type::Repeat;
}

}  // namespace

RelayClient::RelayClient(ServiceContext& service, Handlers handlers)
    : service_(service),
      handlers_(std::move(handlers)),
      poller_(service.resources.loop, [this](EventLoop::Readiness) { receive_messages(); }),
      channel_(service.resources.loop),
      copy_timer_(service.resources.loop, [this] { check_copies(); }) {}

Result<> RelayClient::open_channel(FileDescriptor channel) {
  if (!channel.is_valid()) return make_error("the command has no channel to the loader");
  if (!poller_.is_open()) {
    TOCSIN_RETURN_IF_ERROR(poller_.open(FileDescriptor(epoll_create1(EPOLL_CLOEXEC)),
                                        EventLoop::Trigger::WhileReadable));
  }
  set_watched(channel, true);
  channel_.open(std::move(channel));
  rings_.reset();
  error_ = "the loader has not answered yet";
  channel_.add_request({RelayRequest::Type::Start, 0, 0, start_id_ = generate_random_uint64()});
  return {};
}

// The queues' sockets still have the copies of the packets that the kernel has discarded.
void RelayClient::close_channel() {
  if (!channel_.get_socket().is_valid()) return;
  while (receive_replies() == ChannelState::Readable) {
  }
  receive_packets(kMaxPacketsAtClosure);
  set_watched(channel_.get_socket(), false);
  channel_.close();
  error_ = "the loader has ended or detached the service, so input that must wait is dropped";
  for (auto& [request_number, copy] : std::exchange(unconfirmed_datagrams_, {})) {
    const auto queue = queues_.find(copy.namespace_cookie);
    const auto number = queue == queues_.end() ? std::nullopt : queue->second.confirmed_number;
    if (copy.is_discarded
            ? request_number == load_shared(rings_->get_control().delivered_injection_number)
            : number && is_number_reached(request_number, *number)) {
      release_capacity(copy.header);
    } else {
      orphaned_datagrams_.push_back(std::move(copy));
    }
  }
  for (auto& [namespace_cookie, queue] : queues_) {
    set_watched(queue.socket, false);
    queue = {queue.id};
  }
}

void RelayClient::set_watched(const FileDescriptor& socket, bool is_watched) const {
  epoll_event event{EPOLLIN};
  epoll_ctl(poller_.get_descriptor(), is_watched ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, socket.get(),
            &event);
}

void RelayClient::query_connection(const FlowLocation& location, std::uint64_t request_id) {
  channel_.add_request({RelayRequest::Type::QueryConnection, location.interface_index,
                        location.namespace_cookie, request_id, location.flow});
}

void RelayClient::reset_connection(const FlowLocation& location) {
  channel_.add_request({RelayRequest::Type::ResetConnection, location.interface_index,
                        location.namespace_cookie, 0, location.flow});
}

int RelayClient::get_diagnostics_socket(const FlowLocation& location) const {
  const auto entry = queues_.find(location.namespace_cookie);
  return entry == queues_.end() ? -1 : entry->second.diagnostics_socket.get();
}

std::optional<SocketStatus> RelayClient::query_socket(const FlowLocation& location) const {
  return query_flow_socket(get_diagnostics_socket(location), location.flow,
                           location.interface_index);
}

std::optional<SocketStatus> RelayClient::query_receiver(Protocol protocol,
                                                        const FlowLocation& location) const {
  return query_receiver_status(
      get_diagnostics_socket(location), protocol, get_client_endpoint(location.flow).data(),
      get_service_endpoint(location.flow).data(), location.interface_index);
}

void RelayClient::send_verdict(PacketCopy copy, PacketVerdict verdict) {
  const auto queue = queues_.find(copy.namespace_cookie);
  if (queue == queues_.end() || queue->second.id != copy.queue_id)
    return release_capacity(copy.header);
  const bool is_open = queue->second.socket.is_valid();
  if (is_open && !(copy.is_discarded && verdict == PacketVerdict::Drop)) {
    const RelayRequest request{
        get_request_type(copy, verdict), copy.interface_index, copy.namespace_cookie,
        copy.packet_id, copy.header.protocol == kIpProtocolUdp ? copy.header.flow : FlowKey{}};
    channel_.add_request(request, request.has_packet() ? ByteView(copy.bytes) : ByteView());
  }
  if (copy.header.protocol != kIpProtocolUdp || verdict == PacketVerdict::Drop ||
      copy.bytes.empty())
    return release_capacity(copy.header);
  if (is_open) {
    unconfirmed_datagrams_.push_back({channel_.get_last_number(), std::move(copy)});
  } else {
    orphaned_datagrams_.push_back(std::move(copy));
  }
  copy_timer_.start_if_idle(kCopyCheckInterval);
}

bool RelayClient::confirm_requests(std::uint32_t request_number) {
  receive_messages();
  return is_number_reached(request_number, confirmed_number_);
}

std::size_t RelayClient::estimate_pending_bytes(std::uint16_t port) const {
  const std::uint32_t handled_number = channel_.get_handled_number();
  std::size_t byte_count = 0;
  for (const auto& [request_number, copy] : unconfirmed_datagrams_) {
    if (copy.header.flow.service_port == port && !is_number_reached(request_number, handled_number))
      byte_count += estimate_buffer_bytes(copy.header);
  }
  return byte_count;
}

void RelayClient::check_copies() {
  receive_messages();
  const TimePoint expired_time = get_current_time() - service_.settings.hold_timeout;
  std::erase_if(orphaned_datagrams_, [&](const PacketCopy& copy) {
    if (copy.arrival_time > expired_time) return false;
    record_lost_datagram(LossCause::HoldTimeout);
    release_capacity(copy.header);
    return true;
  });
  if (!unconfirmed_datagrams_.empty() || !orphaned_datagrams_.empty())
    copy_timer_.start(kCopyCheckInterval);
}

void RelayClient::record_lost_datagram(LossCause cause) {
  if (cause == LossCause::HoldTimeout) ++service_.counters.hold_timeout_count;
  ++service_.counters.dropped_datagram_count;
  loss_warnings_.record_loss(cause);
}

void RelayClient::ping_loader() {
  const TimePoint current_time = get_current_time();
  if (current_time < next_ping_time_ || channel_.get_stall_time() > Duration()) return;
  next_ping_time_ = current_time + kPingInterval;
  channel_.add_request({RelayRequest::Type::Ping});
}

std::string RelayClient::get_error() const {
  if (!error_.empty() || channel_.get_stall_time() < kLoaderTimeout) return error_;
  return fmt::format(
      "the loader has read nothing for over {} s, so input that needs a verdict waits",
      kLoaderTimeout.count());
}

void RelayClient::receive_messages() {
  if (!channel_.get_socket().is_valid()) return;
  receive_replies() != ChannelState::Closed ? receive_packets(kMaxPacketsPerEvent)
                                            : close_channel();
}

RelayClient::ChannelState RelayClient::receive_replies() {
  const std::span<char> buffer = service_.resources.transfer_buffer;
  std::vector<FileDescriptor> descriptors;
  const SocketResult<std::size_t> length = receive_some_with_descriptors(
      channel_.get_socket().get(), buffer, descriptors, /*may_block=*/false);
  if (!length && length.error() == SocketError::WouldBlock) return ChannelState::Empty;
  // A loader that closes with unread requests causes one error, which precedes its last replies.
  if (!length && length.error() == SocketError::Reset) return ChannelState::Readable;
  if (length.value_or(0) == 0) return ChannelState::Closed;
  std::vector<RelayReply> replies(*length / sizeof(RelayReply));
  std::memcpy(replies.data(), buffer.data(), replies.size() * sizeof(RelayReply));
  for (const RelayReply& reply : replies) handle_reply(reply, descriptors);
  return ChannelState::Readable;
}

void RelayClient::handle_reply(const RelayReply& reply, std::vector<FileDescriptor>& descriptors) {
  using Type = RelayReply::Type;
  if (reply.type == Type::TlsSecrets && descriptors.size() == 1) {
    tls_secrets_.map_file(descriptors[0]);
    handlers_.on_tls_secrets();
  }
  // The channel can hold replies to an earlier guard.
  if (!rings_) {
    if (reply.type == Type::Memory && reply.id == start_id_ && descriptors.size() == 1)
      open_memory(reply, descriptors[0]);
    return;
  }
  if (reply.type == Type::Connection) handlers_.on_connection(reply);
  if (reply.type == Type::Sample) handlers_.on_sample();
  if (reply.type == Type::Health)
    error_.assign(reply.error.data(), strnlen(reply.error.data(), reply.error.size()));
  if (reply.type == Type::Queue && descriptors.size() == 2) add_queue(reply, descriptors);
  if (reply.type != Type::QueueRemoved) return;
  if (const auto entry = queues_.extract(reply.namespace_cookie))
    set_watched(entry.mapped().socket, false);
  // The loader has delivered them, so a later channel must not inject them.
  std::erase_if(unconfirmed_datagrams_, [&](const UnconfirmedDatagram& datagram) {
    const PacketCopy& copy = datagram.copy;
    if (copy.namespace_cookie != reply.namespace_cookie || copy.is_discarded) return false;
    release_capacity(copy.header);
    return true;
  });
}

void RelayClient::open_memory(const RelayReply& reply, const FileDescriptor& memory) {
  Result<CaptureRings> rings = CaptureRings::map_file(memory, reply.main_block_count);
  if (reply.layout_version != kLayoutVersion) {
    rings =
        make_error("the loader has layout_version={} and the guard has {}; restart the older one",
                   reply.layout_version, int{kLayoutVersion});
  }
  error_ = rings ? "" : rings.error().message;
  if (!rings) return;
  channel_.set_control(&rings_.emplace(std::move(*rings)).get_control());
  handlers_.on_memory(*rings_);
}

// The loader has just queued the earlier packets of that queue again.
void RelayClient::add_queue(const RelayReply& reply, std::vector<FileDescriptor>& descriptors) {
  Queue& queue = queues_[reply.namespace_cookie];
  set_watched(queue.socket, false);
  set_watched(descriptors[0], true);
  queue = {reply.id, std::move(descriptors[0]), std::move(descriptors[1]),
           get_first_tail_number(*rings_) - kPacketTailCount / 2};
  std::ranges::stable_sort(orphaned_datagrams_, {}, &PacketCopy::arrival_time);
  for (PacketCopy& copy : std::exchange(orphaned_datagrams_, {})) {
    if (copy.namespace_cookie != reply.namespace_cookie) {
      orphaned_datagrams_.push_back(std::move(copy));
    } else if (std::exchange(copy.queue_id, queue.id) != queue.id || copy.is_discarded) {
      restore_datagram(std::move(copy));
    } else {
      Bytes key = copy.bytes.substr(0, kDatagramKeyBytes);
      queue.expected_datagrams.emplace(std::move(key), std::move(copy));
    }
  }
}

// The kernel reports a failed verdict before the loader reports the request as handled.
void RelayClient::receive_packets(std::size_t max_packet_count) {
  const std::uint32_t handled_number = channel_.get_handled_number();
  bool is_drained = true;
  for (auto& [namespace_cookie, queue] : queues_) {
    if (queue.socket.is_valid())
      is_drained &= read_queue(namespace_cookie, queue, max_packet_count);
  }
  if (!is_drained) return;
  confirmed_number_ = handled_number;
  while (!unconfirmed_datagrams_.empty() &&
         is_number_reached(unconfirmed_datagrams_.front().request_number, handled_number)) {
    release_capacity(unconfirmed_datagrams_.front().copy.header);
    unconfirmed_datagrams_.pop_front();
  }
}

bool RelayClient::read_queue(std::uint64_t namespace_cookie, Queue& queue,
                             std::size_t max_packet_count) {
  const std::span<char> buffer = service_.resources.transfer_buffer;
  for (std::size_t count = 0; count < max_packet_count; ++count) {
    const std::uint32_t tail_number = get_first_tail_number(*rings_);
    const ssize_t length = recv(queue.socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (length >= 0) {
      const ByteView bytes(buffer.data(), length);
      if (const auto message = parse_queue_message(bytes)) {
        handle_packet(namespace_cookie, queue, *message);
      } else if (const auto packet_id = parse_failed_verdict(bytes)) {
        handle_failed_verdict(queue, *packet_id);
      } else if (const auto number = parse_confirmation(bytes)) {
        queue.confirmed_number = number;
      }
    } else if (errno == ENOBUFS) {
      loss_warnings_.record_loss(LossCause::KernelQueue);
      ++service_.counters.queue_overflow_count;
    } else {
      queue.first_tail_number = tail_number;
      for (auto& entry : std::exchange(queue.expected_datagrams, {}))
        restore_datagram(std::move(entry.second));
      return true;
    }
  }
  return false;
}

void RelayClient::handle_packet(std::uint64_t namespace_cookie, Queue& queue,
                                const QueueMessage& message) {
  TimePoint arrival_time = get_current_time();
  const ByteView key = message.bytes.substr(0, kDatagramKeyBytes);
  if (const auto entry = queue.expected_datagrams.find(key);
      entry != queue.expected_datagrams.end()) {
    arrival_time = entry->second.arrival_time;
    release_capacity(entry->second.header);
    queue.expected_datagrams.erase(entry);
  }
  if (!message.header || !reserve_capacity(*message.header)) {
    ++service_.counters.queue_overflow_count;
    if (message.header && message.header->protocol == kIpProtocolUdp)
      record_lost_datagram(LossCause::MemoryLimit);
    return channel_.add_request({RelayRequest::Type::Drop, 0, namespace_cookie, message.packet_id});
  }
  PacketCopy copy{namespace_cookie, queue.id,     message.packet_id,   message.interface_index,
                  *message.header,  arrival_time, Bytes(message.bytes)};
  if (copy.bytes.size() < copy.header.payload_offset + copy.header.payload_length) {
    const auto tail = find_packet_tail(rings_->get_control(), queue.first_tail_number, message);
    copy.bytes = tail ? copy.bytes + *tail : Bytes();
  }
  // The queue precedes TCP's check, and screening would take a corrupt segment for the real one.
  if (message.has_unverified_checksum && copy.header.protocol == kIpProtocolTcp &&
      !copy.bytes.empty() && !TcpSegment(copy.bytes).has_valid_checksum())
    return send_verdict(std::move(copy), PacketVerdict::Drop);
  handlers_.on_packet(QueuedPacket(*this, std::move(copy)));
}

void RelayClient::handle_failed_verdict(const Queue& queue, std::uint32_t packet_id) {
  const auto entry = std::ranges::find_if(unconfirmed_datagrams_, [&](const auto& datagram) {
    const PacketCopy& copy = datagram.copy;
    return copy.packet_id == packet_id && copy.queue_id == queue.id && !copy.is_discarded;
  });
  if (entry == unconfirmed_datagrams_.end()) {
    ++service_.counters.queue_overflow_count;
    return;
  }
  PacketCopy copy = std::move(entry->copy);
  unconfirmed_datagrams_.erase(entry);
  restore_datagram(std::move(copy));
}

void RelayClient::restore_datagram(PacketCopy copy) {
  copy.is_discarded = true;
  handlers_.on_discarded_datagram(QueuedPacket(*this, std::move(copy)));
}

bool RelayClient::reserve_capacity(const PacketHeader& header) {
  const std::size_t limit_bytes = get_queue_limit();
  reserve_start_bytes_ = std::max(limit_bytes, std::min(reserve_start_bytes_, queued_bytes_));
  if (queued_bytes_ >= limit_bytes &&
      (queued_bytes_ >= reserve_start_bytes_ + limit_bytes / kReserveDivisor ||
       handlers_.must_hold(header)))
    return false;
  std::size_t& client_bytes = client_bytes_[get_share_key(header)];
  if (queued_bytes_ >= limit_bytes / 2 && client_bytes >= limit_bytes / kClientShareDivisor)
    return false;
  // If some clients filled the queue, the others would lose whole windows, and back off for
  // minutes.
  if (queued_bytes_ >= limit_bytes / 2 && header.protocol == kIpProtocolTcp &&
      client_bytes > limit_bytes / 2 / client_bytes_.size() &&
      service_.gate.get_state(service_.settings.gate_policy, get_current_time()) !=
          GateState::Holding &&
      !handlers_.must_hold(header))
    return false;
  client_bytes += get_cost(header);
  queued_bytes_ += get_cost(header);
  service_.resources.memory_budget.schedule_review();
  return true;
}

void RelayClient::release_capacity(const PacketHeader& header) {
  const auto entry = client_bytes_.find(get_share_key(header));
  queued_bytes_ -= get_cost(header);
  service_.resources.memory_budget.schedule_review();
  if ((entry->second -= get_cost(header)) == 0) client_bytes_.erase(entry);
}

}  // namespace tocsin
