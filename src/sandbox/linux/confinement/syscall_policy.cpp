#include "sandbox/linux/confinement/syscall_policy.h"

#include <fcntl.h>
#include <linux/netlink.h>
#include <linux/seccomp.h>
#include <linux/sockios.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "sandbox/linux/confinement/syscall_effects.h"

namespace tocsin {
namespace {

using Condition = ArgumentCondition::Kind;

// A replica has one user and one process group. These calls appear to succeed, so that a service
// that drops privileges or daemonises still starts.
constexpr std::initializer_list<int> kIdentitySyscalls = {
    SYS_setfsuid, SYS_setfsgid, SYS_chown, SYS_fchown, SYS_lchown, SYS_fchownat, SYS_setpgid};
constexpr std::initializer_list<int> kCredentialChangeSyscalls = {
    SYS_setuid,    SYS_setgid,    SYS_setreuid, SYS_setregid, SYS_setresuid,
    SYS_setresgid, SYS_setgroups, SYS_setsid,   SYS_capset};
constexpr std::initializer_list<int> kCredentialQuerySyscalls = {
    SYS_getuid,    SYS_geteuid,   SYS_getgid,  SYS_getegid, SYS_getresuid,
    SYS_getresgid, SYS_getgroups, SYS_getpgrp, SYS_getpgid, SYS_getsid};

// They only tune the scheduling or placement of the service, or flush the host's file systems.
constexpr std::initializer_list<int> kTuningSyscalls = {
    SYS_sched_setscheduler, SYS_sched_setparam, SYS_sched_setattr, SYS_ioprio_set,
    SYS_set_mempolicy,      SYS_mbind,          SYS_sync,          SYS_syncfs};

// The replay observes these, and readiness follows from bind and listen.
constexpr std::initializer_list<int> kObservedSyscalls = {
    SYS_execve,       SYS_execveat,        SYS_bind,         SYS_listen,        SYS_signalfd,
    SYS_signalfd4,    SYS_shmget,          SYS_inotify_init, SYS_inotify_init1, SYS_mq_open,
    SYS_mq_timedsend, SYS_mq_timedreceive, SYS_connect};

// Each syscall that sends or arranges a signal, and the index of its signal argument.
constexpr auto kSignalSyscalls = std::to_array<std::pair<int, unsigned>>(
    {{SYS_kill, 1}, {SYS_tkill, 1}, {SYS_tgkill, 2}, {SYS_rt_sigqueueinfo, 1}, {SYS_prctl, 1}});

void allow_files(SeccompPolicy& policy) {
  policy.add_rules(kAllowSyscall, {SYS_read, SYS_write, SYS_readv, SYS_pread64, SYS_pwrite64,
                                   SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2, SYS_lseek,
                                   SYS_sendfile, SYS_splice, SYS_tee, SYS_copy_file_range});
  policy.add_rules(kAllowSyscall,
                   {SYS_open, SYS_openat, SYS_openat2, SYS_creat, SYS_close, SYS_close_range,
                    SYS_dup, SYS_dup2, SYS_dup3, SYS_pipe, SYS_pipe2, SYS_writev, SYS_flock});
  // Terminals and descriptor flags, sockets, and the random devices. A file system's own requests,
  // such as those for encryption keys, act on the host even through a read-only mount.
  for (const std::uint64_t type : {int{'T'}, SOCK_IOC_TYPE, int{'R'}}) {
    policy.add_rule(kAllowSyscall, SYS_ioctl, {{1, Condition::MaskedEqual, type << 8, 0xff00}});
  }
  // F_SETLEASE, which delays other processes' open, stays unlisted.
  for (const std::uint64_t command :
       {F_DUPFD,      F_DUPFD_CLOEXEC, F_GETFD,     F_SETFD,     F_GETFL,     F_SETFL,
        F_GETLK,      F_SETLK,         F_SETLKW,    F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW,
        F_GETOWN,     F_SETOWN,        F_GETOWN_EX, F_SETOWN_EX, F_GETSIG,    F_SETSIG,
        F_GETPIPE_SZ, F_SETPIPE_SZ,    F_ADD_SEALS, F_GET_SEALS}) {
    policy.add_rule(kAllowSyscall, SYS_fcntl, {{1, Condition::Equal, command}});
  }
  policy.add_rules(kAllowSyscall, {SYS_stat, SYS_fstat, SYS_lstat, SYS_newfstatat, SYS_statx,
                                   SYS_statfs, SYS_fstatfs, SYS_access, SYS_faccessat,
                                   SYS_faccessat2, SYS_getdents, SYS_getdents64, SYS_readlink,
                                   SYS_readlinkat, SYS_getcwd, SYS_chdir, SYS_fchdir});
  policy.add_rules(kAllowSyscall, {SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_rename, SYS_renameat,
                                   SYS_renameat2, SYS_link, SYS_linkat, SYS_unlink, SYS_unlinkat,
                                   SYS_symlink, SYS_symlinkat, SYS_mknod, SYS_mknodat, SYS_chmod,
                                   SYS_fchmod, SYS_fchmodat, SYS_umask, SYS_utimensat});
  policy.add_rules(kAllowSyscall,
                   {SYS_truncate, SYS_ftruncate, SYS_fallocate, SYS_fsync, SYS_fdatasync,
                    SYS_sync_file_range, SYS_fadvise64, SYS_readahead});
  policy.add_rules(kAllowSyscall, {SYS_utime, SYS_utimes, SYS_futimesat});
  // A replica's file system has no extended attributes.
  policy.add_rules(SyscallAction::return_error(EOPNOTSUPP),
                   {SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, SYS_setxattr, SYS_lsetxattr,
                    SYS_fsetxattr, SYS_listxattr, SYS_llistxattr, SYS_flistxattr, SYS_removexattr,
                    SYS_lremovexattr, SYS_fremovexattr});
  // See emulate_file_syscall.
  policy.add_rules(SyscallAction::return_error(0), {SYS_inotify_add_watch, SYS_inotify_rm_watch});
}

void allow_memory(SeccompPolicy& policy) {
  policy.add_rules(kAllowSyscall, {SYS_brk, SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect,
                                   SYS_madvise, SYS_msync, SYS_mincore, SYS_mlock, SYS_munlock,
                                   SYS_mlockall, SYS_munlockall, SYS_membarrier});
  policy.add_rules(kAllowSyscall,
                   {SYS_shmat, SYS_shmdt, SYS_shmctl, SYS_semget, SYS_semop, SYS_semtimedop,
                    SYS_semctl, SYS_msgget, SYS_msgsnd, SYS_msgrcv, SYS_msgctl});
  policy.add_rules(kAllowSyscall, {SYS_mlock2, SYS_get_mempolicy});
  // As on a processor without protection keys, whose register a checkpoint would have to restore.
  policy.add_rule(SyscallAction::return_error(EINVAL), SYS_pkey_alloc);
  // Huge pages come from a pool of the host.
  policy.add_rule(kAllowSyscall, SYS_memfd_create, {{1, Condition::AllBitsClear, MFD_HUGETLB}});
  policy.add_rules(kAllowSyscall, {SYS_mq_unlink, SYS_mq_notify, SYS_mq_getsetattr});
}

void allow_waiting(SeccompPolicy& policy) {
  policy.add_rules(kAllowSyscall,
                   {SYS_poll, SYS_ppoll, SYS_select, SYS_pselect6, SYS_epoll_create,
                    SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_wait, SYS_epoll_pwait,
                    SYS_epoll_pwait2, SYS_eventfd, SYS_eventfd2, SYS_futex});
  policy.add_rules(kAllowSyscall,
                   {SYS_nanosleep, SYS_clock_nanosleep, SYS_clock_gettime, SYS_clock_getres,
                    SYS_gettimeofday, SYS_time, SYS_times, SYS_alarm, SYS_getitimer, SYS_setitimer,
                    SYS_pause, SYS_restart_syscall});
  // Without CAP_SYS_TIME in the host's user namespace, these only read.
  policy.add_rules(kAllowSyscall, {SYS_adjtimex, SYS_clock_adjtime});
  policy.add_rules(kAllowSyscall, {SYS_timer_create, SYS_timer_settime, SYS_timer_gettime,
                                   SYS_timer_getoverrun, SYS_timer_delete, SYS_timerfd_create,
                                   SYS_timerfd_settime, SYS_timerfd_gettime});
}

void allow_sockets(SeccompPolicy& policy) {
  // AF_VSOCK, for one, is not limited by the network namespace.
  for (const std::uint64_t family : {AF_UNIX, AF_INET, AF_INET6}) {
    policy.add_rule(kAllowSyscall, SYS_socket, {{0, Condition::Equal, family}});
  }
  policy.add_rule(kAllowSyscall, SYS_socket,
                  {{0, Condition::Equal, AF_NETLINK}, {2, Condition::Equal, NETLINK_ROUTE}});
  // PAM accepts only this error, which a kernel without auditing returns.
  policy.add_rule(SyscallAction::return_error(EPROTONOSUPPORT), SYS_socket,
                  {{0, Condition::Equal, AF_NETLINK}, {2, Condition::Equal, NETLINK_AUDIT}});
  policy.add_rule(kAllowSyscall, SYS_socketpair, {{0, Condition::Equal, AF_UNIX}});
  policy.add_rules(kAllowSyscall,
                   {SYS_accept, SYS_accept4, SYS_shutdown, SYS_getsockname, SYS_getpeername,
                    SYS_getsockopt, SYS_setsockopt, SYS_sendto, SYS_recvfrom, SYS_sendmsg,
                    SYS_recvmsg, SYS_sendmmsg, SYS_recvmmsg});
}

void allow_processes(SeccompPolicy& policy) {
  // clone3 stays unlisted, because seccomp cannot read its flags.
  constexpr std::uint64_t kForbiddenCloneFlags = CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWPID |
                                                 CLONE_NEWNET | CLONE_NEWIPC | CLONE_NEWUTS |
                                                 CLONE_NEWCGROUP | CLONE_UNTRACED;
  policy.add_rule(kAllowSyscall, SYS_clone, {{0, Condition::AllBitsClear, kForbiddenCloneFlags}});
  // Daemons that isolate their children in namespaces do without them after this error.
  for (const std::uint64_t flag : {CLONE_NEWPID, CLONE_NEWNET, CLONE_NEWIPC}) {
    policy.add_rule(SyscallAction::return_error(EPERM), SYS_clone,
                    {{0, Condition::AllBitsSet, flag}});
  }
  policy.add_rules(kAllowSyscall, {SYS_fork, SYS_vfork, SYS_exit, SYS_exit_group, SYS_wait4,
                                   SYS_waitid, SYS_set_tid_address, SYS_set_robust_list, SYS_rseq,
                                   SYS_arch_prctl, SYS_prctl, SYS_seccomp});
  policy.add_rules(kAllowSyscall,
                   {SYS_kill, SYS_tkill, SYS_tgkill, SYS_rt_sigaction, SYS_rt_sigprocmask,
                    SYS_rt_sigreturn, SYS_rt_sigpending, SYS_rt_sigsuspend, SYS_rt_sigtimedwait,
                    SYS_rt_sigqueueinfo, SYS_sigaltstack});
  policy.add_rules(kAllowSyscall, {SYS_getpid, SYS_gettid, SYS_getppid, SYS_capget});
  policy.add_rules(kAllowSyscall,
                   {SYS_sched_yield, SYS_sched_getaffinity, SYS_sched_setaffinity,
                    SYS_sched_getparam, SYS_sched_getscheduler, SYS_sched_get_priority_min,
                    SYS_sched_get_priority_max, SYS_getpriority, SYS_setpriority, SYS_getcpu});
  policy.add_rules(kAllowSyscall, {SYS_sched_getattr, SYS_sched_rr_get_interval, SYS_ioprio_get,
                                   SYS_pidfd_open, SYS_get_robust_list});
  // A thread takes a working directory or a descriptor table of its own, as in Samba.
  for (const std::uint64_t flag : {CLONE_FS, CLONE_FILES})
    policy.add_rule(kAllowSyscall, SYS_unshare, {{0, Condition::Equal, flag}});
  policy.add_rules(kAllowSyscall, {SYS_getrlimit, SYS_setrlimit, SYS_getrusage, SYS_sysinfo,
                                   SYS_uname, SYS_getrandom});
}

void trace_observed_syscalls(SeccompPolicy& policy) {
  policy.add_rules(kTraceSyscall, kObservedSyscalls);
  trace_write_calls(policy);
  policy.add_rules(kTraceSyscall, {SYS_memfd_create, SYS_timerfd_create});
  // See emulate_file_syscall.
  policy.add_rule(kTraceSyscall, SYS_fallocate, {{1, Condition::MaskedEqual, 0}});
  policy.add_rules(kTraceSyscall, {SYS_flock, SYS_ftruncate});
  for (const std::uint64_t command : {F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW}) {
    policy.add_rule(kTraceSyscall, SYS_fcntl, {{1, Condition::MaskedEqual, command}});
  }
  // See StackLimitPadding.
  policy.add_rule(kTraceSyscall, SYS_getrlimit, {{0, Condition::MaskedEqual, RLIMIT_STACK}});
  policy.add_rule(kTraceSyscall, SYS_setrlimit, {{0, Condition::MaskedEqual, RLIMIT_STACK}});
  policy.add_rule(kTraceSyscall, SYS_prlimit64, {{1, Condition::MaskedEqual, RLIMIT_STACK}});
  // See read_shared_allocation_bytes. MAP_SHARED_VALIDATE includes the MAP_SHARED bit.
  policy.add_rule(kTraceSyscall, SYS_mmap, {{3, Condition::AllBitsSet, MAP_SHARED}});
  // Execution filters patch a library as it is loaded.
  policy.add_rule(
      kTraceSyscall, SYS_mmap,
      {{2, Condition::AllBitsSet, PROT_EXEC}, {3, Condition::AllBitsClear, MAP_ANONYMOUS}});
  // See repeat_memory_lock.
  policy.add_rule(kTraceSyscall, SYS_mlockall, {{0, Condition::AllBitsSet, MCL_CURRENT}});
  // glibc reports a failed hardening check with writev on stderr.
  policy.add_rule(kTraceSyscall, SYS_writev, {{0, Condition::MaskedEqual, STDERR_FILENO}});
  for (const auto& [number, signal_index] : kSignalSyscalls) {
    std::vector<ArgumentCondition> conditions = {{signal_index, Condition::MaskedEqual, SIGKILL}};
    if (number == SYS_prctl) conditions.push_back({0, Condition::MaskedEqual, PR_SET_PDEATHSIG});
    policy.add_rule(kTraceSyscall, number, conditions);
  }
}

void skip_process_changes(SeccompPolicy& policy) {
  constexpr SyscallAction kReturnSuccess = SyscallAction::return_error(0);
  policy.add_rules(kReturnSuccess, kIdentitySyscalls);
  policy.add_rules(kReturnSuccess, kTuningSyscalls);
  // A process that is not dumpable hides its entries in /proc.
  policy.add_rule(kReturnSuccess, SYS_prctl, {{0, Condition::MaskedEqual, PR_SET_DUMPABLE}});
  // The service's own filter could kill it at an injected call. A null program probes for support.
  policy.add_rule(kReturnSuccess, SYS_prctl,
                  {{0, Condition::MaskedEqual, PR_SET_SECCOMP},
                   {1, Condition::Equal, SECCOMP_MODE_FILTER},
                   {2, Condition::NotEqual, 0}});
  policy.add_rule(kReturnSuccess, SYS_seccomp,
                  {{0, Condition::MaskedEqual, SECCOMP_SET_MODE_FILTER},
                   {1, Condition::AllBitsClear, SECCOMP_FILTER_FLAG_NEW_LISTENER},
                   {2, Condition::NotEqual, 0},
                   {3, Condition::NotEqual, kOwnFilterMarker}});
  // Lowering RLIMIT_CORE from 1 to 0 would enable the host's core_pattern pipe.
  policy.add_rule(kReturnSuccess, SYS_setrlimit, {{0, Condition::MaskedEqual, RLIMIT_CORE}});
  // A skipped call cannot return the old limit.
  for (const auto& [action, old_limit_test] :
       {std::pair{kReturnSuccess, Condition::Equal},
        {SyscallAction::return_error(EPERM), Condition::NotEqual}}) {
    policy.add_rule(action, SYS_prlimit64,
                    {{1, Condition::MaskedEqual, RLIMIT_CORE},
                     {2, Condition::NotEqual, 0},
                     {3, old_limit_test, 0}});
  }
}

SeccompPolicy make_common_policy() {
  SeccompPolicy policy(SyscallAction::return_error(ENOSYS));
  allow_files(policy);
  allow_memory(policy);
  allow_waiting(policy);
  allow_sockets(policy);
  allow_processes(policy);
  policy.add_rules(kAllowSyscall, kIdentitySyscalls);
  policy.add_rules(kAllowSyscall, kTuningSyscalls);
  policy.add_rules(kAllowSyscall, kCredentialChangeSyscalls);
  policy.add_rules(kAllowSyscall, kCredentialQuerySyscalls);
  policy.add_rules(kAllowSyscall, kObservedSyscalls);
  return policy;
}

}  // namespace

bool is_signal_syscall(std::uint64_t number, std::uint64_t first_argument) {
  if (number == SYS_prctl) return static_cast<int>(first_argument) == PR_SET_PDEATHSIG;
  return std::ranges::any_of(
      kSignalSyscalls, [&](const auto& entry) { return std::cmp_equal(entry.first, number); });
}

bool is_refused_syscall(std::uint64_t number, int error_number) {
  // Every caller of clone3 falls back to clone.
  return (error_number == ENOSYS && number != SYS_clone3) ||
         (error_number == EPERM && number == SYS_clone);
}

Result<SeccompProgram> compile_replica_policy(bool starts_as_root) {
  SeccompPolicy policy = make_common_policy();
  if (starts_as_root) policy.add_rule(kAllowSyscall, SYS_chroot);
  // Later replicas inherit the limits of the init process.
  policy.add_rule(kAllowSyscall, SYS_prlimit64, {{0, Condition::Equal, 0}});
  TOCSIN_ASSIGN_OR_RETURN(program, policy.compile());

  // libseccomp cannot express "any other 32-bit value", so the exceptions are a second filter.
  SeccompPolicy exceptions(kAllowSyscall);
  trace_observed_syscalls(exceptions);
  skip_process_changes(exceptions);
  exceptions.add_rules(starts_as_root ? kTraceSyscall : SyscallAction::return_error(0),
                       kCredentialChangeSyscalls);
  if (starts_as_root) {
    exceptions.add_rules(kTraceSyscall, kCredentialQuerySyscalls);
    exceptions.add_rule(kTraceSyscall, SYS_capget);
    for (const std::uint64_t option : {PR_SET_KEEPCAPS, PR_SET_SECUREBITS})
      exceptions.add_rule(kTraceSyscall, SYS_prctl, {{0, Condition::MaskedEqual, option}});
  }
  exceptions.deny_tracing_bypasses();
  TOCSIN_ASSIGN_OR_RETURN(exception_program, exceptions.compile());
  program.append_filters(exception_program);
  return program;
}

Result<SeccompProgram> compile_pool_owner_policy() {
  SeccompPolicy policy = make_common_policy();
  policy.add_rules(kAllowSyscall, {SYS_prlimit64, SYS_chroot});
  // Completing a sandbox whose root is built.
  policy.add_rule(kAllowSyscall, SYS_unshare,
                  {{0, Condition::Equal, CLONE_NEWUSER | CLONE_NEWNET | CLONE_NEWIPC}});
  policy.add_rules(kAllowSyscall, {SYS_personality});
  policy.add_rule(kAllowSyscall, SYS_socket,
                  {{0, Condition::Equal, AF_NETLINK}, {2, Condition::Equal, NETLINK_SOCK_DIAG}});
  // PAGEMAP_SCAN.
  policy.add_rule(kAllowSyscall, SYS_ioctl, {{1, Condition::Equal, 0xc0606610}});
  // Tracing replicas.
  policy.add_rules(kAllowSyscall,
                   {SYS_ptrace, SYS_process_vm_readv, SYS_process_vm_writev, SYS_pidfd_getfd});
  return policy.compile();
}

}  // namespace tocsin
