#pragma once

#include <deque>
#include <functional>
#include <map>

#include "guard/kernel/linux/accept_limiter.h"
#include "guard/kernel/linux/connection_requests.h"
#include "guard/kernel/linux/relay_client.h"
#include "network_hooks/linux/receiver_window.h"

namespace tocsin {

// The last stage of each datagram and SYN that the guard lets pass. TCP has flow control only
// within a connection, so a burst of these would overflow their socket. Each receiving socket has a
// queue, which follows its free buffer or backlog.
class DeliveryQueue {
 public:
  struct Handlers {
    std::function<bool(const QueuedPacket&)> must_hold;
    // Gets a packet that must wait again, or whose approval is outdated. It must not call back.
    std::function<void(QueuedPacket)> on_revocation;
  };

  DeliveryQueue(ServiceContext& service, RelayClient& relay, ServiceControl& control,
                Handlers handlers);
  DeliveryQueue(const DeliveryQueue&) = delete;
  DeliveryQueue& operator=(const DeliveryQueue&) = delete;
  // The datagrams are queued again.
  ~DeliveryQueue();

  void add_packet(QueuedPacket packet);
  // Call it before the kernel's gate opens. The kernel then queues the protocol's new datagrams or
  // SYNs, so that they follow the held ones, for as long as the release makes progress.
  void start_ordering(Protocol protocol);

  void visit_packets(const std::function<void(const QueuedPacket&)>& visitor) const;

 private:
  // The namespace's cookie, the protocol, the port and the socket's cookie, which is 0 without one.
  using Key = std::tuple<std::uint64_t, Protocol, std::uint16_t, std::uint64_t>;

  struct Receiver {
    std::deque<QueuedPacket> datagrams;  // In the order of arrival.
    ConnectionRequests requests;
    // They come last, because each may keep a slot until its handshake times out.
    ConnectionRequests abandoned_requests;
    ConnectionWindow connection_window;
    // While a release lasts. If new input has made the queue that long, it exceeds what the socket
    // takes, and the release would never end.
    std::optional<std::size_t> max_ordered_count;
    TimePoint progress_time;                // When it was last empty, or delivered a packet.
    FlowLocation last_location;             // Of its latest packet.
    std::optional<TimePoint> absence_time;  // Since when the first packet has no socket.

    [[nodiscard]] const QueuedPacket* find_first_packet() const;
    [[nodiscard]] QueuedPacket take_first_packet();
    // Returns whether new input must still follow the queue.
    [[nodiscard]] bool continue_release();
  };

  [[nodiscard]] std::optional<SocketStatus> find_receiver(Protocol protocol,
                                                          const FlowLocation& location) const;
  // Whether its socket is still filled by a release, so that ordinary input could overflow it.
  [[nodiscard]] bool is_settling(Protocol protocol, const Receiver& receiver,
                                 TimePoint current_time) const;
  void insert_packet(QueuedPacket packet, const std::optional<SocketStatus>& socket);
  void deliver_packets();
  void deliver_burst(const Key& key, Receiver& receiver, TimePoint current_time);
  void deliver_datagrams(Receiver& receiver, DatagramWindow window, TimePoint current_time);
  void deliver_connections(Receiver& receiver, const SocketStatus& listener,
                           TimePoint current_time);
  // Removes the first packets while they are expired or revoked. Returns the next one, or null.
  [[nodiscard]] const QueuedPacket* find_valid_packet(Receiver& receiver, TimePoint current_time);
  // Returns whether the kernel may still queue input for its order.
  [[nodiscard]] bool end_ordering(std::int64_t ordered_datagram_count);

  ServiceContext& service_;
  RelayClient& relay_;
  ServiceControl& control_;
  Handlers handlers_;
  std::map<Key, Receiver> receivers_;
  AcceptLimiter accept_limiter_{control_.accept_limits};
  TimePoint burst_time_;            // When a release last accepted a datagram.
  std::uint32_t burst_number_ = 0;  // Of that request.
  EventLoop::Timer timer_;
};

}  // namespace tocsin
