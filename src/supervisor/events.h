#pragma once

#include <optional>
#include <string>

#include "common/digest.h"
#include "common/endpoint.h"
#include "common/time.h"
#include "sandbox/opaque_replica_spec.h"
#include "sandbox/replay_outcome.h"

namespace tocsin {

class SharedFlag;

// A live service that accepts input.
struct RunningService {
  BuildId build_id;
  OpaqueReplicaSpec replica_spec;
  Endpoint backend;  // Where the guard connects.
  int process_id = 0;
  // Cleared once the service may run another build; see BuildFlag. May be null.
  std::shared_ptr<const SharedFlag> build_flag;
  std::vector<BackendRoute> routes;
  // Ports of an attached service that its replicas do not open, such as "tcp port=21000".
  std::vector<std::string> unprotected_ports{};
  std::string monitor_version = TOCSIN_VERSION;  // Of the reporting process. Empty before 0.6.0.
  std::string tls_error{};  // Why no TLS secret is exported, if it may use TLS.
  // Each completes "the service ...", for a port on which it differs from its table.
  std::vector<std::string> port_warnings{};
  // Of an attached service: the latest start that the kernel has recorded and this report covers.
  TimePoint start_time{};
};

// A task of the live service faulted or aborted. A fault from which its handler recovers is not
// reported.
struct ServiceCrash {
  TimePoint time;
  int process_id = 0;
  int signal_number = 0;
  std::optional<BadControlTransfer> transfer;
};

// A task of the live service called execve after the service became ready. The call proceeds.
struct ServiceExec {
  TimePoint time;
  int process_id = 0;
  ObservedExec call;
};

}  // namespace tocsin
