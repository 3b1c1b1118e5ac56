#pragma once

#include <deque>
#include <functional>
#include <set>

#include "guard/kernel/linux/delivery_queue.h"
#include "guard/kernel/linux/held_segments.h"

namespace tocsin {

// Keeps packets in the kernel's queue while the gate is closed or the service restarts. A released
// packet goes on to screening or to the DeliveryQueue.
class PacketHolder {
 public:
  // admit_packet tells whether input has to wait now. pass_input gets each released packet.
  PacketHolder(ServiceContext& service, RelayClient& relay, ServiceControl& control,
               std::function<Admission(const QueuedPacket&)> admit_packet,
               std::function<void(QueuedPacket)> pass_input);
  PacketHolder(const PacketHolder&) = delete;
  PacketHolder& operator=(const PacketHolder&) = delete;
  // The datagrams are queued again.
  ~PacketHolder();

  // For a new packet that must wait.
  void hold_input(QueuedPacket packet);
  // For one that a later stage gives back. It is released soon if it may pass.
  void return_input(QueuedPacket packet);
  // Passes the SYN once a crashed service listens again.
  void add_connection(QueuedPacket packet);
  // Call it before the kernel's gate opens, and release_input afterwards.
  void prepare_release();
  // Releases the input that need no longer wait.
  void release_input();
  // Releases the input that a new packet, which may pass, would overtake.
  void release_earlier_input(const QueuedPacket& packet);
  void handle_service_start();

  [[nodiscard]] DeliveryQueue& get_delivery_queue() { return delivery_queue_; }
  [[nodiscard]] bool has_segment(const FlowKey& flow) const { return segments_.contains(flow); }
  [[nodiscard]] std::size_t count_flows() const;

 private:
  void store_packet(QueuedPacket packet);
  void release_segments(const FlowKey& flow);
  void release_datagrams();
  void release_connections();
  [[nodiscard]] bool is_service_listening(const QueuedPacket& packet, TimePoint current_time) const;
  // Visits one segment of each connection, and every other packet.
  void visit_packets(const std::function<void(const QueuedPacket&)>& visitor) const;
  void activate_service(const QueuedPacket& packet);
  void repeat_activations();
  void start_expiry_timer();
  void drop_expired_input();

  ServiceContext& service_;
  RelayClient& relay_;
  ServiceControl& control_;
  std::function<Admission(const QueuedPacket&)> admit_packet_;
  std::function<bool(const QueuedPacket&)> must_hold_;
  std::function<void(QueuedPacket)> pass_input_;
  DeliveryQueue delivery_queue_;
  std::map<FlowKey, HeldSegments> segments_;
  std::deque<QueuedPacket> datagrams_;  // In the order of arrival.
  ConnectionRequests connections_;
  TimePoint service_start_time_;
  EventLoop::Timer datagram_timer_;
  EventLoop::Timer connection_timer_;
  EventLoop::Timer expiry_timer_;
  std::set<std::uint16_t> activated_ports_;  // Since activation_timer_ was started.
  EventLoop::Timer activation_timer_;
};

}  // namespace tocsin
