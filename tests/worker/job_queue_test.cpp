#include "worker/job_queue.h"

#include <gtest/gtest.h>

namespace tocsin {
namespace {

Job make_job(JobKind kind, std::uint32_t budget_level = 0) {
  Job job{.kind = kind};
  job.request.set_budget_level(budget_level);
  return job;
}

TEST(JobQueue, starts_jobs_in_order_of_priority) {
  JobQueue queue(8);
  const std::vector kinds = {JobKind::Check, JobKind::Analysis, JobKind::Screening,
                             JobKind::Shadow};
  for (std::size_t index = kinds.size(); index-- > 0;) queue.add_job(make_job(kinds[index]));
  for (const JobKind expected : kinds) EXPECT_EQ(queue.start_job(false)->kind, expected);
}

TEST(JobQueue, screening_leaves_one_worker_and_queue_capacity_for_checks) {
  JobQueue queue(3);
  while (queue.has_capacity(make_job(JobKind::Screening))) {
    queue.add_job(make_job(JobKind::Screening));
  }
  EXPECT_TRUE(queue.has_capacity(make_job(JobKind::Check)));
  EXPECT_TRUE(queue.start_job(true));
  EXPECT_TRUE(queue.start_job(false));
  EXPECT_FALSE(queue.start_job(false));
  queue.add_job(make_job(JobKind::Check));
  EXPECT_EQ(queue.start_job(false)->kind, JobKind::Check);
}

TEST(JobQueue, runs_slow_checks_one_at_a_time_and_not_on_primary_worker) {
  JobQueue queue(8);
  queue.add_job(make_job(JobKind::Check, 1));
  queue.add_job(make_job(JobKind::Check, 1));
  EXPECT_FALSE(queue.start_job(true));
  queue.set_slow_check_cutoff(TimePoint::min());
  EXPECT_FALSE(queue.start_job(false));
  queue.set_slow_check_cutoff(TimePoint::max());
  const std::optional<Job> first_job = queue.start_job(false);
  EXPECT_FALSE(queue.start_job(false));
  queue.finish_job(first_job.value());
  EXPECT_TRUE(queue.start_job(false));
}

TEST(JobQueue, does_not_defer_slow_check_with_many_senders) {
  JobQueue queue(4);
  queue.set_slow_check_cutoff(TimePoint::min());
  queue.add_job(make_job(JobKind::Check, 1));
  Job job = make_job(JobKind::Check, 1);
  job.has_many_senders = true;
  queue.add_job(job);
  EXPECT_TRUE(queue.start_job(false).value().has_many_senders);
  EXPECT_FALSE(queue.start_job(false));
}

}  // namespace
}  // namespace tocsin
