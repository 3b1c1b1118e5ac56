#include "worker/job_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <span>

#include "platform/clock.h"
#include "platform/system_load.h"
#include "verifier/replay_budget.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxRetryCount = 2;
// A proof and the trial of its filter use up to three replicas, unless one can be restored.
constexpr std::size_t kMaxSpareCount = 2;
constexpr Duration kMinSpawnBackoff = 50ms;
constexpr Duration kMaxSpawnBackoff = 30s;
// A backlog of this many screening jobs starts another worker without waiting for scale_up_delay.
constexpr std::size_t kScreeningBacklogCount = 4;
// On a host with no free core, these multiples of scale_up_delay pass before a job starts another
// worker, and before a check that exceeded its first budget continues. The latter applies only
// within kForgeryLifetime of an unproven alert, when that check is usually a forgery too.
constexpr int kSaturatedDelayFactor = 100;
constexpr int kSlowCheckDelayFactor = 50;
constexpr Duration kForgeryLifetime = 1min;
constexpr Duration kProofAftermath = 2s;
// The quota has regained a slice by then.
constexpr Duration kQuotaRetryDelay = 5 * HostResources::kUrgentSlice;

// Adjusts an inconclusive job for its next attempt. Returns false if it gets none.
bool prepare_retry(Job& job, bool has_exceeded_budget, bool is_worker_lost) {
  if (job.is_retried_by_caller && !is_worker_lost) return false;
  worker_protocol::Job& request = job.request;
  if (has_exceeded_budget && request.budget_level() + 1 < kReplayBudgets.size()) {
    request.set_budget_level(request.budget_level() + 1);
    return true;
  }
  job.has_failed_before = true;
  // An input that repeatedly breaks the tracer gets its last attempt without it.
  if (is_worker_lost && ++job.worker_loss_count == kMaxRetryCount) request.set_use_tracing(false);
  return job.failure_count++ < kMaxRetryCount;
}

}  // namespace

JobScheduler::JobScheduler(asio::io_context& io_context, WorkerPoolOptions options)
    : io_context_(io_context),
      resources_(HostResources::get(io_context)),
      options_(std::move(options)),
      queue_(options_.max_worker_count),
      workers_(options_.max_worker_count),
      timer_(io_context) {
  resources_.reset_replica_size(options_.service,
                                options_.replica_spec.settings.limits.max_memory_bytes);
}

void JobScheduler::submit_job(Job job) {
  job.request.set_use_tracing(options_.use_tracing);
  const bool is_routine =
      job.kind == JobKind::Screening ||
      (job.kind == JobKind::Analysis && !job.request.analysis().follows_crash());
  job.request.set_limits_traces(is_routine && options_.limits_traces && options_.limits_traces());
  enqueue_job(std::move(job));
  run_schedule();
}

void JobScheduler::enqueue_job(Job job) {
  if (!status_.error.empty()) {
    deliver_report(job, make_inconclusive_report(status_.error));
  } else if (!queue_.has_capacity(job)) {
    deliver_report(job, make_inconclusive_report(fmt::format("the {} queue is full at job_count={}",
                                                             to_string(job.kind),
                                                             JobQueue::kMaxJobsPerClass)));
  } else {
    job.queue_time = get_current_time();
    queue_.add_job(std::move(job));
  }
}

TimePoint JobScheduler::defer_slow_checks(TimePoint current_time) {
  const bool should_defer =
      queue_.has_waiting_slow_check() && current_time < forgery_expiry_time_ && is_cpu_saturated();
  queue_.set_slow_check_cutoff(should_defer
                                   ? current_time - kSlowCheckDelayFactor * options_.scale_up_delay
                                   : TimePoint::max());
  return should_defer ? current_time + kSlowCheckDelayFactor / 10 * options_.scale_up_delay
                      : TimePoint::max();
}

