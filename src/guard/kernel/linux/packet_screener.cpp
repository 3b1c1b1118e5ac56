#include "guard/kernel/linux/packet_screener.h"

namespace tocsin {
namespace {

// No event announces a record. Each packet reads the new ones, and so does a timer, whose interval
// doubles while the sessions have none.
constexpr Duration kMinPollInterval = std::chrono::milliseconds(2);
constexpr Duration kMaxPollInterval = std::chrono::seconds(2);
constexpr Duration kBypassRetryInterval = std::chrono::milliseconds(1);
constexpr Duration kReductionInterval = std::chrono::milliseconds(25);
// Of the service's memory limit. It covers a session's objects and its minimized log.
constexpr std::size_t kBytesPerSession = 8 << 10;
// For a stream that keeps any input. It bounds the number of sessions that cannot be evicted.
constexpr std::size_t kStreamOverheadBytes = 2 << 10;
// For each packet.
constexpr std::size_t kMaxSkippedSessionCount = 8;

std::pair<Protocol, FlowKey> get_record_key(const CaptureRecord& header) {
  return {header.kind >= kDatagramRecord ? Protocol::Udp : Protocol::Tcp, header.flow};
}

}  // namespace

PacketScreener::PacketScreener(ServiceContext& service, RelayClient& relay, PacketHolder& holder,
                               CaptureRings rings, BypassWriter& bypass)
    : service_(service),
      relay_(relay),
      holder_(holder),
      rings_(std::move(rings)),
      bypass_(bypass),
      cursors_(rings_.get_cursors()),
      poll_timer_(service.resources.loop, [this] { poll_capture(); }),
      bypass_timer_(service.resources.loop, [this] { start_bypasses(); }),
      reduction_timer_(service.resources.loop, [this] { reduce_streams(); }) {}

PacketScreener::~PacketScreener() {
  for (auto& [key, entry] : sessions_)
    entry.connection ? entry.connection->repeat_packets() : entry.flow->return_packets();
}

void PacketScreener::add_packet(QueuedPacket packet, std::size_t listener_index) {
  follow_capture();
  const Key key(packet.get_protocol(), packet.get_header().flow);
  Entry& entry = find_or_create_session(packet, listener_index);
  input_order_.splice(input_order_.end(), input_order_, entry.position);
  // A lost record may have been the end of its connection.
  if (std::exchange(entry.capture_loss_count, capture_loss_count_) != capture_loss_count_ &&
      entry.connection)
    entry.connection->query_socket();
  entry.connection ? entry.connection->add_packet(std::move(packet))
                   : entry.flow->add_packet(std::move(packet));
  index_session(key, entry);
  account_memory(key);
  if (std::exchange(poll_interval_, kMinPollInterval) != kMinPollInterval)
    poll_timer_.start(kMinPollInterval);
}

void PacketScreener::add_reset(QueuedPacket packet) {
  const auto entry = sessions_.find({Protocol::Tcp, packet.get_header().flow});
  if (entry == sessions_.end()) return packet.accept();
  entry->second.connection->add_reset(std::move(packet));
}

void PacketScreener::handle_socket_state(const RelayReply& reply) {
  follow_capture();
  const Key key(Protocol::Tcp, reply.flow);
  if (const auto entry = sessions_.find(key); entry != sessions_.end())
    entry->second.connection->handle_socket_state(reply.id, reply.connection);
  if (const auto entry = sessions_.find(key); entry != sessions_.end())
    index_session(key, entry->second);
  account_memory(key);
}

// A tracker starts a new session whenever it adopts its connection.
void PacketScreener::index_session(const Key& key, Entry& entry) {
  const std::uint64_t session_id =
      entry.connection ? entry.connection->get_session_id() : entry.flow->get_session_id();
  if (session_id == entry.session_id) return;
  keys_by_session_id_.erase(std::exchange(entry.session_id, session_id));
  if (session_id != 0) keys_by_session_id_.emplace(session_id, key);
}

void PacketScreener::bypass_session(std::uint64_t session_id) {
  bypass_requests_.insert(session_id);
  bypass_timer_.start();
}

void PacketScreener::start_bypasses() {
  for (const std::uint64_t session_id : std::exchange(bypass_requests_, {})) {
    const auto position = keys_by_session_id_.find(session_id);
    if (position == keys_by_session_id_.end()) continue;
    const Key key = position->second;
    const Entry& entry = sessions_.at(key);
    if (entry.has_held_input()) {
      bypass_requests_.insert(session_id);
    } else if (bypass_.add_flow(key.second, entry.connection ? kIpProtocolTcp : kIpProtocolUdp)) {
      erase_session(key);
    }
  }
  if (!bypass_requests_.empty()) bypass_timer_.start(kBypassRetryInterval);
}

PacketScreener::Entry& PacketScreener::find_or_create_session(const QueuedPacket& packet,
                                                              std::size_t listener_index) {
  const FlowLocation location = packet.get_location();
  const Key key(packet.get_protocol(), location.flow);
  const auto [position, is_new] = sessions_.try_emplace(key);
  Entry& entry = position->second;
  if (!is_new) return entry;
  entry.position = input_order_.insert(input_order_.end(), key);
  const auto on_end = [this, key] { erase_session(key); };
  if (key.first == Protocol::Udp) {
    entry.flow =
        std::make_unique<ScreenedFlow>(service_, relay_, holder_, listener_index, location, on_end);
  } else {
    entry.connection = std::make_unique<ConnectionTracker>(
        service_, relay_, listener_index, location, reply_wait_budget_,
        ConnectionTracker::Handlers{
            std::bind_front(&PacketScreener::read_history, this, location.flow),
            [this] { return stream_bytes_ <= get_stream_budget(); }, on_end});
  }
  return entry;
}

void PacketScreener::erase_session(Key key) {
  const auto node = sessions_.extract(key);
  stream_bytes_ -= node.mapped().accounted_bytes;
  keys_by_session_id_.erase(node.mapped().session_id);
  input_order_.erase(node.mapped().position);
}

void PacketScreener::account_memory(const Key& key) {
  if (const auto entry = sessions_.find(key);
      entry != sessions_.end() && entry->second.connection) {
    std::size_t byte_count = entry->second.connection->count_used_bytes();
    if (byte_count > 0) byte_count += kStreamOverheadBytes;
    stream_bytes_ += byte_count - std::exchange(entry->second.accounted_bytes, byte_count);
    service_.resources.memory_budget.schedule_review();
  }
  enforce_limits();
}

void PacketScreener::enforce_limits() {
  evict_idle_sessions();
  if (stream_bytes_ > get_stream_budget()) reduction_timer_.start_if_idle(kReductionInterval);
}

void PacketScreener::evict_idle_sessions() {
  const std::size_t max_count = std::min(service_.settings.max_connection_count,
                                         service_.get_memory_limit() / kBytesPerSession);
  for (std::size_t skipped_count = 0;
       sessions_.size() > max_count && skipped_count < kMaxSkippedSessionCount;) {
    const Entry& entry = sessions_.at(input_order_.front());
    if (!entry.is_idle()) {
      input_order_.splice(input_order_.end(), input_order_, entry.position);
      ++skipped_count;
    } else {
      erase_session(input_order_.front());
    }
  }
}

void PacketScreener::reduce_streams() {
  const std::size_t max_bytes = 2 * (get_stream_budget() + relay_.get_queue_limit());
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    const auto& [key, entry] = *next++;
    if (entry.accounted_bytes == 0) continue;
    if (stream_bytes_ <= max_bytes ||
        !(entry.is_idle() || entry.connection->has_discarded_input())) {
      entry.connection->release_received_input();
      continue;
    }
    if (entry.connection->has_unapproved_passed_input()) {
      ++service_.counters.shed_count;
      relay_.get_loss_warnings().record_loss(LossCause::DiscardedInput);
    }
    entry.connection->abandon_connection();
    erase_session(key);
  }
  enforce_limits();
}

