#pragma once

#include <variant>

#include "execution_filter/execution_filter.h"
#include "sandbox/windows/debug/service_hooks.h"
#include "sandbox/windows/spec/replica_spec.h"
#include "supervisor/events.h"

// The messages between an agent and a tocsin-service-host. The host has the service's account, so
// the agent trusts it no more than the service.
namespace tocsin {

// The first request of each connection. It replaces all filters.
struct HostFilterUpdate {
  std::uint64_t update_id = 0;
  ExecutionFilterSet filters;
};
struct HostKillRequest {};
using HostRequest = std::variant<HostFilterUpdate, ExecDecision, HostKillRequest>;

// The process that has opened the first port has the filters, and accepts input.
struct HostedServer {
  int process_id = 0;
  bool is_main_process = false;  // Otherwise a descendant of it.
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  std::string working_directory;
  std::map<std::string, Digest> code_digests;  // By path.
  Endpoint backend;
  std::vector<BackendRoute> routes;
  DatagramPorts datagram_ports;
};
struct HostFilterReport {
  std::uint64_t update_id = 0;
  std::map<BugId, std::string> failures;
};
struct HostedStop {
  std::string reason;
  bool is_final = false;     // The main process has ended, and the host awaits a disconnection.
  bool has_crashed = false;  // And no stop of the service had begun.
};
using HostEvent = std::variant<HostedServer, HostFilterReport, HostedStop, ServiceCrash,
                               ServiceExec, ExecutionFilterHit, ExecQuery>;

[[nodiscard]] Bytes encode_host_request(const HostRequest& request);
[[nodiscard]] Result<HostRequest> decode_host_request(ByteView payload);
[[nodiscard]] Bytes encode_host_event(const HostEvent& event);
// Every endpoint of the result is on loopback, and every path is an absolute one on a drive.
[[nodiscard]] Result<HostEvent> decode_host_event(ByteView payload);

}  // namespace tocsin
