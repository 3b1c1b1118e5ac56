#include "guard/kernel/linux/packet_screener.h"

namespace tocsin {
namespace {

// No event announces a record. Each packet reads the new ones, and so does a timer, whose interval
// doubles while there are none.
constexpr Duration kMinPollInterval = std::chrono::milliseconds(2);
constexpr Duration kMaxPollInterval = std::chrono::seconds(2);

}  // namespace

PacketScreener::PacketScreener(ServiceContext& service, RelayClient& relay, CaptureRings rings)
    : service_(service),
      relay_(relay),
      rings_(std::move(rings)),
      cursors_(rings_.get_cursors()),
      poll_timer_(service.resources.loop, [this] { poll_capture(); }) {}

PacketScreener::~PacketScreener() {
  for (auto& [key, entry] : sessions_)
    entry.connection ? entry.connection->repeat_packets() : entry.flow->repeat_packets();
}

void PacketScreener::add_packet(QueuedPacket packet, ByteView payload, std::size_t listener_index) {
  follow_capture();
  const Key key(packet.get_protocol(), packet.get_header().flow);
  Entry& entry = find_or_create_session(packet, listener_index);
  input_order_.splice(input_order_.end(), input_order_, entry.position);
  entry.connection ? entry.connection->add_packet(std::move(packet), payload)
                   : entry.flow->add_packet(std::move(packet), payload);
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
  account_memory(key);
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
    entry.flow = std::make_unique<ScreenedFlow>(service_, relay_, listener_index, location, on_end);
  } else {
    entry.connection = std::make_unique<ConnectionTracker>(
        service_, relay_, listener_index, location,
        ConnectionTracker::Handlers{
            std::bind_front(&PacketScreener::read_history, this, location.flow), on_end});
  }
  return entry;
}

void PacketScreener::erase_session(Key key) {
  const auto node = sessions_.extract(key);
  stream_bytes_ -= node.mapped().accounted_bytes;
  input_order_.erase(node.mapped().position);
}

void PacketScreener::account_memory(const Key& key) {
  if (const auto entry = sessions_.find(key);
      entry != sessions_.end() && entry->second.connection) {
    const std::size_t byte_count = entry->second.connection->count_used_bytes();
    stream_bytes_ += byte_count - std::exchange(entry->second.accounted_bytes, byte_count);
  }
  while (sessions_.size() > service_.settings.max_connection_count ||
         stream_bytes_ > kMaxStreamBytes) {
    if (const auto& connection = sessions_.at(input_order_.front()).connection)
      connection->abandon_connection();
    erase_session(input_order_.front());
  }
}

void PacketScreener::follow_capture() {
  const RingCursors end = rings_.get_cursors();
  if (end == cursors_) return;
  std::vector<CapturedRecord> records;
  const bool is_complete = rings_.copy_records(
      std::exchange(cursors_, end), end,
      [](const CaptureRecord& header) {
        return header.kind == kReplyRecord || header.kind == kDatagramReplyRecord ||
               header.kind == kOpenRecord || header.kind == kCloseRecord;
      },
      records);
  sort_records(records);
  for (const CapturedRecord& record : records) handle_record(record);
  if (is_complete) return;
  for (auto& [key, entry] : sessions_) {
    if (entry.connection) entry.connection->query_socket();
  }
}

void PacketScreener::handle_record(const CapturedRecord& record) {
  const __u8 kind = record.header.kind;
  const Key key(kind == kDatagramReplyRecord ? Protocol::Udp : Protocol::Tcp, record.header.flow);
  const auto position = sessions_.find(key);
  if (position == sessions_.end()) return;
  const Entry& entry = position->second;
  if (kind == kDatagramReplyRecord) return entry.flow->add_reply(record);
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
  const RingCursors previous_cursors = cursors_;
  follow_capture();
  poll_interval_ = 2 * (cursors_ == previous_cursors ? poll_interval_ : kMinPollInterval);
  if (!sessions_.empty() && poll_interval_ <= kMaxPollInterval) poll_timer_.start(poll_interval_);
}

std::vector<CapturedSession> PacketScreener::read_history(const FlowKey& flow,
                                                          const ConnectionState& socket) const {
  RingCursors begin = rings_.get_oldest_cursors(cursors_);
  if (socket.receive_next == socket.initial_sequence) begin[kMainRing] = cursors_[kMainRing];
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
