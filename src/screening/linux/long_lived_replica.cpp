#include "screening/linux/long_lived_replica.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "platform/clock.h"
#include "platform/linux/network/replica_network.h"

namespace tocsin {
namespace {

// The service's soft limit is 1,024 descriptors.
constexpr std::size_t kMaxOpenSocketCount = 768;
constexpr Duration kSlowRoundDuration = std::chrono::milliseconds(10);
// A round that uses little CPU time is slow only because the host is overloaded.
constexpr Duration kMinRoundTimeout = std::chrono::seconds(30);
constexpr Duration kStateCheckInterval = std::chrono::milliseconds(100);
constexpr int kMaxEventBatchCount = 256;

}  // namespace

Result<std::unique_ptr<LongLivedReplica>> LongLivedReplica::start(
    Replica replica, const ScreenerSettings& settings) {
  auto result = std::make_unique<LongLivedReplica>(std::move(replica), settings);
  // A sequential server would wait on the connection that the pool has prepared.
  TOCSIN_RETURN_IF_ERROR(disconnect_socket(result->sandbox_.get_descriptors().client.get()));
  result->enforcer_->set_filters(settings.filters, result->get_spec(), {});
  for (const int task_id : result->sandbox_.take_frozen_tasks())
    result->handle_event({task_id, TaskEventKind::Interrupted});
  return result;
}

LongLivedReplica::LongLivedReplica(Replica replica, const ScreenerSettings& settings)
    : ReplicaRound(settings),
      replica_(std::move(replica)),
      sandbox_(replica_.get_sandbox()),
      limits_(settings.limits),
      scanner_(sandbox_),
      initial_process_ids_(sandbox_.get_tasks().get_process_ids()),
      listeners_(list_replica_listeners(get_spec())) {
  clear_round();
}

Result<FileDescriptor> LongLivedReplica::open_socket(Protocol protocol, const Endpoint& server) {
  std::vector<FileDescriptor>& spares = spare_sockets_[protocol];
  if (spares.empty()) {
    const ReplayDescriptors& descriptors = sandbox_.get_descriptors();
    TOCSIN_ASSIGN_OR_RETURN(sockets, request_client_sockets(descriptors.init_channel,
                                                            descriptors.init_process_id, protocol));
    spares = std::move(sockets);
  }
  FileDescriptor socket = std::move(spares.back());
  spares.pop_back();
  TOCSIN_RETURN_IF_ERROR(connect_to_ipv4(socket.get(), server));
  peak_socket_count_ = std::max(peak_socket_count_, ++open_socket_count_);
  return socket;
}

void LongLivedReplica::release_socket(FileDescriptor socket, Protocol protocol) {
  --open_socket_count_;
  if (!disconnect_socket(socket.get())) return;
  if (protocol == Protocol::Udp) std::ignore = receive_available(socket.get(), protocol);
  spare_sockets_[protocol].push_back(std::move(socket));
}

bool LongLivedReplica::is_full() const {
  // Far below the peak, the tasks are the idle workers of a pool that has grown.
  return open_socket_count_ >= kMaxOpenSocketCount ||
         (4 * sandbox_.get_tasks().get_tasks().size() >= std::size_t{3} * limits_.max_task_count &&
          2 * open_socket_count_ >= peak_socket_count_);
}

void LongLivedReplica::clear_round() {
  if (has_ended()) return;
  enforcer_->end_skipped_writes();
  clear_result();
  monitor_.emplace(sandbox_, ViolationMonitor::Detail::OutcomeOnly, conditions_);
}

void LongLivedReplica::simulate_helper_output() {
  if (!conditions_.helper_output.empty()) return;
  conditions_.helper_output = kHelperOutput;
  monitor_.emplace(sandbox_, ViolationMonitor::Detail::OutcomeOnly, conditions_);
}

void LongLivedReplica::restart_limits() {
  round_start_time_ = get_current_time();
  round_initial_cpu_time_.reset();
}

bool LongLivedReplica::wait_for_activity(pollfd& entry, Duration timeout) {
  sandbox_.get_context().wait_for_activity(entry, timeout);
  return handle_events();
}

bool LongLivedReplica::handle_events() {
  int count = 0;
  for (; count < kMaxEventBatchCount && !has_ended(); ++count) {
    const auto event = sandbox_.get_tasks().poll_event(sandbox_.get_context().event_generation);
    if (!event) break;
    handle_event(*event);
  }
  if (sandbox_.get_tasks().get_tasks().empty() && !has_ended())
    record_failure(screening_wire::CRASH, true);
  if (count > 0) scanner_.restart_scan();
  return count > 0;
}

void LongLivedReplica::handle_event(const TaskEvent& event) {
  const ResumeMode mode = scanner_.handle_event(event);
  const EnforcerResponse response = enforcer_->handle_event(event);
  if (response.hit) record_hit(*response.hit, is_only_process(response.hit->process_id));
  if (response.is_consumed) return resume_task(event.task_id);
  const std::optional<ReplayOutcome> outcome = monitor_->observe_event(event);
  for (const ObservedExec& call : monitor_->take_exec_calls()) record_exec(call);
  if (outcome && outcome->end == ReplayEnd::LimitExceeded) {
    record_failure(screening_wire::TIMEOUT, true);
  } else if (outcome) {
    const int process_id =
        event.is_termination() ? event.task_id : replica_.get_process_id(event.task_id);
    record_failure(screening_wire::CRASH, is_only_process(process_id));
    if (!event.is_termination()) signal_process(process_id, SIGKILL);
  }
  if (!has_ended()) resume_replica_task(event, mode);
}

// A forking service may outlive any one process. check_idle finds out whether it has replaced it.
bool LongLivedReplica::is_only_process(int process_id) const {
  return initial_process_ids_ == std::vector{process_id};
}

bool LongLivedReplica::check_idle(int hop_count, bool has_unanswered_input) {
  // A task in a ptrace stop also looks blocked, so events are read after the scan.
  pollfd no_entry{.fd = -1};
  const bool is_idle =
      scanner_.scan_tasks(hop_count, has_unanswered_input) && !wait_for_activity(no_entry, {}) &&
      !scanner_.skip_sleeps() &&
      (!scanner_.get_request_sleeps().empty() || !sandbox_.unblock_queue_senders());
  if (scanner_.take_new_long_sleep()) record_pending_sleep();
  if (!is_idle) check_round_limits();
  if (is_idle && get_round().outcome() != screening_wire::CLEAN &&
      sandbox_.get_tasks().get_process_ids().size() < initial_process_ids_.size()) {
    record_failure(screening_wire::CRASH, true);
  }
  check_accumulated_state();
  return is_idle;
}

void LongLivedReplica::check_round_limits() {
  const Duration duration = get_current_time() - round_start_time_;
  if (duration < kSlowRoundDuration) return;
  const Duration cpu_time = sum_cpu_times(sandbox_.get_tasks().get_process_ids());
  if (!round_initial_cpu_time_) round_initial_cpu_time_ = cpu_time;
  if (cpu_time - *round_initial_cpu_time_ > limits_.replay_cpu_limit ||
      duration > std::max(limits_.replay_timeout, kMinRoundTimeout)) {
    record_failure(screening_wire::TIMEOUT, true);
  }
}

void LongLivedReplica::check_accumulated_state() {
  const TimePoint current_time = get_current_time();
  if (current_time < next_state_check_time_) return;
  next_state_check_time_ = current_time + kStateCheckInterval;
  // A service that logs each request would reach its limit on the size of a file.
  std::ignore = ftruncate(sandbox_.get_descriptors().output.get(), 0);
  // Each process counts alone: a sum would count the shared pages of every forked child.
  for (const int process_id : sandbox_.get_tasks().get_process_ids()) {
    if (read_resident_bytes(process_id) > limits_.max_memory_bytes)
      record_failure(screening_wire::TIMEOUT, true);
  }
}

}  // namespace tocsin
