#pragma once

#include <optional>
#include <string>

#include "platform/process_control.h"
#include "platform/seccomp.h"
#include "supervisor/live_isolation.h"

namespace tocsin {

// Allows everything, stops at the few syscalls that the monitors need, and keeps every descendant
// traced. Other syscalls take the kernel's constant-time path for always-allowed numbers.
[[nodiscard]] Result<SeccompProgram> compile_live_policy();

struct ServiceLaunch {
  ProgramInvocation invocation;
  std::string working_directory;
  std::optional<LiveIsolation> isolation;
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

}  // namespace tocsin
