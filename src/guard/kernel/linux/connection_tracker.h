#pragma once

#include <vector>

#include "common/token_bucket.h"
#include "guard/kernel/linux/reply_drain.h"
#include "guard/kernel/linux/screened_connection.h"

namespace tocsin {

// Follows the TCP socket of one pair of addresses, and keeps a ScreenedConnection in step with it.
// A client can forge any packet, so only the socket's own state, which the loader reads, starts or
// ends a session.
class ConnectionTracker {
 public:
  // For the waits that only PendingReplies asks for, which a request of several lines misleads.
  // One that ends with its replies costs nothing.
  using ReplyWaitBudget = TokenBucket<2, 15000>;

  struct Handlers {
    // Returns the connection's sessions in the capture.
    std::function<std::vector<CapturedSession>(const ConnectionState&)> read_history;
    // If false, a segment beyond a hole is dropped, and the client sends it again.
    std::function<bool()> has_spare_memory;
    std::function<void()> on_end;  // Destroys the object.
  };

  ConnectionTracker(ServiceContext& service, RelayClient& relay, std::size_t listener_index,
                    const FlowLocation& location, ReplyWaitBudget& reply_wait_budget,
                    Handlers handlers);

  void add_packet(QueuedPacket packet);
  // It passes after the packets that have arrived before it.
  void add_reset(QueuedPacket packet);
  void add_reply(const CapturedRecord& record);
  // May call on_end.
  void handle_socket_state(std::uint64_t request_id, const ConnectionState& socket);
  // The connection may have ended, or been replaced.
  void query_socket();
  // Queries the socket, if that can show that the stream need no longer keep some input.
  void release_received_input();

  // Call one of these before destruction. After abandon_connection, no input is readable that
  // screening has not approved.
  void repeat_packets();
  void abandon_connection();

  [[nodiscard]] std::size_t count_used_bytes() const;
  // Also true while a reset is pending.
  [[nodiscard]] bool has_held_input() const;
  // Whether the socket has input beyond a hole, which no other object could screen.
  [[nodiscard]] bool has_unapproved_passed_input() const {
    return connection_ && connection_->get_stream().has_unapproved_passed_input();
  }
  // Whether the socket lacked approved input at the last query, and none has been approved since.
  [[nodiscard]] bool has_discarded_input() const {
    return phase_ == Phase::Following && connection_ && queried_end_ &&
           connection_->get_stream().find_unacknowledged_end() == queried_end_;
  }
  // Whether the socket, which expects receive_next, has input that bypassed the guard, and none is
  // held.
  [[nodiscard]] bool has_missed_input(std::uint32_t receive_next) const {
    return connection_ && !has_held_input() &&
           connection_->get_stream().is_beyond_hole(receive_next - 1);  // A FIN counts as a byte.
  }
  // 0 while it has no session.
  [[nodiscard]] std::uint64_t get_session_id() const {
    return connection_ ? connection_->get_session_id() : 0;
  }

 private:
  enum class Phase : std::uint8_t {
    Following,
    Querying,  // New packets wait for the socket's state.
    Draining,  // The service has yet to answer the requests before the rejected one.
    Reset,     // The client's remaining packets are dropped.
  };

  void forward_packet(QueuedPacket packet);
  void accept_packets_without_input(const ConnectionState& socket);
  void adopt_connection(ConnectionState socket);
  void handle_outcome(ScreenedConnection::Outcome outcome);
  void handle_timeout();
  [[nodiscard]] bool is_reset_pending() const { return phase_ == Phase::Draining; }
  [[nodiscard]] bool has_socket() const { return socket_.kind != kNoConnection; }
  void start_drain();
  void continue_reset();
  void send_reset();

  ServiceContext& service_;
  RelayClient& relay_;
  std::size_t listener_index_;
  FlowLocation location_;
  ReplyWaitBudget& reply_wait_budget_;
  Handlers handlers_;
  Phase phase_ = Phase::Following;
  std::unique_ptr<ScreenedConnection> connection_;
  std::vector<QueuedPacket> waiting_packets_;
  std::optional<QueuedPacket> rejected_packet_;  // Only if the handshake may be incomplete.
  std::uint64_t request_id_ = 0;
  ConnectionState socket_{};                 // At the last query.
  std::size_t unqueried_bytes_ = 0;          // Of input since then.
  std::optional<std::int64_t> queried_end_;  // ScreenedStream::find_unacknowledged_end then.
  Duration query_interval_{};
  std::optional<ReplyDrain> drain_;
  TimePoint drain_start_time_;
  std::uint32_t last_verdict_number_ = 0;
  EventLoop::Timer timer_;
};

}  // namespace tocsin
