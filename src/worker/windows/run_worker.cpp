#include "worker/windows/run_worker.h"

#include "platform/message_framing.h"
#include "platform/windows/network/winsock.h"
#include "verifier/windows/replica_backend.h"
#include "worker/job_runner.h"
#include "worker/worker_channel.h"

namespace tocsin {
namespace {

// A proof, the trial of its execution filter, and a spare.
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
  if (setup.is_primary()) TOCSIN_RETURN_IF_ERROR(replicas->acquire());
  send_worker_report(channel, {});

  ReplicaBackend backend(*replicas);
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
