#include "worker/worker_channel.h"

#include "platform/message_framing.h"

namespace tocsin {

Result<worker_protocol::Setup> receive_worker_setup(int channel) {
  TOCSIN_ASSIGN_OR_RETURN(payload, receive_message(channel));
  worker_protocol::Setup setup;
  if (!setup.ParseFromString(payload) || setup.version() != kWorkerProtocolVersion) {
    return make_error("the agent sent worker protocol version={}, expected {}", setup.version(),
                      kWorkerProtocolVersion);
  }
  return setup;
}

// A failure means that the agent is gone, which the next receive_message reports.
void send_worker_report(int channel, const worker_protocol::Report& report) {
  std::ignore = send_message(channel, report.SerializeAsString());
}

int report_worker_exit(int channel, const Result<>& status) {
  if (status) return 0;
  worker_protocol::Report report;
  report.set_error(status.error().message);
  if (!send_message(channel, report.SerializeAsString())) {
    fmt::print(stderr, "tocsin-worker (a helper that `tocsin agent` starts): {}\n", report.error());
  }
  return 1;
}

}  // namespace tocsin
