// A stand-in for tocsin-worker that fails each job in the way that its argument names.
#include <thread>

#include "platform/child_process.h"
#include "platform/message_framing.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "worker/protocol.h"

namespace tocsin {
namespace {

Result<worker_protocol::Job> receive_job() {
  worker_protocol::Job job;
  do {
    TOCSIN_ASSIGN_OR_RETURN(payload, receive_message(kChannelDescriptor));
    job.ParseFromString(payload);
  } while (job.has_spare_count());
  return job;
}

Result<> run_worker(std::string_view fault) {
  TOCSIN_RETURN_IF_ERROR(receive_replica_spec(kChannelDescriptor));
  TOCSIN_RETURN_IF_ERROR(receive_message(kChannelDescriptor));
  TOCSIN_RETURN_IF_ERROR(send_message(kChannelDescriptor, ""));
  TOCSIN_ASSIGN_OR_RETURN(job, receive_job());
  if (fault == "none") TOCSIN_RETURN_IF_ERROR(send_message(kChannelDescriptor, ""));
  if (fault == "none" || fault == "hang") std::this_thread::sleep_for(std::chrono::hours(1));
  if (fault == "exit" || (fault == "exit-while-tracing" && job.use_tracing())) return {};
  if (fault == "garble") return send_message(kChannelDescriptor, "\xff\xff");
  worker_protocol::Report report;
  if (fault == "no-replica") {
    report.set_native_run_count(1);
    report.set_error("no replica");
    report.set_replica_error("no replica");
    while (send_message(kChannelDescriptor, report.SerializeAsString()) && receive_job()) {
    }
    return {};
  }
  // Any other fault reports a proof, and exits before the filter.
  *report.mutable_bug() = encode_bug({.code_location = "toy+0x1"});
  report.set_is_filter_pending(true);
  return send_message(kChannelDescriptor, report.SerializeAsString());
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  return argument_count == 2 && tocsin::run_worker(arguments[1]) ? 0 : 1;
}
