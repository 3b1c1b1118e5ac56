#pragma once

#include <deque>
#include <functional>
#include <set>

#include "guard/kernel/linux/relay_client.h"

namespace tocsin {

// Keeps packets in the kernel's queue while the gate is closed or the service restarts. It never
// reads their payloads: a released packet passes the kernel's match again.
class PacketHolder {
 public:
  // must_hold tells whether input has to wait now.
  PacketHolder(ServiceContext& service, RelayClient& relay, ServiceControl& control,
               std::function<bool(const PacketHeader&)> must_hold);

  void hold_input(QueuedPacket packet);
  // Passes the SYN once the crashed service listens again.
  void hold_connection(QueuedPacket packet);
  // Releases the input for which must_hold no longer holds.
  void release_input();
  void handle_service_start();

  [[nodiscard]] bool has_segment(const FlowKey& flow) const {
    return segment_flows_.contains(flow);
  }
  [[nodiscard]] std::size_t count_flows() const;

 private:
  struct Entry {
    TimePoint arrival_time;
    QueuedPacket packet;
  };

  void release_datagrams();
  void release_connections();
  [[nodiscard]] bool is_service_listening(const Entry& entry, TimePoint current_time) const;
  void drop_expired_input();

  ServiceContext& service_;
  RelayClient& relay_;
  ServiceControl& control_;
  std::function<bool(const PacketHeader&)> must_hold_;
  // Each is in the order of arrival.
  std::deque<Entry> segments_;
  std::deque<Entry> datagrams_;
  std::deque<Entry> connections_;
  std::multiset<FlowKey> segment_flows_;  // One for each of segments_.
  TimePoint service_start_time_;
  TimePoint burst_time_;  // Of the latest release of datagrams.
  EventLoop::Timer datagram_timer_;
  EventLoop::Timer connection_timer_;
  EventLoop::Timer expiry_timer_;
};

}  // namespace tocsin
