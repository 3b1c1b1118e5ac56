#pragma once

#include "platform/linux/network/replica_network.h"
#include "platform/linux/process/process_control.h"
#include "supervisor/service_monitor.h"
#include "tests/sandbox/fixture_pool.h"
#include "tests/support/wait_until.h"

namespace tocsin {

inline const Path kSampleLibrary = "/usr/lib/x86_64-linux-gnu/libseccomp.so.2";

inline SupervisorSettings make_fixture_settings(const std::string& model = "single",
                                                const std::string& program = kFixtureService) {
  return {"fixture", model == "udp" ? Protocol::Udp : Protocol::Tcp, {program, model, "{port}"}};
}

// Returns the first reply, which is empty if the connection fails or closes.
inline Bytes send_request(const Endpoint& endpoint, ByteView request,
                          Protocol protocol = Protocol::Tcp,
                          Duration reply_timeout = kTestTimeout) {
  const FileDescriptor client = require_value(create_replay_client(protocol));
  pollfd writable{client.get(), POLLOUT, 0};
  if (!connect_to_ipv4(client.get(), endpoint) || !poll_descriptors({&writable, 1}, kTestTimeout) ||
      !send_available(client.get(), request) || !wait_until_readable(client.get(), reply_timeout)) {
    return {};
  }
  return receive_available(client.get(), protocol).data;
}

// Stands in for an agent and records its supervisor's events.
struct SupervisedService {
  explicit SupervisedService(const SupervisorSettings& settings)
      : client(require_value(ServiceMonitor::create(
            io_context, settings,
            {[this](const RunningService& event) { starts.push_back(event); },
             [this](const ServiceCrash& event) { crashes.push_back(event); },
             [this](const ServiceExec& event) { execs.push_back(event); },
             [this](const std::string& reason) { stop_reasons.push_back(reason); },
             [this](const ExecutionFilterHit& hit) { filter_hits.push_back(hit); }}))) {}

  // Returns the event at `index`. A timeout throws, which fails the test.
  template <typename Event>
  Event wait_for_event(const std::vector<Event>& events, std::size_t index = 0) {
    if (wait_until(io_context, [&] { return events.size() > index; })) return events[index];
    throw std::runtime_error("timeout; stop_reasons=" + testing::PrintToString(stop_reasons));
  }

  RunningService wait_for_start(std::size_t index = 0) { return wait_for_event(starts, index); }

  Bytes run_command(const std::string& command, Duration reply_timeout = kTestTimeout) {
    const RunningService service = wait_for_start();
    return send_request(service.backend, command, ReplicaSpec(service.replica_spec).protocol,
                        reply_timeout);
  }

  asio::io_context io_context;
  std::vector<RunningService> starts;
  std::vector<ServiceCrash> crashes;
  std::vector<ServiceExec> execs;
  std::vector<std::string> stop_reasons;
  std::vector<ExecutionFilterHit> filter_hits;
  std::unique_ptr<ServiceMonitor> client;
};

}  // namespace tocsin
