#pragma once

#include <optional>
#include <string>

#include "platform/linux/confinement/seccomp.h"
#include "platform/linux/process/process_control.h"
#include "supervisor/linux/live_isolation.h"

namespace tocsin {

// Allows everything, stops at the few syscalls that the monitors need, and keeps every descendant
// traced. Other syscalls take the kernel's constant-time path for always-allowed numbers.
[[nodiscard]] Result<SeccompProgram> compile_live_policy(bool translates_port = false);

struct ServiceLaunch {
  ProgramInvocation invocation;
  std::string working_directory;
  std::optional<LiveIsolation> isolation;

  bool operator==(const ServiceLaunch&) const = default;
};

struct LaunchedService {
  // Traced by the caller. With isolation it is an init process whose only child is the service.
  int process_id = 0;
  // If the launch fails in the child, the reason can be read from here after the child has ended.
  FileDescriptor error_socket;
};

// Also makes the caller non-dumpable, so that a service with the same user cannot tamper with it.
// No process of an earlier launch may exist.
[[nodiscard]] Result<LaunchedService> launch_service(const ServiceLaunch& launch,
                                                     const SeccompProgram& policy);

// The init process of an isolated service that has ended. It can start the service again in the
// same namespaces, which needs no mount operation. Each of those takes a machine-wide lock.
class IdleInitProcess {
 public:
  explicit IdleInitProcess(LaunchedService launched) : launched_(std::move(launched)) {}
  IdleInitProcess(const IdleInitProcess&) = delete;
  IdleInitProcess& operator=(const IdleInitProcess&) = delete;
  // Unless the service was relaunched, kills and reaps every process of the namespaces.
  ~IdleInitProcess();

  // Repeats the original launch, after every other process of the namespaces has ended. Call it at
  // most once.
  [[nodiscard]] Result<LaunchedService> relaunch_service();

 private:
  LaunchedService launched_;
};

}  // namespace tocsin