void JobScheduler::run_schedule() {
  const TimePoint current_time = get_current_time();
  const TimePoint slow_check_time = defer_slow_checks(current_time);
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    if (workers_[index].is_ready && !workers_[index].job) assign_job(index);
  }
  TimePoint wake_time = std::min(
      {slow_check_time, retire_idle_workers(current_time), reserve_needed_worker(current_time)});
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    if (workers_[index].reservation) update_purpose(index);
    if (workers_[index].is_ready)
      wake_time = std::min(wake_time, update_priority(index, current_time));
  }
  if (wake_time >= wake_time_) return;
  wake_time_ = wake_time;
  timer_.expires_after(wake_time - current_time);
  timer_.async_wait([weak_self = weak_from_this()](std::error_code error) {
    if (const auto self = weak_self.lock(); self && !error) {
      self->wake_time_ = TimePoint::max();
      self->run_schedule();
    }
  });
}

void JobScheduler::assign_job(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  worker.job = queue_.start_job(worker_index == 0);
  if (!worker.job) return;
  worker_protocol::Job& request = worker.job->request;
  request.clear_new_known_bugs();
  for (; worker.known_bug_count < known_bugs_.size(); ++worker.known_bug_count) {
    *request.add_new_known_bugs() = encode_bug(known_bugs_[worker.known_bug_count]);
  }
  worker.last_activity_time = get_current_time();
  worker.process->send_request(request.SerializeAsString());
}

TimePoint JobScheduler::reserve_needed_worker(TimePoint current_time) {
  const auto is_starting = [&](const Worker& worker) {
    return !worker.is_ready &&
           (worker.process || (worker.reservation && &worker != workers_.data()));
  };
  const auto unused =
      std::ranges::find_if(workers_, [](const Worker& worker) { return !worker.reservation; });
  if (unused == workers_.end()) return TimePoint::max();
  TimePoint spawn_time = next_spawn_time_;
  if (unused != workers_.begin()) {
    const Job* job = queue_.find_next_job(false);
    if (job == nullptr || std::ranges::any_of(workers_, is_starting)) return TimePoint::max();
    const bool is_urgent =
        job->request.budget_level() > 0 ||
        (job->kind == JobKind::Screening && queue_.count_waiting_jobs() >= kScreeningBacklogCount);
    if (!is_urgent) spawn_time = std::max(spawn_time, job->queue_time + options_.scale_up_delay);
    // Without a free core, starting a worker only slows the ones that could take the job.
    if (spawn_time <= current_time && job->request.budget_level() == 0 &&
        current_time < job->queue_time + kSaturatedDelayFactor * options_.scale_up_delay &&
        is_cpu_saturated()) {
      spawn_time = current_time + options_.scale_up_delay;
    }
  }
  if (spawn_time > current_time) return spawn_time;
  reserve_worker(unused - workers_.begin());
  // The primary may get no memory, and a waiting job may need another worker.
  return unused == workers_.begin() ? current_time : TimePoint::max();
}

void JobScheduler::reserve_worker(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  worker.reservation =
      resources_.reserve_replica(options_.service, ReplicaPurpose::Idle, [this, worker_index] {
        handle_reservation_change(worker_index);
        run_schedule();
      });
  worker.reservation->max_spare_count = worker_index == 0 ? kMaxSpareCount : 0;
}

// A further worker that would only take jobs from the primary displaces no replica.
void JobScheduler::update_purpose(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  const Job* job = worker.job ? &*worker.job : nullptr;
  if (!worker.is_ready) {
    job = queue_.find_next_job(worker_index == 0);
    if (job == nullptr && worker_index > 0 && !worker.process) return worker.reservation.reset();
    if (job != nullptr && worker_index > 0 && job->request.budget_level() == 0) job = nullptr;
  }
  ReplicaPurpose purpose = ReplicaPurpose::Idle;
  if (job != nullptr) {
    purpose = get_job_priority(*job) == CpuPriority::Urgent ? ReplicaPurpose::UrgentJob
                                                            : ReplicaPurpose::Job;
  }
  if (std::exchange(worker.reservation->purpose, purpose) < purpose && !worker.process)
    resources_.schedule_rebalance();
}

