#pragma once

#include <memory>
#include <vector>

#include "overlay/environment.h"
#include "sim/flat_map.h"
#include "sim/world.h"

namespace tocsin::sim {

// Of received datagrams, by their first byte.
using DatagramCounts = std::array<std::uint32_t, 256>;

// One host's transport, key and timer, with the contract of the real transport. Signatures are
// keyed hashes: simulated adversaries sign only through this interface.
class SimulatedNetwork : public overlay::NetworkEnvironment {
 public:
  // What the host must tell its Node, in this order.
  struct Notification {
    HostIndex peer = 0;
    bool is_disconnected = false;
    bool is_connected = false;
    bool has_message = false;
    std::optional<DatagramSecurity> datagram_security;  // Present if a datagram has arrived.
    bool is_timer_due = false;
  };

  SimulatedNetwork(World& world, HostIndex self);

  [[nodiscard]] TimePoint get_time() const { return current_time_; }
  [[nodiscard]] Duration get_agent_cpu_time() const { return agent_cpu_time_; }
  [[nodiscard]] const DatagramCounts& get_datagram_counts() const { return datagram_counts_; }
  void set_time(TimePoint current_time) { current_time_ = current_time; }
  [[nodiscard]] Notification handle_event(const Event& event);

  // Peer indexes in the calls above and below are those of this roster. Cancels all dials and
  // closes the links of removed hosts.
  void set_membership(std::shared_ptr<const overlay::Membership> membership);
  [[nodiscard]] std::vector<HostIndex> list_connected_peers() const;
  // The kernel closes a killed process's sockets. After a power loss, peers are told nothing.
  void close_all_links(bool notifies_peers);
  // Leaves this host out of World::get_honest_wan_traffic().
  void mark_as_hostile() { is_honest_ = false; }
  // Sends frames one byte at a time, as drill::SocketTrickler does.
  void start_trickling() { is_trickling_ = true; }

  void connect_peer(HostIndex peer) override;
  void disconnect_peer(HostIndex peer) override { close_link(to_world_index(peer)); }
  void send_message(HostIndex peer, ByteView message) override;
  void send_datagram(HostIndex peer, ByteView payload, DatagramSecurity security) override;
  std::size_t get_queued_bytes(HostIndex /*peer*/) override { return 0; }
  bool is_delivery_stalled(HostIndex peer) override;
  Bytes sign_statement(ByteView statement) override;
  bool verify_statement(HostIndex signer, ByteView statement, ByteView signature) override;
  std::optional<Bytes> compute_peer_mac(HostIndex peer, ByteView message) override;
  void set_timer(TimePoint deadline) override;

 private:
  struct Connection {
    std::uint64_t identifier = 0;
    bool is_established = false;
    bool is_outbound = false;
    TimePoint dial_time;
    TimePoint establish_time;
    std::size_t sent_message_count = 0;
    TimePoint last_arrival_time;  // Of what this host sent, which keeps it in order.
    TimePoint trickle_end_time;
    TimePoint frame_start_time = kNever;  // Of an incomplete inbound frame.
  };

  [[nodiscard]] Notification accept_connection(const Event& event, HostIndex peer);
  [[nodiscard]] Notification receive_data(const Event& event, HostIndex peer,
                                          Connection& connection);
  [[nodiscard]] Notification receive_datagram(const Event& event);
  void trickle_message(HostIndex destination, Connection& connection, ByteView message);
  void send_segment(HostIndex destination, Connection& connection, EventType type,
                    ByteView payload = {});
  void close_link(HostIndex destination);
  // Occupies the agent's thread, and returns when the work ends.
  TimePoint charge_agent(Duration cost);
  // The same, with the tunnel's cost for `message_count` messages to or from `peer`.
  TimePoint charge_transfer(HostIndex peer, Duration cost, int message_count = 1);
  [[nodiscard]] HostIndex to_world_index(HostIndex peer) const;
  [[nodiscard]] std::optional<HostIndex> to_roster_index(HostIndex host) const;
  void count_bytes(const Path& path, std::size_t byte_count);

  World& world_;
  HostIndex self_;
  std::shared_ptr<const overlay::Membership> membership_;
  FlatMap<HostIndex, Connection> connections_;  // By world index.
  std::uint32_t dial_count_ = 0;
  bool is_honest_ = true;
  bool is_trickling_ = false;
  TimePoint current_time_;
  TimePoint agent_idle_time_;
  Duration agent_cpu_time_{};
  DatagramCounts datagram_counts_{};
  TimePoint timer_deadline_ = kNever;
  TimePoint timer_event_time_ = kNever;  // Of the earliest timer event in the queue.
};

}  // namespace tocsin::sim
