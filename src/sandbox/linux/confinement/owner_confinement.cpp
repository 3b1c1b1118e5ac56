#include "sandbox/linux/confinement/owner_confinement.h"

#include <cstdlib>

#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/ptrace.h"
#include "platform/local_socket.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/confinement/sandbox_launcher.h"
#include "sandbox/linux/confinement/syscall_policy.h"

namespace tocsin {
namespace {

[[noreturn]] void exit_with_child(int child_id) {
  while (const auto event = wait_for_task_event(0)) {
    if (event->task_id == child_id) std::_Exit(get_exit_status(*event));
  }
  std::_Exit(EXIT_FAILURE);
}

// This holds without seccomp, for the caller and for every sandbox: none of them has a capability
// over its mount namespace or can create another.
Result<> drop_mount_rights(const Path& proc_directory) {
  TOCSIN_RETURN_IF_ERROR(unshare_namespaces(NamespaceSet::User));
  TOCSIN_RETURN_IF_ERROR(map_own_identity(kNobodyIdentity, kNobodyIdentity, proc_directory));
  return forbid_mount_namespaces(proc_directory);
}

}  // namespace

Result<FileDescriptor> confine_pool_owner(ReplicaSpec& spec, const SeccompProgram& replica_policy) {
  TOCSIN_ASSIGN_OR_RETURN(policy, compile_pool_owner_policy());
  const UserIdentity outer_identity = get_effective_identity();
  // getppid cannot show the death of a parent outside the PID namespace; this socket pair does.
  TOCSIN_ASSIGN_OR_RETURN(liveness, create_socket_pair());
  TOCSIN_ASSIGN_OR_RETURN(child_id, fork_into_namespaces(NamespaceSet::All));
  if (child_id != 0) {
    close_other_descriptors({liveness.first.get()});
    exit_with_child(child_id);
  }
  liveness.first.reset();
  set_parent_death_signal();
  if (wait_until_readable(liveness.second.get(), Duration::zero())) std::_Exit(EXIT_FAILURE);

  detach_from_terminal();
  TOCSIN_RETURN_IF_ERROR(map_own_identity(kNobodyIdentity, outer_identity));
  // In the host's /proc, a look-up of sys/user takes longer for each user namespace that made one.
  TOCSIN_RETURN_IF_ERROR(mount_proc("/proc", /*is_read_only=*/false));
  TOCSIN_ASSIGN_OR_RETURN(full_proc, open_proc_directory());
  TOCSIN_ASSIGN_OR_RETURN(writable_proc, open_detached_proc());
  TOCSIN_RETURN_IF_ERROR(enter_replica_root(spec, RootPurpose::PoolOwner));
  spec.has_runtime_overlays = true;
  for (auto& [path, file] : spec.files) {
    if (!file.descriptor) continue;
    TOCSIN_ASSIGN_OR_RETURN(descriptor, open_regular_file(path));
    file.descriptor = std::make_shared<const FileDescriptor>(std::move(descriptor));
  }
  TOCSIN_ASSIGN_OR_RETURN(
      launcher_socket, start_sandbox_launcher(spec, replica_policy, policy, writable_proc.get()));
  TOCSIN_RETURN_IF_ERROR(drop_mount_rights(fmt::format("/proc/self/fd/{}", full_proc.get())));
  TOCSIN_RETURN_IF_ERROR(drop_all_capabilities());
  TOCSIN_RETURN_IF_ERROR(policy.install());
  return launcher_socket;
}

}  // namespace tocsin
