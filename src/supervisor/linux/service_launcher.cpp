#include "supervisor/linux/service_launcher.h"

#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "execution_filter/linux/signal_state_restorer.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/process/ptrace.h"
#include "platform/local_socket.h"
#include "sandbox/linux/confinement/syscall_effects.h"
#include "supervisor/linux/self_connection.h"
#include "supervisor/linux/signal_mask.h"

namespace tocsin {
namespace {

constexpr int kLaunchFailureStatus = 127;

// Forks at once and for each byte on `socket`. Succeeds in each child, and never in the caller.
Result<> run_init_process(const LiveIsolation& isolation, int socket) {
  reap_children_automatically();
  std::vector<int> kept_descriptors = list_inheritable_descriptors();
  kept_descriptors.push_back(socket);
  close_other_descriptors(std::move(kept_descriptors));
  IsolationMounts mounts(isolation);
  TOCSIN_RETURN_IF_ERROR(mounts.apply_isolation());
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(service_id, fork_into_namespaces(NamespaceSet::None));
    if (service_id == 0) return {};
    TOCSIN_RETURN_IF_ERROR(mounts.maintain_isolation(socket));
    TOCSIN_RETURN_IF_ERROR(receive_exactly(socket, 1));
    kill_all_children();
  }
}

// Returns only on failure.
Result<> run_child(const ServiceLaunch& launch, const SeccompProgram& policy, int socket) {
  // The parent writes once this process is traced; end of stream means that the parent has died.
  TOCSIN_RETURN_IF_ERROR(receive_exactly(socket, 1));
  // kill(0, ...) must not reach the supervisor, which it would even across PID namespaces.
  detach_from_terminal();
  if (launch.isolation) TOCSIN_RETURN_IF_ERROR(run_init_process(*launch.isolation, socket));
  TOCSIN_RETURN_IF_ERROR(enter_directory(launch.working_directory));
  TOCSIN_RETURN_IF_ERROR(policy.install());
  restore_inherited_signals();
  return tl::make_unexpected(exec_program(launch.invocation));
}

// Without this call the supervisor could neither confine the service's bind nor see it listen.
Result<> check_descriptor_access(int process_id, int descriptor) {
  if (duplicate_task_descriptor(process_id, process_id, descriptor).is_valid()) return {};
  return make_system_error("the unit or container must allow pidfd_getfd, which failed");
}

}  // namespace

Result<SeccompProgram> compile_live_policy(bool translates_port) {
  using Condition = ArgumentCondition::Kind;
  SeccompPolicy policy(kAllowSyscall);
  policy.add_rules(kTraceSyscall, {SYS_execve, SYS_execveat, SYS_bind, SYS_listen});
  if (translates_port) policy.add_rule(kTraceSyscall, SYS_getsockname);
  // These two also serve the effect monitor.
  add_self_connection_rules(policy);
  trace_write_calls(policy);
  for (const unsigned option : {SO_ATTACH_REUSEPORT_CBPF, SO_ATTACH_REUSEPORT_EBPF}) {
    policy.add_rule(kTraceSyscall, SYS_setsockopt,
                    {{1, Condition::MaskedEqual, SOL_SOCKET}, {2, Condition::MaskedEqual, option}});
  }
  // Reading without consuming.
  policy.add_rule(kTraceSyscall, SYS_recvfrom, {{3, Condition::AllBitsSet, MSG_PEEK}});
  policy.add_rule(kTraceSyscall, SYS_recvmsg, {{2, Condition::AllBitsSet, MSG_PEEK}});
  policy.add_rule(kTraceSyscall, SYS_recvmmsg, {{3, Condition::AllBitsSet, MSG_PEEK}});
  // Loading a library.
  policy.add_rule(
      kTraceSyscall, SYS_mmap,
      {{2, Condition::AllBitsSet, PROT_EXEC}, {3, Condition::AllBitsClear, MAP_ANONYMOUS}});
  // Installing a seccomp filter, which also applies to the calls that patching injects.
  policy.add_rule(kTraceSyscall, SYS_prctl, {{0, Condition::MaskedEqual, PR_SET_SECCOMP}});
  policy.add_rule(kTraceSyscall, SYS_seccomp,
                  {{1, Condition::AllBitsClear, SECCOMP_FILTER_FLAG_NEW_LISTENER}});
  // Locking all mappings, which include those of the checks.
  policy.add_rule(kTraceSyscall, SYS_mlockall, {{0, Condition::AllBitsSet, MCL_CURRENT}});
  // Setting a handler that a check's trap can reset.
  for (const std::uint64_t signal_number : kCheckSignals) {
    policy.add_rule(kTraceSyscall, SYS_rt_sigaction,
                    {{0, Condition::MaskedEqual, signal_number}, {1, Condition::NotEqual, 0}});
  }
  policy.deny_tracing_bypasses();
  return policy.compile();
}

Result<LaunchedService> launch_service(const ServiceLaunch& launch, const SeccompProgram& policy) {
  TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
  set_dumpable(true);  // The child inherits this, and could not be seized without it.
  const Result<int> child_id =
      fork_into_namespaces(launch.isolation ? NamespaceSet::UserMountPid : NamespaceSet::None);
  if (child_id == 0) {
    sockets.first.reset();
    const Result<> result = run_child(launch, policy, sockets.second.get());
    std::ignore = send_all(sockets.second.get(), result.error().message);
    std::_Exit(kLaunchFailureStatus);
  }
  set_dumpable(false);
  TOCSIN_RETURN_IF_ERROR(child_id);
  const Result<> released =
      (launch.isolation ? map_identities_unchanged(*child_id) : Result<>())
          .and_then([&] { return seize_process(*child_id); })
          .and_then([&] { return check_descriptor_access(*child_id, sockets.second.get()); })
          .and_then([&] { return send_all(sockets.first.get(), "+"); });
  if (released) return LaunchedService{*child_id, std::move(sockets.first)};
  signal_process(*child_id, SIGKILL);
  wait_for_all_children();
  return forward_error(released);
}

IdleInitProcess::~IdleInitProcess() {
  if (launched_.process_id == 0) return;
  signal_process(launched_.process_id, SIGKILL);
  wait_for_all_children();
}

Result<LaunchedService> IdleInitProcess::relaunch_service() {
  TOCSIN_RETURN_IF_ERROR(send_all(launched_.error_socket.get(), "+"));
  return std::exchange(launched_, {});
}

}  // namespace tocsin
