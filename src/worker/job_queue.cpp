#include "worker/job_queue.h"

#include <algorithm>
#include <numeric>

namespace tocsin {

CpuPriority get_job_priority(const Job& job) {
  const bool is_first_attempt = job.request.budget_level() == 0;
  if (job.is_filter_pending ||
      (job.kind == JobKind::Check && (is_first_attempt || job.has_many_senders)))
    return CpuPriority::Urgent;
  if (job.kind == JobKind::Analysis)
    return is_first_attempt ? CpuPriority::Urgent : CpuPriority::Normal;
  // A harmless request waits for these, and they trace only briefly or have paused a live call.
  if (job.request.has_call_review() || job.request.limits_traces()) return CpuPriority::Normal;
  // A lower priority may be why an earlier attempt timed out.
  return job.kind == JobKind::Test || job.has_failed_before ? CpuPriority::Normal
                                                            : CpuPriority::Background;
}

JobQueue::JobClass JobQueue::classify_job(const Job& job) {
  const std::uint32_t level = job.request.budget_level();
  switch (job.kind) {
    case JobKind::Check:
      if (level > 0 && job.has_many_senders) return WidelySentCheck;
      return std::array{QuickCheck, SlowCheck, SlowestCheck}.at(level);
    case JobKind::Analysis:
      return level == 0 ? Analysis : SlowAnalysis;
    case JobKind::Test:
      return Test;
    case JobKind::Screening:
      return level == 0 ? QuickScreening : SlowScreening;
    default:
      return Background;
  }
}

bool JobQueue::can_start(JobClass job_class) const {
  if (job_class == QuickCheck) return true;
  if ((job_class == SlowCheck || job_class == SlowestCheck) &&
      waiting_jobs_[job_class].front().queue_time > slow_check_cutoff_) {
    return false;
  }
  const std::size_t other_count = std::reduce(running_counts_.begin() + 1, running_counts_.end());
  if (other_count + 1 >= max_worker_count_) return false;
  const std::size_t limit = job_class == SlowScreening ? max_worker_count_ / 2 : 1;
  return job_class == QuickScreening || running_counts_[job_class] < limit;
}

bool JobQueue::has_capacity(const Job& job) const {
  return waiting_jobs_[classify_job(job)].size() < kMaxJobsPerClass;
}

void JobQueue::add_job(Job job) {
  std::deque<Job>& jobs = waiting_jobs_[classify_job(job)];
  jobs.push_back(std::move(job));
}

const Job* JobQueue::find_next_job(bool is_primary_worker) const {
  for (const std::deque<Job>& jobs : waiting_jobs_) {
    if (jobs.empty() || (is_primary_worker && jobs.front().request.budget_level() > 0)) continue;
    if (can_start(classify_job(jobs.front()))) return &jobs.front();
  }
  return nullptr;
}

std::optional<Job> JobQueue::start_job(bool is_primary_worker) {
  const Job* next_job = find_next_job(is_primary_worker);
  if (next_job == nullptr) return std::nullopt;
  const JobClass job_class = classify_job(*next_job);
  Job job = std::move(waiting_jobs_[job_class].front());
  waiting_jobs_[job_class].pop_front();
  ++running_counts_[job_class];
  return job;
}

void JobQueue::finish_job(const Job& job) { --running_counts_[classify_job(job)]; }

std::deque<Job> JobQueue::remove_waiting_jobs() {
  std::deque<Job> removed_jobs;
  for (std::deque<Job>& jobs : waiting_jobs_) {
    std::ranges::move(jobs, std::back_inserter(removed_jobs));
    jobs.clear();
  }
  return removed_jobs;
}

std::size_t JobQueue::count_waiting_jobs() const {
  std::size_t job_count = 0;
  for (const std::deque<Job>& jobs : waiting_jobs_) job_count += jobs.size();
  return job_count;
}

}  // namespace tocsin
