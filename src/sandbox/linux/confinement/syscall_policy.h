#pragma once

#include "platform/linux/confinement/seccomp.h"

// Seccomp allow-lists. A syscall that is not listed fails with ENOSYS, which makes libraries fall
// back to older interfaces; namespaces decide what the listed ones can reach.
namespace tocsin {

// A replica's seccomp(2) installs a filter only with this value in its unused fourth argument.
inline constexpr std::uint32_t kOwnFilterMarker = 0x746f6373;

// These stop a replica only for SIGKILL, which the replay must tell from one that comes from
// outside.
[[nodiscard]] bool is_signal_syscall(std::uint64_t number, std::uint64_t first_argument);

// Whether a replica's call has failed because of its policy, so that it may succeed on the host.
[[nodiscard]] bool is_refused_syscall(std::uint64_t number, int error_number);

// For a sandbox's init process and its replicas. Those of a service that starts as root can call
// chroot, and stop at the calls that EmulatedCredentials answers.
[[nodiscard]] Result<SeccompProgram> compile_replica_policy(bool starts_as_root = false);

// For the process that owns a pool. Sandboxes inherit it, so it allows whatever they need.
[[nodiscard]] Result<SeccompProgram> compile_pool_owner_policy();

}  // namespace tocsin
