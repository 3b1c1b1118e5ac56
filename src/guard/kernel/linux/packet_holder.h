#pragma once

#include <deque>
#include <functional>
#include <set>

#include "guard/kernel/linux/relay_client.h"

namespace tocsin {

// Keeps packets in the kernel's queue while the gate is closed or the service restarts. It never
// reads their payloads: a released segment passes the kernel's match again.
class PacketHolder {
 public:
  // must_hold tells whether input has to wait now. pass_datagram gets each released one.
  PacketHolder(ServiceContext& service, RelayClient& relay, ServiceControl& control,
               std::function<bool(const PacketHeader&)> must_hold,
               std::function<void(QueuedPacket)> pass_datagram);
  PacketHolder(const PacketHolder&) = delete;
  PacketHolder& operator=(const PacketHolder&) = delete;
  // The datagrams are queued again.
  ~PacketHolder();

  void hold_input(QueuedPacket packet);
  // Releases it once it may pass, in the order of arrival and at the pace of the service's socket.
  void release_datagram(QueuedPacket packet);
  // Passes the SYN once the crashed service listens again.
  void hold_connection(QueuedPacket packet);
  // Call it before the kernel's gate opens. New datagrams are then queued behind the held ones, as
  // far as there is room for them.
  void prepare_release();
  // Releases the input for which must_hold no longer holds.
  void release_input();
  void handle_service_start();

  [[nodiscard]] bool has_segment(const FlowKey& flow) const {
    return segment_flows_.contains(flow);
  }
  // Whether a new datagram would overtake some that may pass.
  [[nodiscard]] bool has_datagram_backlog() const { return has_datagram_backlog_; }
  [[nodiscard]] std::size_t count_flows() const;

 private:
  void release_datagrams();
  // Returns false if some must wait for the service's socket.
  [[nodiscard]] bool release_burst(TimePoint current_time);
  void release_connections();
  [[nodiscard]] bool is_service_listening(const QueuedPacket& packet, TimePoint current_time) const;
  void activate_service(const QueuedPacket& packet);
  void repeat_activations();
  void start_expiry_timer();
  void drop_expired_input();

  ServiceContext& service_;
  RelayClient& relay_;
  ServiceControl& control_;
  std::function<bool(const PacketHeader&)> must_hold_;
  std::function<void(QueuedPacket)> pass_datagram_;
  // Each is in the order of arrival.
  std::deque<QueuedPacket> segments_;
  std::deque<QueuedPacket> datagrams_;
  std::deque<QueuedPacket> connections_;
  std::multiset<FlowKey> segment_flows_;  // One for each of segments_.
  bool has_datagram_backlog_ = false;
  TimePoint service_start_time_;
  TimePoint burst_time_;            // Of the latest release of datagrams.
  std::uint32_t burst_number_ = 0;  // Of its last request.
  EventLoop::Timer datagram_timer_;
  EventLoop::Timer connection_timer_;
  EventLoop::Timer expiry_timer_;
  std::set<std::uint16_t> activated_ports_;  // Since activation_timer_ was started.
  EventLoop::Timer activation_timer_;
};

}  // namespace tocsin
