#include "screening/windows/long_lived_replica.h"

#include "execution_filter/windows/enforcer.h"
#include "screening/screened_session.h"

namespace tocsin {
namespace {

constexpr Duration kSlowRoundDuration = std::chrono::milliseconds(50);
// A loop of short sleeps counts as periodic after this time.
constexpr Duration kMaxSleepLoopTime = std::chrono::seconds(1);
// Less output cannot have filled the socket buffers, so no thread was waiting for it to be read.
constexpr std::uint64_t kMinBlockingOutputBytes = 16 << 10;

}  // namespace

Result<std::unique_ptr<LongLivedReplica>> LongLivedReplica::start(std::unique_ptr<Replica> replica,
                                                                  const ScreenerSettings& settings,
                                                                  bool /*is_for_fresh_runs*/) {
  return std::make_unique<LongLivedReplica>(std::move(replica), settings);
}

LongLivedReplica::LongLivedReplica(std::unique_ptr<Replica> replica,
                                   const ScreenerSettings& settings)
    : ReplicaRound(settings), limits_(settings.limits), replica_(std::move(replica)) {
  replica_->add_extension([&](Debugger& debugger) {
    auto enforcer = std::make_shared<ExecutionFilterEnforcer>(
        debugger, EnforcementMode::Screening,
        [this](const ExecutionFilterHit& hit) { hits_.push_back(hit); });
    enforcer->set_filters(settings.filters);
    return enforcer;
  });
}

void LongLivedReplica::restart_limits() {
  round_start_time_ = get_current_time();
  round_initial_cpu_time_.reset();
}

void LongLivedReplica::check_round_limits() {
  const Duration duration = get_current_time() - round_start_time_;
  if (duration < kSlowRoundDuration) return;
  const Duration cpu_time = replica_->read_cpu_time();
  if (!round_initial_cpu_time_) round_initial_cpu_time_ = cpu_time;
  if (cpu_time - *round_initial_cpu_time_ > limits_.replay_cpu_limit ||
      duration > limits_.replay_timeout)
    record_failure(screening_wire::TIMEOUT, true);
}

bool LongLivedReplica::wait_for_activity(pollfd& entry, Duration timeout) {
  wait_for_entry(entry, timeout);
  return handle_events();
}

bool LongLivedReplica::handle_events() {
  const ReplicaEvents events = replica_->take_events();
  std::vector<ExecutionFilterHit> hits;
  {
    const auto lock = replica_->lock_state();
    hits.swap(hits_);
  }
  for (const ExecutionFilterHit& hit : hits) record_hit(hit, /*is_initial_process=*/true);
  for (const ObservedExec& call : events.exec_calls) record_exec(call);
  if (events.outcome)
    record_failure(events.outcome->end == ReplayEnd::LimitExceeded ? screening_wire::TIMEOUT
                                                                   : screening_wire::CRASH,
                   true);
  return !hits.empty() || !events.exec_calls.empty() || events.outcome;
}

bool LongLivedReplica::check_idle(int hop_count, bool has_unanswered_input) {
  // Unanswered input may be waiting for any thread that sleeps.
  const auto can_defer_sleeps = [&] {
    const auto lock = replica_->lock_state();
    return !has_unanswered_input && !is_isolated_ &&
           threads_.can_defer_sleeps(replica_->get_scanner());
  };
  Activity activity = Activity::Blocked;
  bool is_idle = true;
  for (; is_idle && blocked_scan_count_ < hop_count; ++blocked_scan_count_) {
    activity = replica_->scan_threads();
    is_idle =
        activity == Activity::Blocked || (activity == Activity::Sleeping && can_defer_sleeps());
  }
  has_seen_sleep_ |= activity == Activity::Sleeping;
  is_awaiting_sleep_ = activity == Activity::Sleeping && !is_idle;
  if (is_awaiting_sleep_ && get_current_time() - round_start_time_ > kMaxSleepLoopTime)
    replica_->ignore_current_sleeps();
  restart_scan();
  if (handle_events() || !is_idle) {
    check_round_limits();
    return false;
  }
  threads_.record_idle_scan(replica_->get_scanner().get_thread_waits(), has_unanswered_input,
                            get_current_time());
  return true;
}

void LongLivedReplica::observe_background_tasks() {
  if (std::exchange(has_seen_sleep_, false) && replica_->scan_threads() == Activity::Sleeping)
    replica_->ignore_current_sleeps();
}

bool ReplicaConnection::transfer_data() {
  if (!is_settled() || is_datagram()) return ClientConnection::transfer_data();
  const std::uint64_t initial_bytes = get_received_bytes();
  while (ClientConnection::transfer_data()) {
    if (get_received_bytes() - initial_bytes >= kMinBlockingOutputBytes) return true;
  }
  return false;
}

void ReplicaConnection::add_sleeps(TimePoint start_time) {
  for (const auto& [serial_number, sleep_start_time] : threads_.get_sleeps()) {
    if (sleep_start_time >= start_time) sleeping_threads_.insert(serial_number);
  }
}

bool ReplicaConnection::check_sleeps() {
  std::erase_if(sleeping_threads_, [this](std::uint64_t serial_number) {
    return !threads_.get_sleeps().contains(serial_number);
  });
  return !sleeping_threads_.empty();
}

ScreenedSession::StepState ScreenedSession::check_step(bool is_only_connection) {
  ReplicaConnection& socket = step_->connection->socket;
  // A polling thread may hold the input. One more round observes what it has done in its turn.
  if (socket.has_polling_thread() && !step_->is_history && requests_.front().awaits_timers() &&
      !std::exchange(step_->waits.has_polling_delay_elapsed, socket.has_polling_delay_elapsed()))
    return StepState::Waiting;
  if (socket.is_settled()) {
    std::optional<TimePoint>& deadline = step_->waits.sleep_deadline;
    if (!deadline) {
      deadline = get_current_time() + kMaxSleepLoopTime;
      socket.add_sleeps(step_->start_time);
    }
    if (get_current_time() > *deadline) socket.clear_sleeps();
    return socket.check_sleeps() ? StepState::Waiting : StepState::Complete;
  }
  if (!socket.is_silent()) return StepState::Waiting;
  // The replica may read the input after the scan of its threads, so another round follows.
  const bool was_consumed =
      std::exchange(step_->was_consumed, !socket.is_input_pending(is_only_connection));
  if (!was_consumed || !step_->was_consumed) return StepState::Waiting;
  // A service that serves one client at a time has not even accepted this connection.
  const bool may_be_queued =
      !socket.is_datagram() && !is_only_connection && !socket.has_ever_replied();
  return socket.has_unsent() || may_be_queued ? StepState::Unread : StepState::Complete;
}

}  // namespace tocsin