bool PacketScreener::follow_capture() {
  const RingCursors end = rings_.get_cursors();
  const RingCursors begin = std::exchange(cursors_, end);
  if (begin == end || sessions_.empty()) return false;
  std::vector<CapturedRecord> records;
  const bool is_complete = rings_.copy_records(
      begin, end,
      [this](const CaptureRecord& header) {
        return (header.kind == kReplyRecord || header.kind == kDatagramReplyRecord ||
                header.kind == kOpenRecord || header.kind == kCloseRecord) &&
               sessions_.contains(get_record_key(header));
      },
      records);
  sort_records(records);
  for (const CapturedRecord& record : records) handle_record(record);
  if (!is_complete) ++capture_loss_count_;
  return !records.empty();
}

void PacketScreener::handle_record(const CapturedRecord& record) {
  const __u8 kind = record.header.kind;
  const Key key = get_record_key(record.header);
  const auto position = sessions_.find(key);
  if (position == sessions_.end()) return;
  const Entry& entry = position->second;
  // Without its input, a session's replies would only cost time.
  if (kind == kDatagramReplyRecord) {
    entry.flow->add_reply(record);
    if (!entry.flow->has_held_input() &&
        bypass_.may_bypass({.flow = key.second, .protocol = kIpProtocolUdp}, record.get_time()))
      erase_session(key);
    return;
  }
  if (kind == kReplyRecord && entry.connection->has_missed_input(record.header.sequence))
    return erase_session(key);
  if (kind == kCloseRecord) return entry.connection->query_socket();
  if (kind == kReplyRecord) {
    entry.connection->add_reply(record);
    return account_memory(key);
  }
  // A SYN reaches the listener only if no connection has its addresses.
  entry.connection->repeat_packets();
  erase_session(key);
}

void PacketScreener::poll_capture() {
  poll_interval_ = 2 * (follow_capture() ? kMinPollInterval : poll_interval_);
  if (!sessions_.empty() && poll_interval_ <= kMaxPollInterval) poll_timer_.start(poll_interval_);
}

std::vector<CapturedSession> PacketScreener::read_history(const FlowKey& flow,
                                                          const ConnectionState& socket) const {
  RingCursors begin = rings_.get_oldest_cursors(cursors_);
  if (socket.receive_next == socket.initial_sequence) {
    begin[kMainRing] = cursors_[kMainRing];
    if (cursors_[kHeadRing] - socket.head_record_number < cursors_[kHeadRing] - begin[kHeadRing])
      begin[kHeadRing] = socket.head_record_number;
  }
  std::vector<CapturedRecord> records;
  rings_.copy_records(
      begin, cursors_,
      [&](const CaptureRecord& header) {
        return header.flow.client_port == flow.client_port && header.flow == flow &&
               header.kind < kDatagramRecord;
      },
      records);
  sort_records(records);
  return assemble_sessions(records);
}

}  // namespace tocsin
