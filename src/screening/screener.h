#pragma once

#include <unordered_map>
#include <vector>

#include "screening/screened_session.h"

namespace tocsin {

// Runs the guard's requests in one long-lived replica, and replaces the replica when it ends.
// It works in rounds: it starts the next step of every session that has one, waits until the
// replica is idle, and reports. A reply does not end a step, because a service can reach its bug
// afterwards. Rounds grow with the load, so the cost of finding the replica idle is shared. After a
// failure they have one step, so that the next failure names its request whichever thread had it.
class Screener {
 public:
  // The references must outlive the screener.
  Screener(ReplicaPool& pool, const ScreenerSettings& settings, int guard_channel)
      : pool_(pool), settings_(settings), channel_(guard_channel) {}

  // After an Allowance that the screener exceeds, serve_requests returns as soon as it is idle, or
  // after a short time of further work. wait_descriptor must be readable whenever either channel
  // is.
  void watch_allowances(int agent_channel, int wait_descriptor) {
    agent_channel_ = agent_channel;
    wait_descriptor_ = wait_descriptor;
  }

  // Returns when the guard closes the channel. Fails if a replica cannot start.
  [[nodiscard]] Result<> serve_requests();
  // One iteration of that. Returns false once the channel is unusable.
  [[nodiscard]] Result<bool> serve_round();
  [[nodiscard]] bool has_work() const {
    return !busy_session_ids_.empty() || !context_.results.results().empty();
  }

 private:
  [[nodiscard]] Result<> replace_replica();
  [[nodiscard]] Result<> start_replica();
  // For a replica that has seen no input.
  void prepare_checkpoint();
  // These two return false once the channel is unusable.
  [[nodiscard]] bool receive_requests();
  [[nodiscard]] bool send_results();
  void receive_allowance();
  [[nodiscard]] bool is_exit_requested() const { return exit_deadline_ != TimePoint::max(); }
  [[nodiscard]] Duration get_receive_timeout() const;
  void start_steps();
  // These two return true if that may have woken a task.
  bool transfer_data(bool includes_settled);
  bool drain_idle_connections(bool has_unanswered_input);
  // Returns true if a session has sent more of its history.
  bool advance_histories();
  void wait_until_idle();
  [[nodiscard]] ReplicaConnection* find_unsettled_connection() const;
  [[nodiscard]] bool check_idle(int hop_count);
  void complete_steps();
  void finish_round();
  // Closes a connection that no step is using, or returns false: the least recently used one if the
  // replica is full, and otherwise the idle one with the shortest history.
  bool evict_connection(bool spares_busy_sessions);

  ReplicaPool& pool_;
  const ScreenerSettings& settings_;
  int channel_;
  int agent_channel_ = -1;
  int wait_descriptor_ = channel_;
  TimePoint exit_deadline_ = TimePoint::max();
  std::uint32_t allowed_replica_count_ = 1;
  std::uint32_t used_replica_count_ = 1;
  bool has_lost_replica_ = false;  // One that followed sessions, since a spare failed to start.
  bool has_received_input_ = false;
  Bytes input_;
  ScreenerContext context_;
  std::unordered_map<std::uint64_t, ScreenedSession> sessions_;
  std::vector<std::uint64_t> busy_session_ids_;   // Those with requests, oldest first.
  std::vector<ScreenedSession*> round_sessions_;  // Those with a step.
  TimePoint last_progress_time_;
  TimePoint last_batch_time_;
  TimePoint next_drain_time_;
  Duration scan_duration_{};           // Of the last scan that found the replica idle.
  std::size_t unread_step_count_ = 0;  // After the last round.
  // Since the last failure. A screener usually starts during an attack, so its start counts as one.
  std::size_t clean_step_count_ = 0;
  bool is_stalled_ = false;            // Every step of the last round is waiting for a timeout.
  bool has_followed_session_ = false;  // In this replica.
  bool needs_replacement_ = true;
  // The input before a checkpoint. Set by the first request with needs_fresh_replica.
  std::optional<screening_wire::Request> warm_up_request_;
};

}  // namespace tocsin