// The quota is charged elapsed time, which costs nothing to measure. Once it is exhausted, a worker
// that has been waiting for a saturated CPU gets back what it has not spent computing.
bool JobScheduler::try_take_urgent_slice(Worker& worker) {
  if (resources_.try_take_urgent_slice()) return true;
  if (worker.urgent_duration < HostResources::kUrgentSlice || !is_cpu_saturated()) return false;
  const Duration cpu_time = read_helper_cpu_time(worker.process->get_process_id());
  const Duration used_duration = cpu_time - std::exchange(worker.cpu_time, cpu_time);
  const Duration charged_duration = std::exchange(worker.urgent_duration, {});
  if (used_duration <= Duration::zero() || used_duration >= charged_duration) return false;
  resources_.return_urgent_time(charged_duration - used_duration);
  return resources_.try_take_urgent_slice();
}

TimePoint JobScheduler::update_priority(std::size_t worker_index, TimePoint current_time) {
  Worker& worker = workers_[worker_index];
  const bool is_primary = worker_index == 0;
  CpuPriority priority = is_primary ? CpuPriority::Normal : CpuPriority::Background;
  if (worker.job) priority = get_job_priority(*worker.job);
  // The primary's job inherits the priority of one that waits for it.
  if (const Job* next_job = queue_.find_next_job(true); next_job != nullptr && is_primary)
    priority = std::min(priority, get_job_priority(*next_job));
  // Just after a new bug's proof, further alerts and crashes are nearly always its variants or
  // forgeries. They must not delay that filter, or the hosts that share these cores.
  const bool is_in_aftermath = current_time < proof_time_ + kProofAftermath;
  if (is_in_aftermath && !(worker.job && worker.job->is_filter_pending))
    priority = std::max(priority, CpuPriority::Normal);
  if (is_primary && !resources_.can_raise_priority()) priority = CpuPriority::Normal;

  if (priority != CpuPriority::Urgent && worker.slice_end_time > current_time) {
    const Duration unused_duration = std::exchange(worker.slice_end_time, {}) - current_time;
    worker.urgent_duration -= unused_duration;
    resources_.return_urgent_time(unused_duration);
  }
  TimePoint review_time =
      worker.job && is_in_aftermath ? proof_time_ + kProofAftermath : TimePoint::max();
  if (priority == CpuPriority::Urgent && worker.slice_end_time <= current_time) {
    if (try_take_urgent_slice(worker)) {
      worker.urgent_duration += HostResources::kUrgentSlice;
      worker.slice_end_time = current_time + HostResources::kUrgentSlice;
    } else {
      priority = CpuPriority::Normal;
      if (resources_.can_raise_priority()) review_time = current_time + kQuotaRetryDelay;
    }
  }
  // Without the privilege to undo it, a priority is lowered only for a job.
  const bool is_postponed = !worker.job && !resources_.can_raise_priority();
  if (!is_postponed && std::exchange(worker.priority, priority) != priority)
    set_helper_priority(worker.process->get_process_id(), priority);
  return priority == CpuPriority::Urgent ? worker.slice_end_time : review_time;
}

void JobScheduler::handle_reservation_change(std::size_t worker_index) {
  using State = ReplicaReservation::State;
  Worker& worker = workers_[worker_index];
  const ReplicaReservation& reservation = *worker.reservation;
  if (reservation.state == State::Denied)
    return fail_waiting_jobs(worker_index, resources_.describe_denial(reservation));
  // Memory has become available, so a job can displace other replicas again.
  if (reservation.state == State::Waiting && worker_index == 0 && status_.is_ready)
    status_.error.clear();
  if (reservation.state == State::Revoked) {
    if (std::optional<Job> job = std::exchange(worker, {}).job) {
      queue_.finish_job(*job);
      enqueue_job(std::move(*job));
    }
  } else if (reservation.state == State::Granted && !worker.process) {
    spawn_worker(worker_index);
  } else if (std::exchange(worker.spare_count, reservation.spare_count) !=
             reservation.spare_count) {
    worker.process->send_spare_count(worker.spare_count);
  }
}

