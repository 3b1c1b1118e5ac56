#pragma once

#include "sandbox/windows/replay/client_connection.h"
#include "sandbox/windows/replay/replica_pool.h"
#include "screening/replica_round.h"
#include "screening/windows/connection_threads.h"

namespace tocsin {

// A running replica that serves many sessions under the service's execution filters. The functions
// are those that screening/linux/long_lived_replica.h describes.
class LongLivedReplica : public ReplicaRound {
 public:
  // `settings` must outlive the result.
  [[nodiscard]] static Result<std::unique_ptr<LongLivedReplica>> start(
      std::unique_ptr<Replica> replica, const ScreenerSettings& settings, bool is_for_fresh_runs);
  LongLivedReplica(std::unique_ptr<Replica> replica, const ScreenerSettings& settings);

  [[nodiscard]] bool reports_edges() const { return false; }
  [[nodiscard]] bool take_checkpoint_attempt() { return false; }
  [[nodiscard]] std::uint64_t make_checkpoint(std::uint64_t /*max_snapshot_bytes*/) { return 0; }
  [[nodiscard]] bool restore_checkpoint() { return false; }
  void clear_round() { clear_result(); }
  void start_round(std::size_t /*step_count*/) { restart_limits(); }
  void restart_limits();
  void check_round_limits();
  bool wait_for_activity(pollfd& entry, Duration timeout);
  // hop_count scans in a row must find every thread blocked, or in a sleep that its own step can
  // await.
  [[nodiscard]] bool check_idle(int hop_count, bool has_unanswered_input);
  void restart_scan() { blocked_scan_count_ = 0; }
  void observe_background_tasks();
  void simulate_helper_output() {
    replica_->set_conditions({.helper_output = Bytes(kHelperOutput)});
  }
  void advance_clocks() {}  // No run here has a pending sleep.
  void set_isolation(bool is_isolated) { is_isolated_ = is_isolated; }

  [[nodiscard]] bool has_request_sleeps() const { return !threads_.get_sleeps().empty(); }
  [[nodiscard]] bool is_awaiting_sleep() const { return is_awaiting_sleep_; }
  [[nodiscard]] bool is_full() const { return connection_token_.use_count() > kMaxConnectionCount; }
  [[nodiscard]] const ReplicaSpec& get_spec() const { return replica_->get_spec(); }

 private:
  friend class ReplicaConnection;
  // Below the default of max_task_count, for a service with a thread for each connection.
  static constexpr long kMaxConnectionCount = 256;

  bool handle_events();

  const ReplicaLimits& limits_;
  std::vector<ExecutionFilterHit> hits_;  // The replica's lock protects them.
  std::unique_ptr<Replica> replica_;
  std::shared_ptr<bool> connection_token_ = std::make_shared<bool>();
  ConnectionThreads threads_;
  int blocked_scan_count_ = 0;
  bool is_isolated_ = false;
  bool has_seen_sleep_ = false;
  bool is_awaiting_sleep_ = false;
  TimePoint round_start_time_;
  std::optional<Duration> round_initial_cpu_time_;  // Sampled only in a slow round.
};

class ReplicaConnection : public ClientConnection {
 public:
  static constexpr std::size_t kMaxRetainedReplyBytes = 4096;
  static constexpr bool kSupportsReplyPorts = false;

  ReplicaConnection(LongLivedReplica& replica, std::size_t listener_index, const TlsParameters& tls,
                    std::size_t socket_index)
      : ClientConnection(*replica.replica_, listener_index, socket_index, tls,
                         kMaxRetainedReplyBytes),
        threads_(replica.threads_),
        token_(replica.connection_token_) {
    if (has_socket()) replica.threads_.add_connection();
  }

  // Adds the sleeps that have begun since start_time to those of this connection.
  void add_sleeps(TimePoint start_time);
  // Returns whether one of those has lasted until the last scan.
  [[nodiscard]] bool check_sleeps();
  void clear_sleeps() { sleeping_threads_.clear(); }

  // Returns true if the transfer may have woken a thread of the replica.
  bool transfer_data();
  void complete_reply() { transfer_data(); }
  // A replica on Windows is reached only on its listening port, so such input stays unscreened.
  void track_reply_port() {}
  void follow_reply_port(ReplicaConnection* /*opening_flow*/) { close(); }
  // Receives output between steps. A stream that never pauses is read only up to a limit.
  bool drain_output() {
    constexpr int kMaxDrainCount = 64;
    if (drain_count_ == kMaxDrainCount) return false;
    drain_count_ = transfer_data() ? drain_count_ + 1 : 0;
    return drain_count_ > 0;
  }

 private:
  const ConnectionThreads& threads_;
  // They outlast a step, because the next one of a history can start during a sleep.
  std::set<std::uint64_t> sleeping_threads_;
  std::shared_ptr<bool> token_;
  int drain_count_ = 0;  // Since the last pause of the output.
};

// Receives what the replica has sent. Returns true if that may have woken one of its tasks.
inline bool drain_connections(const std::vector<ReplicaConnection*>& connections) {
  bool has_transferred = false;
  for (ReplicaConnection* connection : connections) has_transferred |= connection->drain_output();
  return has_transferred;
}

// The screener reads no Allowance, so it never has the memory for one.
[[nodiscard]] inline bool start_spare_replica(ReplicaPool& /*pool*/, int /*interrupt_descriptor*/) {
  return false;
}

struct StepWaits {
  bool has_polling_delay_elapsed = false;   // At the previous check.
  std::optional<TimePoint> sleep_deadline;  // From the first check after the reply.
};

// Timeouts have a resolution of a millisecond.
[[nodiscard]] inline Duration get_scan_interval(Duration /*quiet_time*/) {
  return std::chrono::milliseconds(1);
}

}  // namespace tocsin
