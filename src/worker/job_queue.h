#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "resources/system_resources.h"
#include "worker/protocol.h"

namespace tocsin {

struct Job {
  JobKind kind = JobKind::Check;
  worker_protocol::Job request;
  // Receives the report of the last attempt; for a verified check, both of its reports.
  std::function<void(WorkerReport)> on_report;
  bool is_retried_by_caller = false;  // Then the pool retries only after the loss of a worker.
  bool has_many_senders = false;      // As in CheckAttempt.
  bool has_failed_before = false;     // For another reason than its replay budget.
  TimePoint queue_time;
  Duration busy_duration{};  // Summed over attempts.
  std::size_t failure_count = 0;
  std::size_t worker_loss_count = 0;
  bool is_filter_pending = false;
};

// The priority that the job deserves; the host's quota may allow less. Urgent are the first
// attempts that lead to a filter, and the retries that many peers have asked for.
[[nodiscard]] CpuPriority get_job_priority(const Job& job);

// Decides which waiting job starts next. No I/O; not thread-safe. Jobs are divided into classes,
// each a FIFO queue of at most kMaxJobsPerClass jobs. In order of decreasing priority:
//
//   class                             running at most
//   checks at budget level 0          every worker
//   analyses at level 0               1, so that the next one sees the last one's bug as known
//   widely sent checks above level 0  1
//   checks at level 1                 1, so that inputs that hang use little of the host
//   analyses above level 0            1
//   checks at level 2                 1
//   tests                             1
//   screening above level 0           half of the workers
//   screening at level 0              no limit of its own
//   shadow and derivation             1
//
// All classes but the first together leave one worker free, so none can starve a check.
class JobQueue {
 public:
  static constexpr std::size_t kMaxJobsPerClass = 256;

  explicit JobQueue(std::size_t max_worker_count) : max_worker_count_(max_worker_count) {}

  [[nodiscard]] bool has_capacity(const Job& job) const;
  void add_job(Job job);

  // Returns the job that start_job would return. The primary worker takes only jobs at budget level
  // 0, which are short.
  [[nodiscard]] const Job* find_next_job(bool is_primary_worker) const;
  // The job counts as running until finish_job, before which its budget level must not change.
  [[nodiscard]] std::optional<Job> start_job(bool is_primary_worker);
  void finish_job(const Job& job);

  // Checks with few senders above budget level 0 that were queued after cutoff_time do not start.
  void set_slow_check_cutoff(TimePoint cutoff_time) { slow_check_cutoff_ = cutoff_time; }
  [[nodiscard]] bool has_waiting_slow_check() const {
    return !waiting_jobs_[SlowCheck].empty() || !waiting_jobs_[SlowestCheck].empty();
  }

  [[nodiscard]] std::deque<Job> remove_waiting_jobs();
  [[nodiscard]] std::size_t count_waiting_jobs() const;

 private:
  enum JobClass {
    QuickCheck,
    Analysis,
    WidelySentCheck,
    SlowCheck,
    SlowAnalysis,
    SlowestCheck,
    Test,
    SlowScreening,
    QuickScreening,
    Background,
    ClassCount
  };

  [[nodiscard]] static JobClass classify_job(const Job& job);
  [[nodiscard]] bool can_start(JobClass job_class) const;

  std::size_t max_worker_count_;
  TimePoint slow_check_cutoff_ = TimePoint::max();
  std::array<std::deque<Job>, ClassCount> waiting_jobs_;
  std::array<std::size_t, ClassCount> running_counts_{};
};

}  // namespace tocsin