void JobScheduler::spawn_worker(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  const Job* job = queue_.find_next_job(false);
  if (worker_index > 0 && job != nullptr && get_job_priority(*job) == CpuPriority::Background)
    worker.priority = CpuPriority::Background;
  worker.spare_count = worker.reservation->spare_count;
  worker_protocol::Setup setup;
  setup.set_is_primary(worker_index == 0);
  setup.set_spare_count(worker.spare_count);
  setup.set_run_allowance_nanoseconds(run_allowance_.count());
  setup.set_is_background(worker.priority == CpuPriority::Background);
  auto process = WorkerProcess::spawn(io_context_, options_, std::move(setup),
                                      {[this, worker_index](ByteView payload) {
                                         handle_message(worker_index, payload);
                                         run_schedule();
                                       },
                                       [this, worker_index](const Error& reason) {
                                         handle_worker_loss(worker_index,
                                                            "the worker failed: " + reason.message);
                                         run_schedule();
                                       }});
  if (process) {
    worker.process = std::move(*process);
    worker.reservation->process_id = worker.process->get_process_id();
  } else {
    handle_worker_loss(worker_index, process.error().message);
  }
}

TimePoint JobScheduler::retire_idle_workers(TimePoint current_time) {
  TimePoint next_time = TimePoint::max();
  // The start of a new primary shows whether replicas work again, which else only a job would.
  for (Worker& worker : std::span(workers_).subspan(replica_error_.empty() ? 1 : 0)) {
    if (!worker.is_ready || worker.job) continue;
    const TimePoint deadline = worker.last_activity_time + options_.idle_timeout;
    if (deadline <= current_time) {
      worker = {};
    } else {
      next_time = std::min(next_time, deadline);
    }
  }
  return next_time;
}

void JobScheduler::handle_message(std::size_t worker_index, ByteView payload) {
  Worker& worker = workers_[worker_index];
  Result<WorkerReport> report = decode_worker_report(
      payload, worker.job ? worker.job->request : worker_protocol::Job::default_instance(),
      options_.service);
  if (report && worker.is_ready && !worker.job) report = make_error("it has no job");
  if (!report) {
    handle_worker_loss(worker_index,
                       "the worker sent an invalid report: " + report.error().message);
  } else if (worker.job) {
    handle_report(worker, std::move(*report));
  } else if (report->result.check.verdict == Verdict::Inconclusive) {
    handle_worker_loss(worker_index, report->result.check.description);
  } else {
    worker.is_ready = true;
    worker.process->cancel_timeout();
    worker.last_activity_time = get_current_time();
    if (worker_index == 0) {
      status_.is_ready = true;
      status_.has_start_gap = report->has_start_gap || find_host_file(report->unknown_paths);
      status_.error.clear();
      replica_error_.clear();
      resources_.set_replica_size(options_.service, report->replica_bytes);
      run_allowance_ = std::clamp(report->run_allowance, Duration::zero(), kMaxRunAllowance);
    }
  }
}

void JobScheduler::handle_report(Worker& worker, WorkerReport report) {
  spawn_backoff_ = {};
  Job& job = *worker.job;
  JobCounters& counters = status_.counters.at(static_cast<std::size_t>(job.kind));
  counters.native_run_count += report.native_run_count;
  counters.traced_run_count += report.traced_run_count;
  const Verdict verdict = report.result.check.verdict;
  if (job.kind == JobKind::Check &&
      (verdict == Verdict::Refuted || verdict == Verdict::Unverifiable))
    forgery_expiry_time_ = get_current_time() + kForgeryLifetime;
  if (report.native_run_count > 0) replica_error_ = report.replica_error;
  if (!report.tracing_error.empty() ||
      (report.traced_run_count > 0 && report.result.check.verdict != Verdict::Inconclusive)) {
    status_.tracing_error = report.tracing_error;
  }
  if (report.is_filter_pending && !job.is_filter_pending) {
    if (!is_known_bug(report.result.check.bug)) proof_time_ = get_current_time();
    deliver_report(job, std::move(report));
    job.is_filter_pending = true;
  } else {
    worker.process->cancel_timeout();
    finish_attempt(worker, std::move(report), /*is_worker_lost=*/false);
  }
}

