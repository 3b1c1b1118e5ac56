#pragma once

#include <asio/steady_timer.hpp>
#include <memory>
#include <vector>

#include "resources/host_resources.h"
#include "worker/job_queue.h"
#include "worker/worker_pool.h"
#include "worker/worker_process.h"

namespace tocsin {

// The part of WorkerPool that is common to all jobs: it starts, replaces and retires workers,
// assigns jobs to them and retries inconclusive attempts. Worker 0, the primary, exists whenever
// the host's budget has memory for it.
class JobScheduler : public std::enable_shared_from_this<JobScheduler> {
 public:
  JobScheduler(asio::io_context& io_context, WorkerPoolOptions options);

  // Starts the jobs and workers that are due. Call it once after construction.
  void run_schedule();
  void submit_job(Job job);

  // See WorkerPoolOptions::request_libraries.
  bool request_libraries(const WorkerReport& report) const {
    return !report.absent_paths.empty() && options_.request_libraries &&
           options_.request_libraries(report.absent_paths);
  }
  void add_known_bug(const Bug& bug);
  [[nodiscard]] bool is_known_bug(const Bug& bug) const;
  [[nodiscard]] WorkerPoolStatus get_status() const;

 private:
  struct Worker {
    std::shared_ptr<ReplicaReservation> reservation;  // Null if the entry is unused.
    std::unique_ptr<WorkerProcess> process;           // Null until the reservation is granted.
    bool is_ready = false;
    std::optional<Job> job;
    TimePoint last_activity_time;
    std::size_t known_bug_count = 0;
    std::size_t spare_count = 0;  // As last sent.
    CpuPriority priority = CpuPriority::Normal;
    TimePoint slice_end_time;    // While the priority is Urgent.
    Duration urgent_duration{};  // Charged to the quota since cpu_time was read.
    Duration cpu_time{};
  };

  [[nodiscard]] std::vector<std::uint32_t>::const_iterator find_bug_position(const Bug& bug) const;
  void enqueue_job(Job job);
  void assign_job(std::size_t worker_index);
  void reserve_worker(std::size_t worker_index);
  void handle_reservation_change(std::size_t worker_index);
  void spawn_worker(std::size_t worker_index);
  void update_purpose(std::size_t worker_index);
  [[nodiscard]] bool try_take_urgent_slice(Worker& worker);
  // These return the time at which to call them again.
  TimePoint defer_slow_checks(TimePoint current_time);
  TimePoint reserve_needed_worker(TimePoint current_time);
  TimePoint update_priority(std::size_t worker_index, TimePoint current_time);
  TimePoint retire_idle_workers(TimePoint current_time);

  void handle_message(std::size_t worker_index, ByteView payload);
  void handle_report(Worker& worker, WorkerReport report);
  void handle_worker_loss(std::size_t worker_index, const std::string& reason);
  void fail_waiting_jobs(std::size_t worker_index, const std::string& reason);
  void finish_attempt(Worker& worker, WorkerReport report, bool is_worker_lost);
  void deliver_report(const Job& job, WorkerReport report);

  asio::io_context& io_context_;
  HostResources& resources_;
  WorkerPoolOptions options_;
  JobQueue queue_;
  std::vector<Worker> workers_;
  asio::steady_timer timer_;
  TimePoint wake_time_ = TimePoint::max();
  TimePoint next_spawn_time_;
  TimePoint forgery_expiry_time_;
  TimePoint proof_time_ = TimePoint::min();  // Of the latest proof of a new bug.
  Duration spawn_backoff_{};
  Duration run_allowance_{};  // Only the primary worker measures it.
  std::vector<Bug> known_bugs_;
  std::vector<std::uint32_t> sorted_bug_indices_;  // Into known_bugs_.
  WorkerPoolStatus status_;
  std::string replica_error_;  // Why the last job got no replica. Later jobs still try.
};

}  // namespace tocsin
