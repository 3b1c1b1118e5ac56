#pragma once

#include <memory>
#include <optional>

#include "common/time.h"
#include "guard/guard_settings.h"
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
};

enum class PacketVerdict : std::uint8_t { Drop, Accept, AcceptCopy, Repeat };

// A packet that waits for exactly one verdict. Destruction drops it.
class QueuedPacket {
 public:
  QueuedPacket(RelayClient& relay, PacketCopy copy) : state_(new State{relay, std::move(copy)}) {}

  void accept() { send_verdict(PacketVerdict::Accept); }
  // The kernel decides again whether the packet must wait, and then queues it anew.
  void repeat() { send_verdict(PacketVerdict::Repeat); }
  // Accepts a TCP segment without its FIN and without the payload from payload_bytes on.
  // Requires get_payload().
  void accept_prefix(std::size_t payload_bytes);

  [[nodiscard]] const PacketHeader& get_header() const { return state_->copy.header; }
  // Absent if its end is unknown, or after discard_bytes.
  [[nodiscard]] std::optional<ByteView> get_payload() const;
  void discard_bytes() { Bytes().swap(state_->copy.bytes); }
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
  };

  void send_verdict(PacketVerdict verdict) {
    state_->verdict = verdict;
    state_.reset();
  }

  std::unique_ptr<State> state_;
};

}  // namespace tocsin