void JobScheduler::handle_worker_loss(std::size_t worker_index, const std::string& reason) {
  ++status_.worker_failure_count;
  if (reason != status_.error)
    spdlog::warn("service={} worker_index={}: {}", options_.service, worker_index, reason);
  if (worker_index == 0) status_.is_ready = false;
  Worker worker = std::exchange(workers_[worker_index], {});
  if (worker.job) {
    finish_attempt(worker, make_inconclusive_report(reason), /*is_worker_lost=*/true);
    return;
  }
  spawn_backoff_ = std::clamp(2 * spawn_backoff_, kMinSpawnBackoff, kMaxSpawnBackoff);
  next_spawn_time_ = get_current_time() + spawn_backoff_;
  if (worker.is_ready ||
      (options_.retries_start && spawn_backoff_ < kMinSpawnBackoff * (1 << kMaxRetryCount)))
    return;
  fail_waiting_jobs(worker_index, reason);
}

// No worker can start, so the jobs that need a new one cannot run.
void JobScheduler::fail_waiting_jobs(std::size_t worker_index, const std::string& reason) {
  if (worker_index == 0) status_.error = reason;
  for (Job& job : queue_.remove_waiting_jobs()) {
    if (worker_index == 0 || job.request.budget_level() > 0) {
      deliver_report(job, make_inconclusive_report(reason));
    } else {
      queue_.add_job(std::move(job));
    }
  }
}

void JobScheduler::finish_attempt(Worker& worker, WorkerReport report, bool is_worker_lost) {
  Job job = *std::exchange(worker.job, std::nullopt);
  queue_.finish_job(job);
  job.busy_duration += get_current_time() - worker.last_activity_time;
  const bool has_next_budget =
      report.has_exceeded_budget && job.request.budget_level() + 1 < kReplayBudgets.size();
  if (report.result.check.verdict == Verdict::Inconclusive && job.kind <= JobKind::Analysis &&
      !has_next_budget) {
    resources_.report_failed_check(report.has_exceeded_budget ? Shortage::Cpu : Shortage::Memory,
                                   options_.service);
    if (const std::string shortage = resources_.get_status().shortage; !shortage.empty())
      report.result.check.description += "; " + shortage;
  }
  if (report.result.check.verdict == Verdict::Inconclusive && !job.is_filter_pending &&
      prepare_retry(job, report.has_exceeded_budget, is_worker_lost)) {
    status_.counters.at(static_cast<std::size_t>(job.kind)).repeated_run_count +=
        report.native_run_count + report.traced_run_count;
    enqueue_job(std::move(job));
  } else {
    deliver_report(job, std::move(report));
  }
}

void JobScheduler::deliver_report(const Job& job, WorkerReport report) {
  if (!job.is_filter_pending) {
    JobCounters& counters = status_.counters.at(static_cast<std::size_t>(job.kind));
    ++counters.job_count;
    if (report.result.check.verdict == Verdict::Inconclusive) ++counters.inconclusive_count;
  }
  report.result.duration = job.busy_duration;
  asio::post(io_context_, [weak_self = weak_from_this(), on_report = job.on_report,
                           report = std::move(report)]() mutable {
    if (!weak_self.expired()) on_report(std::move(report));
  });
}

void JobScheduler::add_known_bug(const Bug& bug) {
  // A code location that a worker would reject must not make every later job fail.
  if (!decode_bug(encode_bug(bug)) || is_known_bug(bug)) return;
  sorted_bug_indices_.insert(find_bug_position(bug), known_bugs_.size());
  known_bugs_.push_back(bug);
}

std::vector<std::uint32_t>::const_iterator JobScheduler::find_bug_position(const Bug& bug) const {
  return std::ranges::partition_point(
      sorted_bug_indices_, [&](std::uint32_t index) { return known_bugs_[index] < bug; });
}

bool JobScheduler::is_known_bug(const Bug& bug) const {
  const auto position = find_bug_position(bug);
  return position != sorted_bug_indices_.end() && known_bugs_[*position] == bug;
}

WorkerPoolStatus JobScheduler::get_status() const {
  WorkerPoolStatus status = status_;
  if (status.error.empty()) status.error = replica_error_;
  status.worker_count = std::ranges::count_if(
      workers_, [](const Worker& worker) { return worker.process != nullptr; });
  status.queued_job_count = queue_.count_waiting_jobs();
  return status;
}

}  // namespace tocsin
