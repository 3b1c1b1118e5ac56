#include "guard/kernel/linux/relay_client.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "platform/clock.h"
#include "platform/descriptor_transfer.h"
#include "platform/random.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxPacketsPerEvent = 256;
constexpr std::size_t kClientShareDivisor = 64;
// The kernel's buffer and the guard's records. It also keeps the count below the queue's length.
constexpr std::size_t kPacketOverheadBytes = 2048;
// The kernel saves a packet's tail just before it queues the packet.
constexpr std::uint32_t kMaxUnqueuedTailCount = 64;
constexpr Duration kSendRetryDelay = std::chrono::milliseconds(1);
constexpr Duration kPingInterval = std::chrono::seconds(1);
constexpr std::chrono::seconds kLoaderTimeout(2);

std::size_t get_cost(const PacketHeader& header) {
  return header.payload_length + kPacketOverheadBytes;
}

std::uint32_t get_first_tail_number(const CaptureRings& rings) {
  const __u64 count = load_shared(rings.get_control().counters.packet_tail_count);
  return static_cast<std::uint32_t>(count) - kMaxUnqueuedTailCount;
}

}  // namespace

QueuedPacket::QueuedPacket(RelayClient& relay, std::uint64_t namespace_cookie,
                           const QueueMessage& message)
    : state_(new State{relay, namespace_cookie, message.packet_id, message.interface_index,
                       message.header.value()}) {}

QueuedPacket::State::~State() {
  relay.release_capacity(header);
  relay.add_request({verdict, 0, namespace_cookie, packet_id});
}

RelayClient::RelayClient(ServiceContext& service, Handlers handlers)
    : service_(service),
      handlers_(std::move(handlers)),
      poller_(service.resources.loop, [this](EventLoop::Readiness) { receive_messages(); }),
      send_timer_(service.resources.loop, [this] { send_requests(); }),
      start_id_(generate_random_uint64()) {}

Result<> RelayClient::open(FileDescriptor channel) {
  if (!channel.is_valid()) return make_error("the command has no channel to the loader");
  TOCSIN_RETURN_IF_ERROR(poller_.open(FileDescriptor(epoll_create1(EPOLL_CLOEXEC)),
                                      EventLoop::Trigger::WhileReadable));
  channel_ = std::move(channel);
  set_watched(channel_, true);
  add_request({RelayRequest::Type::Start, 0, 0, start_id_});
  return {};
}

void RelayClient::set_watched(const FileDescriptor& socket, bool is_watched) const {
  epoll_event event{EPOLLIN};
  epoll_ctl(poller_.get_descriptor(), is_watched ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, socket.get(),
            &event);
}

void RelayClient::query_connection(const FlowLocation& location, std::uint64_t request_id) {
  add_request({RelayRequest::Type::QueryConnection, location.interface_index,
               location.namespace_cookie, request_id, location.flow});
}

void RelayClient::reset_connection(const FlowLocation& location) {
  add_request({RelayRequest::Type::ResetConnection, location.interface_index,
               location.namespace_cookie, 0, location.flow});
}

int RelayClient::get_diagnostics_socket(const FlowLocation& location) const {
  const auto entry = queues_.find(location.namespace_cookie);
  return entry == queues_.end() ? -1 : entry->second.diagnostics_socket.get();
}

void RelayClient::add_request(const RelayRequest& request) {
  if (!channel_.is_valid()) return;
  requests_.push_back(request);
  send_timer_.start_if_idle();
}

void RelayClient::send_requests() {
  if (const std::size_t byte_count = count_unacknowledged_bytes(channel_.get());
      byte_count == 0 || byte_count < unread_bytes_)
    progress_time_ = get_current_time();
  std::span<const RelayRequest> unsent = requests_;
  while (!unsent.empty()) {
    const auto batch = unsent.first(std::min(unsent.size(), kMaxRelayBatchCount));
    if (!send_some(channel_.get(),
                   {reinterpret_cast<const char*>(batch.data()), batch.size_bytes()}))
      break;
    unsent = unsent.subspan(batch.size());
  }
  requests_.erase(requests_.begin(), requests_.end() - std::ssize(unsent));
  unread_bytes_ = count_unacknowledged_bytes(channel_.get());
  if (!requests_.empty()) send_timer_.start(kSendRetryDelay);
}

void RelayClient::ping_loader() {
  const TimePoint current_time = get_current_time();
  if (current_time < next_ping_time_ || has_unread_requests()) return;
  next_ping_time_ = current_time + kPingInterval;
  add_request({RelayRequest::Type::Ping});
}

std::string RelayClient::get_error() const {
  if (!error_.empty() || unread_bytes_ == 0 ||
      get_current_time() < progress_time_ + kLoaderTimeout ||
      count_unacknowledged_bytes(channel_.get()) < unread_bytes_)
    return error_;
  return fmt::format(
      "the loader has read nothing for over {} s, so input that needs a verdict waits",
      kLoaderTimeout.count());
}

void RelayClient::receive_messages() {
  receive_replies();
  for (auto& [namespace_cookie, queue] : queues_) receive_packets(namespace_cookie, queue);
}

