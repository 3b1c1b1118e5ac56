#pragma once

#include "worker/protocol.h"

// A worker's end of its channel to the agent. Every function blocks.
namespace tocsin {

[[nodiscard]] Result<worker_protocol::Setup> receive_worker_setup(int channel);
void send_worker_report(int channel, const worker_protocol::Report& report);
// Sends an error to the agent, or else to stderr. Returns the exit status.
[[nodiscard]] int report_worker_exit(int channel, const Result<>& status);

}  // namespace tocsin
