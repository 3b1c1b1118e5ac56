#pragma once

#include <functional>
#include <list>
#include <map>

#include "guard/proxy/client_session.h"
#include "guard/proxy/release_queue.h"
#include "guard/proxy/udp_side_port.h"
#include "platform/datagram_batch.h"
#include "platform/receive_queue_table.h"
#include "platform/socket_queues.h"

namespace tocsin {

// What the flows of one UDP listener share.
struct UdpFlowGroup {
  std::size_t held_bytes = 0;
  std::function<void(const DatagramAddresses&)> destroy_flow;
  std::function<void(const Datagram&)> send_reply;
  ReleaseQueue release_queue;  // The flows that wait for the service to read.
};

// The datagrams of one client address and port. Each flow has its own socket to the service, so
// the service can tell clients apart and its replies identify their client.
// Held datagrams are released in batches, round-robin among flows, while the service's receive
// buffer is under half full. The other half is for flows that hold nothing, which are not paced.
class UdpFlow final : public ClientSession {
 public:
  // Datagrams that would wait beyond these limits are dropped.
  static constexpr std::size_t kMaxHeldDatagramCount = 16384;
  static constexpr std::size_t kMaxHeldBytes = std::size_t{2} << 20;
  static constexpr std::size_t kMaxGroupHeldBytes = std::size_t{32} << 20;

  UdpFlow(ServiceContext& service, std::size_t listener_index, UdpFlowGroup& group,
          const DatagramAddresses& addresses);
  ~UdpFlow() override;

  void add_datagram(ByteView datagram);
  void set_listener_index(std::size_t listener_index) override;

 private:
  // The held datagrams that one call into the inspector releases.
  struct ReleaseBatch {
    std::optional<ReceiveBufferUsage> service_buffer;  // Before the first datagram.
    std::size_t reserved_bytes = 0;
    bool is_full = false;
  };

  void resume_transfer() override;
  void abort_session() override;
  void send_to_backend(ByteView input) override;
  std::optional<Duration> drop_expired_input() override;
  bool reserve_capacity(std::size_t datagram_bytes) override;

  [[nodiscard]] ReceiveQueueTable::Entry* find_queue_entry() const;
  [[nodiscard]] Result<> open_backend();
  void update_backend_address();
  void record_activity();
  void follow_service_restart();
  void forget_released_datagrams();
  void update_wait();
  void send_to_service(ByteView input, const SocketAddress& destination);
  [[nodiscard]] bool is_listener_socket(const SocketAddress& source) const;
  void relay_replies();
  void relay_side_reply(ByteView reply, const SocketAddress& source);
  void check_idle_timeout();

  UdpFlowGroup& group_;
  DatagramAddresses addresses_;
  EventLoop::Watch backend_;
  std::optional<SocketAddress> backend_address_;  // As of route_generation_.
  std::uint64_t route_generation_ = 0;
  SocketAddress default_address_;                    // Of the back end, when backend_ was opened.
  std::map<SocketAddress, UdpSidePort> side_ports_;  // By the address of the service's socket.
  EventLoop::Timer idle_timer_;
  std::optional<ReleaseBatch> batch_;  // Present only within resume_transfer.
  ReleaseQueueEntry release_entry_;
  SessionCapacity::FlowHandle capacity_handle_;
  TimePoint last_activity_time_;
  std::list<TimePoint> arrival_times_;  // Of the held datagrams.
  std::size_t accounted_held_bytes_ = 0;
  std::uint32_t overflow_count_ = 0;  // Of backend_, as already counted.
};

}  // namespace tocsin