void RelayClient::receive_replies() {
  const std::span<char> buffer = service_.resources.transfer_buffer;
  std::vector<FileDescriptor> descriptors;
  const SocketResult<std::size_t> length =
      receive_some_with_descriptors(channel_.get(), buffer, descriptors, /*may_block=*/false);
  if (!length && length.error() == SocketError::WouldBlock) return;
  if (length.value_or(0) == 0) {
    error_ = "the loader has ended or detached the service, so held input is dropped";
    service_.counters.queue_overflow_count += queued_packet_count_;
    while (!queues_.empty()) remove_queue(queues_.begin()->first);
    set_watched(channel_, false);
    channel_.reset();
    requests_.clear();
    return;
  }
  std::vector<RelayReply> replies(*length / sizeof(RelayReply));
  std::memcpy(replies.data(), buffer.data(), replies.size() * sizeof(RelayReply));
  for (const RelayReply& reply : replies) handle_reply(reply, descriptors);
}

void RelayClient::handle_reply(const RelayReply& reply, std::vector<FileDescriptor>& descriptors) {
  using Type = RelayReply::Type;
  // The channel can hold replies to an earlier guard.
  if (!rings_) {
    if (reply.type != Type::Memory || reply.id != start_id_ || descriptors.size() != 1) return;
    Result<CaptureRings> rings = CaptureRings::map_file(descriptors[0], reply.main_block_count);
    error_ = rings ? "" : rings.error().message;
    if (rings) handlers_.on_memory(rings_.emplace(std::move(*rings)));
    return;
  }
  if (reply.type == Type::Connection) handlers_.on_connection(reply);
  if (reply.type == Type::Sample) handlers_.on_sample();
  if (reply.type == Type::Health)
    error_.assign(reply.error.data(), strnlen(reply.error.data(), reply.error.size()));
  if (reply.type == Type::Queue || reply.type == Type::QueueRemoved)
    remove_queue(reply.namespace_cookie);
  if (reply.type == Type::Queue && descriptors.size() == 2) {
    set_watched(descriptors[0], true);
    // The loader has just queued the earlier packets again.
    queues_[reply.namespace_cookie] = {std::move(descriptors[0]), std::move(descriptors[1]),
                                       get_first_tail_number(*rings_) - kPacketTailCount / 2};
  }
}

void RelayClient::remove_queue(std::uint64_t namespace_cookie) {
  if (const auto entry = queues_.extract(namespace_cookie))
    set_watched(entry.mapped().socket, false);
}

void RelayClient::receive_packets(std::uint64_t namespace_cookie, Queue& queue) {
  const std::span<char> buffer = service_.resources.transfer_buffer;
  for (std::size_t count = 0; count < kMaxPacketsPerEvent; ++count) {
    const std::uint32_t tail_number = get_first_tail_number(*rings_);
    const ssize_t length = recv(queue.socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (length >= 0) {
      const auto message = parse_queue_message({buffer.data(), std::size_t(length)});
      // Anything else is the error for a verdict on a packet that the kernel has discarded.
      if (!message) ++service_.counters.queue_overflow_count;
      if (message) handle_packet(namespace_cookie, queue, *message);
    } else if (errno == ENOBUFS) {
      ++service_.counters.queue_overflow_count;
    } else {
      queue.first_tail_number = tail_number;
      return;
    }
  }
}

void RelayClient::handle_packet(std::uint64_t namespace_cookie, const Queue& queue,
                                const QueueMessage& message) {
  if (!message.header || !reserve_capacity(*message.header)) {
    ++service_.counters.queue_overflow_count;
    return add_request({RelayRequest::Type::Drop, 0, namespace_cookie, message.packet_id});
  }
  const PacketHeader& header = *message.header;
  std::optional<ByteView> payload =
      message.bytes.substr(header.payload_offset, header.payload_length);
  Bytes joined_payload;
  if (payload->size() < header.payload_length) {
    const auto tail = find_packet_tail(rings_->get_control(), queue.first_tail_number, message);
    if (tail) joined_payload = (Bytes(*payload) + *tail).substr(0, header.payload_length);
    payload = tail ? std::optional<ByteView>(joined_payload) : std::nullopt;
  }
  handlers_.on_packet(QueuedPacket(*this, namespace_cookie, message), payload);
}

bool RelayClient::reserve_capacity(const PacketHeader& header) {
  if (queued_bytes_ >= kMaxQueuedBytes) return false;
  std::size_t& client_bytes = client_bytes_[get_client_address(header.flow)];
  if (queued_bytes_ >= kMaxQueuedBytes / 2 && client_bytes >= kMaxQueuedBytes / kClientShareDivisor)
    return false;
  client_bytes += get_cost(header);
  queued_bytes_ += get_cost(header);
  ++queued_packet_count_;
  return true;
}

void RelayClient::release_capacity(const PacketHeader& header) {
  const auto entry = client_bytes_.find(get_client_address(header.flow));
  queued_bytes_ -= get_cost(header);
  --queued_packet_count_;
  if ((entry->second -= get_cost(header)) == 0) client_bytes_.erase(entry);
}

}  // namespace tocsin
