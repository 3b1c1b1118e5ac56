// tocsin-worker: confines itself, then runs the agent's sandbox jobs for one build of one service.
#include <fmt/core.h>
#include <unistd.h>

#include "effects/linux/effect_hooks.h"
#include "platform/child_process.h"
#include "platform/clock.h"
#include "platform/heap.h"
#include "platform/linux/process/process_control.h"
#include "platform/message_framing.h"
#include "platform/random.h"
#include "platform/system_load.h"
#include "resources/system_resources.h"
#include "verifier/linux/replica_backend.h"
#include "worker/job_runner.h"
#include "worker/worker_channel.h"

namespace tocsin {
namespace {

constexpr Duration kReplenishDelay = std::chrono::seconds(3);
constexpr Duration kEmptyPoolReplenishDelay = std::chrono::milliseconds(300);
constexpr Duration kTracerIdleTimeout = std::chrono::seconds(10);
constexpr Duration kSaturationPollInterval = std::chrono::seconds(1);

// How long after an alert a saturated CPU can defer replenishment. All hosts get an alert at once,
// so with one fixed timeout, those that share cores would start their replicas together.
Duration draw_deferral_timeout() {
  constexpr Duration kMinTimeout = std::chrono::seconds(15);
  constexpr Duration kMaxJitter = std::chrono::seconds(45);
  return kMinTimeout + Duration(generate_random_uint64() % kMaxJitter.count());
}

std::string get_search_path(const ReplicaSpec& spec) {
  constexpr std::string_view kPrefix = "PATH=";
  const auto variable = std::ranges::find_if(
      spec.environment, [&](const auto& entry) { return entry.starts_with(kPrefix); });
  return variable == spec.environment.end() ? "" : variable->substr(kPrefix.size());
}

// Returns when the agent closes the channel.
void serve_jobs(ReplicaPool& replicas, const worker_protocol::Setup& setup) {
  ReplicaBackend backend(replicas);
  // Starting a replica costs more CPU than a check. That work waits while an alert is saved and
  // flooded, and while a restarted host without a free core catches up.
  TimePoint replenish_time =
      is_cpu_saturated() ? get_current_time() + kReplenishDelay : TimePoint();
  TimePoint deferral_deadline;
  worker_protocol::Report setup_report;
  const auto sample_memory = [&] {
    setup_report.set_replica_bytes(
        std::max(setup_report.replica_bytes(), read_helper_memory(getpid())));
  };
  backend.set_run_allowance(Duration(setup.run_allowance_nanoseconds()));
  const Result<> status = setup.is_primary() ? backend.warm_up(sample_memory) : Result<>();
  if (!status) setup_report.set_error(status.error().message);
  setup_report.set_run_allowance_nanoseconds(backend.get_profile().run_allowance.count());
  const ReplayAudit& start_audit = replicas.get_start_audit();
  setup_report.set_has_start_gap(start_audit.gap.has_value());
  setup_report.mutable_unknown_paths()->Add(start_audit.unknown_paths.begin(),
                                            start_audit.unknown_paths.end());
  // After a failure the next job starts a replica itself, and reports the error if it persists.
  auto replenish_pool = [&, is_prepared = !setup.is_primary()](int interrupt_descriptor) mutable {
    if (!replicas.replenish(interrupt_descriptor) || is_prepared ||
        wait_until_readable(kChannelDescriptor, {})) {
      return;
    }
    is_prepared = true;
    backend.prepare_first_check();
    std::ignore = replicas.replenish(interrupt_descriptor);
  };
  if (setup.is_primary() && replenish_time == TimePoint()) replenish_pool(-1);
  send_worker_report(kChannelDescriptor, setup_report);

  worker_protocol::Job job;
  JobRunner runner(backend, setup, get_search_path(replicas.get_spec()),
                   [&](worker_protocol::Report report) {
                     if (!report.filter().empty() && !job.has_derivation()) {
                       replenish_time = get_current_time() + kReplenishDelay;
                       deferral_deadline = get_current_time() + draw_deferral_timeout();
                     }
                     report.set_replica_error(backend.get_replica_error());
                     send_worker_report(kChannelDescriptor, report);
                   });
  while (true) {
    const Duration delay =
        std::clamp(replenish_time - get_current_time(), Duration::zero(),
                   replicas.get_warm_count() > 0 ? kReplenishDelay : kEmptyPoolReplenishDelay);
    if (delay == Duration::zero() || !wait_until_readable(kChannelDescriptor, delay)) {
      if (get_current_time() < deferral_deadline && replicas.get_warm_count() > 0 &&
          is_cpu_saturated()) {
        replenish_time = get_current_time() + kSaturationPollInterval;
        continue;
      }
      replicas.recycle_replicas();
      replenish_pool(kChannelDescriptor);
      if (!wait_until_readable(kChannelDescriptor, kTracerIdleTimeout)) backend.release_tracer();
    }
    const Result<Bytes> payload = receive_message(kChannelDescriptor);
    if (!payload || !job.ParseFromString(*payload)) return;
    job.has_spare_count() ? replicas.set_warm_count(1 + job.spare_count()) : runner.run_job(job);
  }
}

Result<> run_worker() {
  raise_descriptor_limit();
  maximize_oom_score();
  request_short_time_slice();
  TOCSIN_ASSIGN_OR_RETURN(spec, receive_replica_spec(kChannelDescriptor));
  TOCSIN_ASSIGN_OR_RETURN(setup, receive_worker_setup(kChannelDescriptor));
  if (setup.is_background()) set_thread_priority(CpuPriority::Background);
  prepare_effect_replicas(spec);
  const ReplicaPoolOptions options{.warm_count = 1 + setup.spare_count(),
                                   .has_spare = setup.is_primary(),
                                   .audits_start = true,
                                   .confine_caller = true};
  release_free_heap();  // Each process that is forked from here on would keep those pages.
  TOCSIN_ASSIGN_OR_RETURN(replicas, ReplicaPool::create(std::move(spec), options));
  serve_jobs(*replicas, setup);
  return {};
}

}  // namespace
}  // namespace tocsin

int main() { return tocsin::report_worker_exit(tocsin::kChannelDescriptor, tocsin::run_worker()); }
