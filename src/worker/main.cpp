// tocsin-worker: confines itself, then runs the agent's sandbox jobs for one build of one service.
#include <fmt/core.h>

#include "platform/clock.h"
#include "platform/linux/process/child_process.h"
#include "platform/linux/process/process_control.h"
#include "platform/message_framing.h"
#include "platform/system_load.h"
#include "worker/job_runner.h"
#include "worker/protocol.h"

namespace tocsin {
namespace {

constexpr Duration kReplenishDelay = std::chrono::seconds(3);
constexpr Duration kEmptyPoolReplenishDelay = std::chrono::milliseconds(300);
constexpr std::size_t kReplicasPerCheck = 2;

Result<worker_protocol::Setup> receive_setup() {
  TOCSIN_ASSIGN_OR_RETURN(payload, receive_message(kChannelDescriptor));
  worker_protocol::Setup setup;
  if (!setup.ParseFromString(payload) || setup.version() != kWorkerProtocolVersion) {
    return make_error("the agent sent worker protocol version={}, expected {}", setup.version(),
                      kWorkerProtocolVersion);
  }
  return setup;
}

// A failure means that the agent is gone, which the next receive_message reports.
void send_report(const worker_protocol::Report& report) {
  std::ignore = send_message(kChannelDescriptor, report.SerializeAsString());
}

// Replacing a replica costs more CPU than a check. That work waits while an alert is saved and
// flooded, and for as long as the warm replicas suffice for another check.
Duration get_replenish_delay(const worker_protocol::Job& last_job, std::size_t warm_count,
                             TimePoint flood_end_time) {
  if ((last_job.has_check() || last_job.has_analysis()) && warm_count >= kReplicasPerCheck) {
    return kReplenishDelay;
  }
  return std::clamp(flood_end_time - get_current_time(), Duration::zero(),
                    warm_count > 0 ? kReplenishDelay : kEmptyPoolReplenishDelay);
}

// Returns when the agent closes the channel.
void serve_jobs(ReplicaPool& replicas, const worker_protocol::Setup& setup) {
  TimePoint flood_end_time;
  JobRunner runner(replicas, setup, [&](const worker_protocol::Report& report) {
    if (!report.filter().empty()) flood_end_time = get_current_time() + kReplenishDelay;
    send_report(report);
  });
  // Without a free core, the full warm-up would delay the catch-up of a restarted host.
  bool is_warm_up_deferred = setup.is_primary() && is_cpu_saturated();
  runner.prepare_worker(setup.is_primary(),
                        is_warm_up_deferred ? WarmUpScope::Probe : WarmUpScope::Full);
  const TimePoint warm_up_time =
      is_warm_up_deferred ? get_current_time() + kReplenishDelay : TimePoint();
  worker_protocol::Job job;
  while (true) {
    if (get_current_time() >= flood_end_time || replicas.get_warm_count() == 0) {
      replicas.recycle_replicas();
    }
    const Duration delay =
        get_replenish_delay(job, replicas.get_warm_count(), std::max(flood_end_time, warm_up_time));
    if (!wait_until_readable(kChannelDescriptor, delay)) {
      // The next job starts a replica itself, and reports the error if it persists.
      std::ignore = replicas.replenish(kChannelDescriptor);
      if (is_warm_up_deferred && !wait_until_readable(kChannelDescriptor, Duration::zero())) {
        is_warm_up_deferred = false;
        runner.complete_warm_up();
        continue;
      }
      if (!wait_until_readable(kChannelDescriptor, kReplenishDelay - delay)) reset_trace_heap();
    }
    const Result<Bytes> payload = receive_message(kChannelDescriptor);
    if (!payload || !job.ParseFromString(*payload)) return;
    runner.run_job(job);
  }
}

Result<> run_worker() {
  raise_descriptor_limit();
  TOCSIN_ASSIGN_OR_RETURN(spec, receive_replica_spec(kChannelDescriptor));
  TOCSIN_ASSIGN_OR_RETURN(setup, receive_setup());
  ReplicaPoolOptions options{.confine_caller = true};
  if (!setup.is_primary()) options.warm_count = 1;
  TOCSIN_ASSIGN_OR_RETURN(replicas, ReplicaPool::create(std::move(spec), options));
  serve_jobs(*replicas, setup);
  return {};
}

}  // namespace
}  // namespace tocsin

int main() {
  const tocsin::Result<> status = tocsin::run_worker();
  if (status) return 0;
  tocsin::worker_protocol::Report report;
  report.set_error(status.error().message);
  if (!tocsin::send_message(tocsin::kChannelDescriptor, report.SerializeAsString())) {
    fmt::print(stderr, "tocsin-worker (a helper that `tocsin agent` starts): {}\n", report.error());
  }
  return 1;
}
