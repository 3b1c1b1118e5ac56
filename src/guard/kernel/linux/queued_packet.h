#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "common/time.h"
#include "guard/guard_settings.h"
#include "guard/kernel/linux/client_clock.h"
#include "network_hooks/linux/flow_key.h"

namespace tocsin {

class RelayClient;

// Where the packets of one client socket arrive.
struct FlowLocation {
  std::uint64_t namespace_cookie = 0;
  std::uint32_t interface_index = 0;
  FlowKey flow{};
};

// What the guard knows of a queued packet.
struct PacketCopy {
  std::uint64_t namespace_cookie = 0;
  std::uint64_t queue_id = 0;
  std::uint32_t packet_id = 0;
  std::uint32_t interface_index = 0;
  PacketHeader header{};
  TimePoint arrival_time;
  Bytes bytes;                // The whole IP packet, or nothing.
  bool is_discarded = false;  // The kernel no longer has it.
  bool was_held = false;      // It has waited for the gate or a restart.
  bool is_modified = false;   // The kernel's packet differs from `bytes`.
  // The value of screening_generation when it was allowed to pass.
  std::optional<std::uint64_t> approval_generation{};
  // From the earlier copies of a SYN.
  ClientClock clock{};
  Duration retransmission_duration{};
};

enum class PacketVerdict : std::uint8_t { Drop, Accept, AcceptCopy, Repeat };

// A packet that waits for exactly one verdict. Destruction drops it.
class QueuedPacket {
 public:
  // It exceeds TCP's longest retransmission timeout, so a live client always has a newer copy.
  static constexpr Duration kSegmentTimeout = std::chrono::seconds(150);

  QueuedPacket(RelayClient& relay, PacketCopy copy) : state_(new State{relay, std::move(copy)}) {}

  // A segment that has waited gets a current header.
  void accept();
  // The kernel decides again whether the packet must wait, and then queues it anew.
  void repeat() { send_verdict(PacketVerdict::Repeat); }
  // Accepts a TCP segment without its FIN and without the payload from payload_bytes on.
  // Requires get_payload().
  void accept_prefix(std::size_t payload_bytes);
  // Drops it, and counts a datagram as lost.
  void expire();

  void mark_held() { state_->copy.was_held = true; }
  // Keeps an earlier approval.
  void approve(std::uint64_t generation) {
    if (!has_approval()) state_->copy.approval_generation = generation;
  }
  void revoke_approval() { state_->copy.approval_generation.reset(); }

  // Appends the payload and the FIN of the next segment of the stream, which then gets no verdict
  // of its own unless this one is repeated. Returns false and changes nothing if they do not fit.
  // A client retransmits only its first segment, and from an acknowledgement of the others alone it
  // would take their wait for its round-trip time.
  [[nodiscard]] bool append_segment(QueuedPacket& next);
  // These two require get_payload(), and the second is_replaceable().
  [[nodiscard]] std::optional<std::uint32_t> get_urgent_sequence() const;
  void clear_urgent_pointer();
  // These six are for TCP. The last three are for a SYN.
  [[nodiscard]] bool is_replaceable() const;
  void sample_clock(ClientClock& clock) const;
  void set_timestamp(std::uint32_t timestamp);
  void replace_with(QueuedPacket retransmission);
  void advance_timestamp(TimePoint current_time);
  // Whether the client should have retransmitted it by now, and so has probably given up.
  [[nodiscard]] bool is_abandoned(TimePoint current_time) const;

  [[nodiscard]] bool was_held() const { return state_->copy.was_held; }
  [[nodiscard]] bool has_approval() const { return state_->copy.approval_generation.has_value(); }
  [[nodiscard]] bool is_approved_in(std::uint64_t generation) const {
    return state_->copy.approval_generation == generation;
  }
  [[nodiscard]] bool is_expired(const GuardServiceSettings& settings, TimePoint current_time) const;
  [[nodiscard]] bool is_reset() const { return (get_header().tcp_flags & kTcpReset) != 0; }
  [[nodiscard]] bool is_urgent() const { return (get_header().tcp_flags & kTcpUrgent) != 0; }
  [[nodiscard]] bool is_connection_request() const {
    return (get_header().tcp_flags & (kTcpSyn | kTcpAck | kTcpReset)) == kTcpSyn;
  }
  [[nodiscard]] const PacketHeader& get_header() const { return state_->copy.header; }
  // Absent if its end is unknown.
  [[nodiscard]] std::optional<ByteView> get_payload() const;
  [[nodiscard]] TimePoint get_arrival_time() const { return state_->copy.arrival_time; }
  [[nodiscard]] Protocol get_protocol() const {
    return get_header().protocol == kIpProtocolUdp ? Protocol::Udp : Protocol::Tcp;
  }
  [[nodiscard]] FlowLocation get_location() const {
    return {state_->copy.namespace_cookie, state_->copy.interface_index, get_header().flow};
  }

 private:
  struct State {
    ~State();

    RelayClient& relay;
    PacketCopy copy;
    PacketVerdict verdict = PacketVerdict::Drop;
    std::vector<QueuedPacket> appended_segments{};
  };

  void send_verdict(PacketVerdict verdict) {
    state_->verdict = verdict;
    state_.reset();
  }

  std::unique_ptr<State> state_;
};

// `packets` is in the order of arrival.
void insert_by_arrival(std::deque<QueuedPacket>& packets, QueuedPacket packet);

}  // namespace tocsin
