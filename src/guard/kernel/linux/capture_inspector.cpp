#include "guard/kernel/linux/capture_inspector.h"

#include "guard/kernel/linux/packet_session.h"
#include "guard/kernel/linux/screened_stream.h"

namespace tocsin {
namespace {

constexpr Duration kBusyPollInterval = std::chrono::milliseconds(5);
constexpr Duration kIdlePollInterval = std::chrono::milliseconds(100);
constexpr Duration kConnectionTimeout = std::chrono::minutes(10);
// A connection ends once that much input has followed a hole.
constexpr std::size_t kMaxReorderedBytes = std::size_t{64} << 10;
constexpr std::size_t kMaxSessionCount = 4096;

}  // namespace

class CaptureInspector::Session final : public PacketSession {
 public:
  Session(ServiceContext& service, RelayClient& relay, std::size_t listener_index,
          const CaptureRecord& first, std::function<void()> on_end)
      : PacketSession(service, relay, listener_index, {.flow = first.flow}),
        initial_sequence_(first.initial_sequence),
        next_sequence_(first.sequence),
        stream_(first.sequence),
        idle_timer_(service.resources.loop, std::move(on_end)) {
    idle_timer_.start(service.settings.udp_flow_timeout);
    if (first.kind != kInputRecord || first.sequence == first.initial_sequence) return;
    if (tls_) tls_->abandon_decryption();
    inspector_.record_gap();
    ++service.counters.capture_gap_count;
  }

  // Returns false if the session cannot follow the connection.
  bool add_segment(const CapturedRecord& record) {
    if (stream_.add_segment(record.header.sequence, record.data, false).action ==
        ScreenedStream::Action::Conflict)
      return false;
    stream_.take_input([this](ByteView input) {
      tls_ ? tls_->add_ciphertext(input) : inspector_.hold_input(input);
      stream_.approve_input(input.size());
      next_sequence_ += static_cast<std::uint32_t>(input.size());
    });
    stream_.acknowledge(next_sequence_);
    if (tls_) tls_->advance(true);
    classify_input(kConnectionTimeout);
    return stream_.count_used_bytes() + (tls_ ? tls_->count_used_bytes() : 0) <= kMaxReorderedBytes;
  }

  void add_datagram_part(const CapturedRecord& record) {
    if (!join_datagram(record, datagram_) || !service_.has_backend()) return;
    inspector_.hold_input(std::exchange(datagram_, {}));
    classify_input(service_.settings.udp_flow_timeout);
  }

  [[nodiscard]] bool is_other_connection(const CaptureRecord& header) const {
    return header.kind == kInputRecord && header.initial_sequence != initial_sequence_;
  }

 private:
  void classify_input(Duration idle_timeout) {
    inspector_.release_frames(get_current_time());
    inspector_.flush_partial_frame();
    inspector_.release_frames(get_current_time());
    idle_timer_.start(idle_timeout);
  }

  // In observe mode no input waits, and the service has it already.
  void resume_transfer() override {}
  void abort_session() override {}
  void send_to_backend(ByteView input) override {
    if (tls_) tls_->approve_plaintext(input.size());
  }

  std::uint32_t initial_sequence_;
  std::uint32_t next_sequence_;
  ScreenedStream stream_;
  Bytes datagram_;
  EventLoop::Timer idle_timer_;
};

CaptureInspector::CaptureInspector(ServiceContext& service, RelayClient& relay,
                                   const PortTable& ports, CaptureRings rings)
    : service_(service),
      relay_(relay),
      ports_(ports),
      rings_(std::move(rings)),
      cursors_(rings_.get_cursors()),
      poll_timer_(service.resources.loop, [this] { follow_capture(); }) {
  poll_timer_.start(kBusyPollInterval);
}

CaptureInspector::~CaptureInspector() = default;

void CaptureInspector::follow_capture() {
  // A directive's observe mode can end between two commands.
  if (service_.settings.mode != GuardMode::Observe) return sessions_.clear();
  const RingCursors end = rings_.get_cursors();
  std::vector<CapturedRecord> records;
  if (!rings_.copy_records(
          std::exchange(cursors_, end), end,
          [](const CaptureRecord& header) {
            return header.kind != kSavedHeadRecord && (header.flags & kRepeatedRecord) == 0;
          },
          records))
    sessions_.clear();
  sort_records(records);
  for (const CapturedRecord& record : records) handle_record(record);
  poll_timer_.start(records.empty() ? kIdlePollInterval : kBusyPollInterval);
}

void CaptureInspector::handle_record(const CapturedRecord& record) {
  const CaptureRecord& header = record.header;
  const Protocol protocol = header.kind >= kDatagramRecord ? Protocol::Udp : Protocol::Tcp;
  const std::pair key(protocol, header.flow);
  auto entry = sessions_.find(key);
  if (header.kind == kReplyRecord || header.kind == kDatagramReplyRecord) {
    if (entry != sessions_.end()) entry->second->add_reply(record);
    return;
  }
  const bool is_input = header.kind == kInputRecord || header.kind == kDatagramRecord;
  if (entry != sessions_.end() && (!is_input || entry->second->is_other_connection(header)))
    sessions_.erase(std::exchange(entry, sessions_.end()));
  const auto listener_index = ports_.find_listener(protocol, header.flow.service_port);
  if (!is_input || !listener_index || !ports_.has_plain_text(*listener_index)) return;
  if (entry == sessions_.end()) {
    if (sessions_.size() == kMaxSessionCount) sessions_.erase(sessions_.begin());
    auto session = std::make_unique<Session>(service_, relay_, *listener_index, header,
                                             [this, key] { sessions_.erase(std::pair(key)); });
    entry = sessions_.emplace(key, std::move(session)).first;
  }
  if (protocol == Protocol::Udp) return entry->second->add_datagram_part(record);
  if (!entry->second->add_segment(record)) sessions_.erase(entry);
}

}  // namespace tocsin
