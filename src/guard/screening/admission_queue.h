#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>

#include "guard/service_context.h"

namespace tocsin {

// Delays the new connections for which ScreeningPipeline::must_limit_connections holds, before they
// cost a TLS handshake or one of the service's workers. They wait for at most hold_timeout.
class AdmissionQueue {
 public:
  // Destroying one that has not started refuses it.
  class Connection {
   public:
    virtual ~Connection() = default;
    // Calling end_connection with admission_id, once it has ended, admits the next one sooner.
    virtual void start_connection(std::uint64_t admission_id) = 0;
  };

  explicit AdmissionQueue(ServiceContext& service);

  // Requires must_limit_connections. The connection may start within this call.
  void add_connection(const asio::ip::address& client, std::unique_ptr<Connection> connection);
  void end_connection(std::uint64_t admission_id);

 private:
  struct WaitingClient {
    std::unique_ptr<Connection> connection;
    asio::ip::address address;
    TimePoint accept_time;
  };
  using Queue = std::deque<WaitingClient>;

  void admit_clients();
  void shed_client(Queue& queue, ShedCause cause);

  ServiceContext& service_;
  EventLoop::Timer timer_;
  // Suspect addresses go before attackers. Together they hold a quarter of the session limit.
  std::array<Queue, 2> queues_;
  std::map<std::uint64_t, TimePoint> admission_times_;  // Of the young open connections.
  std::uint64_t last_admission_id_ = 0;
  // These pass a full window, so that input without a verdict cannot keep it closed.
  TokenBucket<1, 500> minimum_budget_;
};

}  // namespace tocsin
