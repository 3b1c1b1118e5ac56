#include "platform/proxy_confinement.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/netlink.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "platform/linux/confinement/seccomp.h"
#include "platform/linux/network/service_socket.h"

namespace tocsin {
namespace {

constexpr std::array kAllowedCalls = {
    // Sockets and the event loop.
    SCMP_SYS(recvfrom), SCMP_SYS(sendto), SCMP_SYS(recvmsg), SCMP_SYS(sendmmsg), SCMP_SYS(accept4),
    SCMP_SYS(connect), SCMP_SYS(bind), SCMP_SYS(listen), SCMP_SYS(shutdown), SCMP_SYS(close),
    SCMP_SYS(setsockopt), SCMP_SYS(getsockname), SCMP_SYS(epoll_create1), SCMP_SYS(epoll_ctl),
    SCMP_SYS(epoll_wait), SCMP_SYS(epoll_pwait), SCMP_SYS(recvmmsg),
    // Memory.
    SCMP_SYS(brk), SCMP_SYS(mmap), SCMP_SYS(munmap), SCMP_SYS(mremap), SCMP_SYS(madvise),
    // The language runtime and diagnostics.
    SCMP_SYS(clock_gettime), SCMP_SYS(getrandom), SCMP_SYS(futex), SCMP_SYS(write),
    SCMP_SYS(writev), SCMP_SYS(getpid), SCMP_SYS(gettid), SCMP_SYS(rt_sigprocmask),
    SCMP_SYS(rt_sigreturn), SCMP_SYS(sigaltstack), SCMP_SYS(restart_syscall), SCMP_SYS(exit_group),
    // Threads.
    SCMP_SYS(rseq), SCMP_SYS(set_robust_list), SCMP_SYS(sched_getaffinity), SCMP_SYS(exit),
    // LocalPeerInspector.
    SCMP_SYS(pidfd_open), SCMP_SYS(dup3), SCMP_SYS(pread64),
    // SplicePipe.
    SCMP_SYS(pipe2), SCMP_SYS(splice), SCMP_SYS(read), SCMP_SYS(rt_sigaction)};

constexpr scmp_datum_t kSocketTypeMask = 0xf;
// Those of pthread_create.
constexpr std::uint64_t kThreadCloneFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SYSVSEM |
                                            CLONE_SIGHAND | CLONE_THREAD | CLONE_SETTLS |
                                            CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID;

// With it, the socket of a packet queue would also accept changes of the firewall.
Result<> drop_network_administration() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> data{};
  if (syscall(SYS_capget, &header, data.data()) != 0)
    return make_system_error("cannot read the capabilities");
  if ((data[0].permitted & CAP_TO_MASK(CAP_NET_ADMIN)) == 0) return {};
  data[0].effective &= ~CAP_TO_MASK(CAP_NET_ADMIN);
  data[0].permitted &= ~CAP_TO_MASK(CAP_NET_ADMIN);
  if (syscall(SYS_capset, &header, data.data()) == 0) return {};
  return make_system_error("cannot drop CAP_NET_ADMIN");
}

}  // namespace

Result<> confine_proxy_process() {
  TOCSIN_RETURN_IF_ERROR(drop_network_administration());
  using Condition = ArgumentCondition::Kind;
  SeccompPolicy policy(SyscallAction::return_error(EPERM));
  for (const int number : kAllowedCalls) policy.add_rule(kAllowSyscall, number);
  for (const std::uint64_t family : {AF_INET, AF_INET6}) {
    for (const std::uint64_t type : {SOCK_STREAM, SOCK_DGRAM}) {
      policy.add_rule(
          kAllowSyscall, SCMP_SYS(socket),
          {{0, Condition::Equal, family}, {1, Condition::MaskedEqual, type, kSocketTypeMask}});
    }
  }
  policy.add_rule(kAllowSyscall, SCMP_SYS(socket),
                  {{0, Condition::Equal, AF_NETLINK}, {2, Condition::Equal, NETLINK_SOCK_DIAG}});
  policy.add_rule(
      kAllowSyscall, SCMP_SYS(socketpair),
      {{0, Condition::Equal, AF_UNIX}, {1, Condition::MaskedEqual, SOCK_STREAM, kSocketTypeMask}});
  // Threads, but no process or namespace. glibc falls back from clone3, whose flags are unreadable.
  policy.add_rule(SyscallAction::return_error(ENOSYS), SCMP_SYS(clone3));
  policy.add_rule(kAllowSyscall, SCMP_SYS(clone), {{0, Condition::Equal, kThreadCloneFlags}});
  policy.add_rule(kAllowSyscall, SCMP_SYS(mprotect), {{2, Condition::MaskedEqual, 0, PROT_EXEC}});
  for (const std::uint64_t request : {SIOCOUTQ, SIOCATMARK})
    policy.add_rule(kAllowSyscall, SCMP_SYS(ioctl), {{1, Condition::Equal, request}});
  policy.add_rule(kAllowSyscall, SCMP_SYS(getsockopt),
                  {{1, Condition::Equal, IPPROTO_TCP}, {2, Condition::Equal, TCP_INFO}});
  for (const std::uint64_t option : {SO_INCOMING_CPU, SO_MEMINFO, SO_PEERCRED, kPeerPidfdOption}) {
    policy.add_rule(kAllowSyscall, SCMP_SYS(getsockopt),
                    {{1, Condition::Equal, SOL_SOCKET}, {2, Condition::Equal, option}});
  }
  policy.add_rule(kAllowSyscall, SCMP_SYS(fcntl), {{1, Condition::Equal, F_SETPIPE_SZ}});
  policy.add_rule(kAllowSyscall, SCMP_SYS(tgkill),
                  {{0, Condition::Equal, static_cast<std::uint64_t>(getpid())}});  // abort
  policy.add_rule(kAllowSyscall, SCMP_SYS(prlimit64), {{0, Condition::Equal, 0}});
  TOCSIN_ASSIGN_OR_RETURN(program, policy.compile());
  return program.install();
}

}  // namespace tocsin
