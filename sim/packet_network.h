#pragma once

#include <array>
#include <list>
#include <unordered_map>
#include <vector>

#include "overlay/topology/membership.h"
#include "sim/network_model.h"
#include "sim/packet_policer.h"

namespace tocsin::sim {

// Packets between sites, without scan traffic. Each sent packet is in one of the first four counts.
struct PacketCounters {
  std::uint64_t data_count = 0;
  std::uint64_t handshake_count = 0;
  std::uint64_t acknowledgement_count = 0;
  std::uint64_t retransmission_count = 0;
  std::uint64_t dropped_count = 0;
};

// TCP between sites with one event per packet, for links whose loss depends on their load. It
// models handshake flights, delayed and piggybacked acknowledgements, fast retransmit, and timeouts
// with go-back-N recovery. Both ends of a connection share state, so it needs one event queue.
class PacketNetwork {
 public:
  // The references must outlive the network.
  PacketNetwork(const NetworkModel& model, const overlay::Membership& membership, EventQueue& queue,
                std::uint64_t seed);

  // Replaces the limit on the link into every site. There is none at first.
  void limit_links(const PacketLimit& limit, TimePoint current_time);
  [[nodiscard]] const PacketCounters& get_counters() const { return counters_; }

  // Sends `event` from event.peer at event.time, and queues it when it arrives at event.host. A
  // Connect event arrives with the last handshake flight, unless kHandshakeTimeout passes first.
  void send_event(Event event);
  // Handles an event of type Packet.
  void handle_event(const Event& event);
  [[nodiscard]] bool is_delivery_stalled(std::uint64_t identifier, HostIndex sender) const;

 private:
  struct Message {
    std::uint64_t end_offset;
    Event event;
  };
  // One direction of a connection. Offsets count bytes.
  struct Stream {
    std::list<Message> undelivered_messages;
    std::uint64_t written_offset = 0;
    std::uint64_t send_offset = 0;
    std::uint64_t max_sent_offset = 0;
    std::uint64_t received_offset = 0;
    std::uint64_t acknowledged_offset = 0;
    std::uint64_t recovery_offset = 0;  // No fast retransmit until this is acknowledged.
    int timeout_count = 0;              // Since the last progress.
    TimePoint retransmission_time = kNever;
    TimePoint acknowledgement_time = kNever;
  };
  struct Connection {
    std::array<HostIndex, 2> hosts;  // The dialler is side 0.
    TimePoint handshake_deadline;
    std::size_t flight_index = 0;
    bool is_closed = false;
    std::array<Stream, 2> streams;  // By sending side.
  };
  // The sending side of a connection at the current time.
  struct Sender {
    std::uint64_t identifier;
    Connection& connection;
    std::size_t side;
    TimePoint time;

    [[nodiscard]] Stream& get_stream() const { return connection.streams[side]; }
    [[nodiscard]] Sender get_reverse() const { return {identifier, connection, 1 - side, time}; }
  };
  enum class StepType : std::uint8_t { Flush, Arrival, Timeout, DelayedAcknowledgement };
  // The payload of a Packet event. The members after `side` describe an arriving packet.
  struct Step {
    StepType type;
    std::size_t side = 0;
    std::uint64_t start_offset = 0;
    std::uint64_t end_offset = 0;
    std::uint64_t acknowledged_offset = 0;
    bool reports_gap = false;
  };

  void schedule_step(const Sender& sender, TimePoint time, Step step);
  void write_message(const Sender& sender, std::size_t byte_count, Event event);
  void flush_stream(const Sender& sender);
  void send_packet(const Sender& sender, Step packet);
  void send_acknowledgement(const Sender& sender, bool reports_gap = false);
  [[nodiscard]] bool admit_packet(const Sender& sender);
  void receive_acknowledgement(const Sender& receiver, const Step& packet);
  void receive_data(const Sender& sender, const Step& packet);
  void deliver_message(const Sender& sender, Event event);
  void handle_timeout(const Sender& sender);
  void restart_timer(const Sender& sender);

  const NetworkModel& model_;
  const overlay::Membership& membership_;
  EventQueue& queue_;
  overlay::RandomGenerator random_;
  std::unordered_map<std::uint16_t, PacketPolicer> policers_;  // By site.
  std::unordered_map<std::uint64_t, Connection> connections_;
  PacketCounters counters_;
};

}  // namespace tocsin::sim
