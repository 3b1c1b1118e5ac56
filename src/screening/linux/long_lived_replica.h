#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "execution_filter/linux/enforcer.h"
#include "sandbox/linux/replay/replica_pool.h"
#include "sandbox/linux/replay/violation_monitor.h"
#include "sandbox/linux/replay/virtual_clock.h"
#include "screening/linux/deferred_reply_wait.h"
#include "screening/linux/idle_scanner.h"
#include "screening/linux/replica_affinity.h"
#include "screening/replica_round.h"
#include "tls/stream.h"

namespace tocsin {

// A running replica that serves many sessions under the service's execution filters. The caller
// divides its life into rounds: it sends input, waits until the replica is idle, and takes the
// round's result. The replica's limits on time and CPU apply to each round.
class LongLivedReplica : public ReplicaRound {
 public:
  struct TlsState {
    tls::TicketCache tickets;
    bool has_handshake_failed = false;  // The service may refuse TLS 1.2, or its own tickets.
  };

  // `replica` is frozen. `settings` must outlive the result.
  [[nodiscard]] static Result<std::unique_ptr<LongLivedReplica>> start(
      Replica replica, const ScreenerSettings& settings, bool is_for_fresh_runs);
  LongLivedReplica(Replica replica, const ScreenerSettings& settings);

  // Call it once for each replica. False if earlier ones have shown that a checkpoint is useless.
  [[nodiscard]] bool take_checkpoint_attempt();
  // For an idle replica without a connection. Not every replica can have a checkpoint, and one
  // makes its system calls slower. Returns the size of the saved memory.
  [[nodiscard]] std::uint64_t make_checkpoint(std::uint64_t max_snapshot_bytes);
  // Returns the replica to its checkpoint, even if it has ended. No connection may be open. After a
  // failure the replica must be destroyed.
  [[nodiscard]] bool restore_checkpoint();

  // Returns a socket that is connecting to the service.
  [[nodiscard]] Result<FileDescriptor> open_socket(Protocol protocol, const Endpoint& server);
  // Resets the connection and keeps the socket, because only the sandbox can create another.
  void release_socket(FileDescriptor socket, Protocol protocol);

  // Does nothing once the replica has ended.
  void clear_round();
  void start_round(std::size_t step_count);
  void restart_limits();
  void check_round_limits();
  // Waits for `entry` or a task event, and handles the events. Returns whether there were any.
  bool wait_for_activity(pollfd& entry, Duration timeout);
  // Returns whether every task is blocked. Ends the replica if the round has exceeded a limit.
  [[nodiscard]] bool check_idle(int hop_count, bool has_unanswered_input);
  // See IdleScanner.
  void restart_scan() { scanner_.restart_scan(); }
  void observe_background_tasks() { scanner_.observe_background_tasks(); }
  void set_isolation(bool is_isolated) { scanner_.set_isolation(is_isolated && !clock_); }
  // These two are as in screening_wire::Request. Call them before the input of a round runs.
  void simulate_helper_output();
  void advance_clocks();
  // As of the last successful check_idle.
  [[nodiscard]] bool has_request_sleeps() const { return !scanner_.get_request_sleeps().empty(); }
  // Whether the last check_idle failed only because of a sleep. Here a sleep ends the round.
  [[nodiscard]] bool is_awaiting_sleep() const { return false; }

  // Whether ScreenerSettings::edge_filter is applied.
  [[nodiscard]] bool reports_edges() const {
    return enforcer_->on_edge && !enforcer_->get_failures().contains(BugId());
  }
  // Whether another connection could bring the service to its limit on tasks or descriptors.
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] Sandbox& get_sandbox() const { return sandbox_; }
  [[nodiscard]] const ReplicaSpec& get_spec() const { return replica_.get_spec(); }
  [[nodiscard]] const PrivateListener& get_listener(std::size_t listener_index) const {
    return listeners_[std::min(listener_index, listeners_.size() - 1)];
  }
  [[nodiscard]] Endpoint get_endpoint(const PrivateListener& listener) const {
    return {sandbox_.get_server_endpoint().address, listener.port};
  }
  [[nodiscard]] IdleScanner& get_scanner() { return scanner_; }
  [[nodiscard]] ReplyWaitBudget& get_reply_wait_budget() { return reply_wait_budget_; }
  [[nodiscard]] TlsState& get_tls_state(const PrivateListener& listener) {
    return tls_states_by_port_[listener.port];
  }

 private:
  // Returns the tasks that have stopped.
  [[nodiscard]] std::vector<int> freeze_tasks();
  void thaw_tasks(const std::vector<int>& task_ids);
  bool handle_events();
  void handle_event(const TaskEvent& event);
  [[nodiscard]] bool is_only_process(int process_id) const;
  void check_accumulated_state();
  // For an idle replica. Returns whether a task continues.
  [[nodiscard]] bool expire_long_sleeps();

  Replica replica_;
  Sandbox& sandbox_;
  const ReplicaLimits& limits_;
  std::unique_ptr<ExecutionFilterEnforcer> enforcer_ =
      ExecutionFilterEnforcer::create(EnforcementMode::Screening);
  IdleScanner scanner_;
  ReplicaAffinity affinity_{sandbox_.get_tasks()};
  std::unique_ptr<Checkpoint> checkpoint_;
  ReplyWaitBudget reply_wait_budget_;
  std::vector<int> initial_process_ids_;
  std::vector<PrivateListener> listeners_;
  std::map<Protocol, std::vector<FileDescriptor>> spare_sockets_;
  std::map<std::uint16_t, TlsState> tls_states_by_port_;
  std::size_t open_socket_count_ = 0;
  std::size_t peak_socket_count_ = 0;
  TimePoint next_state_check_time_;

  ReplayConditions conditions_;
  std::optional<VirtualClock> clock_;
  std::optional<ViolationMonitor> monitor_;
  TimePoint round_start_time_;
  std::optional<Duration> round_initial_cpu_time_;  // Sampled only in a slow round.
};

// Works on a replica for the next ReplicaPool::acquire, until interrupt_descriptor is readable.
// Returns false if it cannot start.
[[nodiscard]] bool start_spare_replica(ReplicaPool& pool, int interrupt_descriptor);

}  // namespace tocsin
