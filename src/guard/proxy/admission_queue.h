#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>

#include "guard/service_context.h"

namespace tocsin {

// Delays new connections from attackers' subnets while a flood congests the host, before they cost
// a TLS handshake, a worker or a login. FloodControl sets how many may be open.
class AdmissionQueue {
 public:
  // Starts a connection, and calls end_connection with `admission_id` when that has ended.
  using Handler =
      std::function<void(FileDescriptor client, const SocketAddress&, std::uint64_t admission_id)>;

  // After this wait a hostile client's connection is shed. Any other yields to newer ones, whose
  // clients are more likely to be still waiting, and is shed after hold_timeout.
  static constexpr Duration kMaxWait = std::chrono::seconds(3);

  AdmissionQueue(ServiceContext& service, Handler start_connection);

  void add_client(FileDescriptor client, const SocketAddress& peer);
  void end_connection(std::uint64_t admission_id);

 private:
  struct WaitingClient {
    FileDescriptor socket;
    SocketAddress peer;
    TimePoint accept_time;
  };

  // In the order of admission.
  enum QueueIndex : std::uint8_t { Neighbours, Attackers, Overdue, Hostile, QueueCount };
  using Queue = std::deque<WaitingClient>;

  void admit_clients();
  void admit_client(Queue& queue);
  void shed_client(Queue& queue, ShedCause cause);
  // Keeps the queues within a quarter of the session limit.
  void enforce_size_limit();
  void expire_clients(TimePoint current_time);

  ServiceContext& service_;
  Handler start_connection_;
  EventLoop::Timer timer_;
  std::array<Queue, QueueCount> queues_;
  std::map<std::uint64_t, TimePoint> admission_times_;  // Of the connections in the window.
  std::uint64_t last_admission_id_ = 0;
  asio::ip::address last_client_;  // A sample of those in queues_.
  // These pass a full window, so idle connections cannot keep it closed.
  TokenBucket<16, 50> minimum_budget_;
};

}  // namespace tocsin
