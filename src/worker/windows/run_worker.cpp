#include "worker/windows/run_worker.h"

#include "platform/message_framing.h"
#include "platform/windows/network/winsock.h"
#include "verifier/windows/replica_backend.h"
#include "worker/job_runner.h"
#include "worker/worker_channel.h"

namespace tocsin {
namespace {

// A proof, its audit, and the trial of its execution filter.
constexpr std::size_t kPrimaryWarmCount = 5;
// Starting replicas costs more CPU than a check, so it waits while an alert is saved and flooded.
constexpr Duration kReplenishDelay = std::chrono::milliseconds(100);

Result<> serve_jobs(const HelperContext& context) {
  const int channel = context.agent_channel;
  TOCSIN_ASSIGN_OR_RETURN(source, context.prepare_replicas(channel));
  TOCSIN_ASSIGN_OR_RETURN(setup, receive_worker_setup(channel));
  TOCSIN_ASSIGN_OR_RETURN(
      replicas, ReplicaPool::create(std::move(source.spec), std::move(source.make_confinement),
                                    setup.is_primary() ? kPrimaryWarmCount : 2));
  ReplicaBackend backend(*replicas);
  TOCSIN_ASSIGN_OR_RETURN(start, setup.is_primary() ? backend.audit_start() : ReplayAudit());
  worker_protocol::Report setup_report;
  setup_report.set_has_start_gap(start.gap.has_value());
  setup_report.mutable_unknown_paths()->Add(start.unknown_paths.begin(), start.unknown_paths.end());
  send_worker_report(channel, setup_report);

  JobRunner runner(backend, setup, /*search_path=*/"", [&](worker_protocol::Report report) {
    report.set_replica_error(backend.get_replica_error());
    send_worker_report(channel, report);
  });
  for (worker_protocol::Job job;; runner.run_job(job)) {
    if (!wait_until_readable(channel, kReplenishDelay)) replicas->recycle_replicas();
    const Result<Bytes> payload = receive_message(channel);
    if (!payload || !job.ParseFromString(*payload)) return {};
  }
}

}  // namespace

int run_worker(const HelperContext& context) {
  const int exit_status = report_worker_exit(context.agent_channel, serve_jobs(context));
  finish_sending(context.agent_channel);
  return exit_status;
}

}  // namespace tocsin
