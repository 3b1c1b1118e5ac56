#include "trace/system/system_call_table.h"

#include <sys/epoll.h>
#include <sys/msg.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/utsname.h>

#include <array>
#include <csignal>
#include <ctime>
#include <initializer_list>

namespace tocsin {
namespace {

using Role = BufferArgument::Role;
using Numbers = std::initializer_list<int>;

class SignatureTable {
 public:
  SignatureTable() {
    add_argument_counts();
    add_transfers();
    add_inputs();
    add_stored_inputs();
    add_outputs();
    for (const int number : {SYS_read,         SYS_readv,           SYS_write,     SYS_writev,
                             SYS_sendto,       SYS_sendmsg,         SYS_close,     SYS_dup2,
                             SYS_shutdown,     SYS_setsockopt,      SYS_epoll_ctl, SYS_epoll_wait,
                             SYS_rt_sigaction, SYS_rt_sigprocmask,  SYS_mmap,      SYS_munmap,
                             SYS_mprotect,     SYS_set_robust_list, SYS_getpid,    SYS_gettid,
                             SYS_openat,       SYS_newfstatat,      SYS_lseek}) {
      signatures_[number].has_unlisted_effects = false;
    }
  }

  [[nodiscard]] const SystemCallSignature& get_signature(std::uint64_t number) const {
    return number < signatures_.size() ? signatures_[number] : signatures_.back();
  }

 private:
  void set_argument_count(std::uint8_t count, Numbers numbers) {
    for (const int number : numbers) signatures_[number].argument_count = count;
  }
  void add_buffer(BufferArgument buffer, Numbers numbers) {
    for (const int number : numbers) signatures_[number].buffers.push_back(buffer);
  }
  void set_layout(TransferLayout layout, Numbers receives, Numbers sends) {
    for (const int number : sends) signatures_[number].layout = layout;
    for (const int number : receives) {
      signatures_[number].layout = layout;
      signatures_[number].is_receive = true;
    }
  }

  void add_argument_counts() {
    set_argument_count(
        0, {SYS_rt_sigreturn, SYS_sched_yield, SYS_pause, SYS_getpid, SYS_gettid, SYS_getppid,
            SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid, SYS_getpgrp, SYS_setsid, SYS_fork,
            SYS_vfork, SYS_sync, SYS_restart_syscall});
    set_argument_count(1, {SYS_close,        SYS_brk,
                           SYS_pipe,         SYS_dup,
                           SYS_alarm,        SYS_exit,
                           SYS_exit_group,   SYS_uname,
                           SYS_fsync,        SYS_fdatasync,
                           SYS_chdir,        SYS_fchdir,
                           SYS_chroot,       SYS_rmdir,
                           SYS_unlink,       SYS_umask,
                           SYS_sysinfo,      SYS_times,
                           SYS_time,         SYS_setuid,
                           SYS_setgid,       SYS_set_tid_address,
                           SYS_epoll_create, SYS_epoll_create1});
    set_argument_count(2, {SYS_stat,           SYS_fstat,
                           SYS_lstat,          SYS_munmap,
                           SYS_access,         SYS_dup2,
                           SYS_nanosleep,      SYS_shutdown,
                           SYS_listen,         SYS_kill,
                           SYS_tkill,          SYS_flock,
                           SYS_truncate,       SYS_ftruncate,
                           SYS_getcwd,         SYS_rename,
                           SYS_mkdir,          SYS_creat,
                           SYS_link,           SYS_symlink,
                           SYS_chmod,          SYS_fchmod,
                           SYS_gettimeofday,   SYS_getrlimit,
                           SYS_getrusage,      SYS_setpgid,
                           SYS_rt_sigsuspend,  SYS_sigaltstack,
                           SYS_statfs,         SYS_fstatfs,
                           SYS_arch_prctl,     SYS_clock_gettime,
                           SYS_clock_getres,   SYS_set_robust_list,
                           SYS_eventfd2,       SYS_pipe2,
                           SYS_timerfd_create, SYS_memfd_create,
                           SYS_clone3});
    set_argument_count(3, {SYS_read,        SYS_write,       SYS_readv,
                           SYS_writev,      SYS_recvmsg,     SYS_sendmsg,
                           SYS_open,        SYS_poll,        SYS_lseek,
                           SYS_mprotect,    SYS_madvise,     SYS_msync,
                           SYS_ioctl,       SYS_fcntl,       SYS_socket,
                           SYS_connect,     SYS_accept,      SYS_bind,
                           SYS_getsockname, SYS_getpeername, SYS_execve,
                           SYS_readlink,    SYS_chown,       SYS_getdents64,
                           SYS_tgkill,      SYS_mkdirat,     SYS_unlinkat,
                           SYS_faccessat,   SYS_fchmodat,    SYS_dup3,
                           SYS_setitimer,   SYS_getrandom,   SYS_sched_getaffinity,
                           SYS_close_range});
    set_argument_count(4, {SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigtimedwait,
                           SYS_pread64,      SYS_pwrite64,       SYS_sendfile,
                           SYS_socketpair,   SYS_wait4,          SYS_clock_nanosleep,
                           SYS_epoll_wait,   SYS_epoll_ctl,      SYS_openat,
                           SYS_openat2,      SYS_newfstatat,     SYS_renameat,
                           SYS_readlinkat,   SYS_faccessat2,     SYS_accept4,
                           SYS_prlimit64,    SYS_sendmmsg,       SYS_timerfd_settime,
                           SYS_rseq});
    set_argument_count(5, {SYS_select, SYS_ppoll, SYS_mremap, SYS_setsockopt, SYS_getsockopt,
                           SYS_clone, SYS_prctl, SYS_waitid, SYS_preadv, SYS_pwritev, SYS_recvmmsg,
                           SYS_renameat2, SYS_execveat, SYS_statx});
  }

  void add_transfers() {
    set_layout(TransferLayout::Buffer, {SYS_read, SYS_pread64, SYS_recvfrom},
               {SYS_write, SYS_pwrite64, SYS_sendto});
    set_layout(TransferLayout::Vector, {SYS_readv, SYS_preadv, SYS_preadv2},
               {SYS_writev, SYS_pwritev, SYS_pwritev2});
    set_layout(TransferLayout::Message, {SYS_recvmsg}, {SYS_sendmsg});
    set_layout(TransferLayout::Messages, {SYS_recvmmsg}, {SYS_sendmmsg});
    signatures_[SYS_recvmsg].flags_index = 2;
    signatures_[SYS_recvfrom].flags_index = signatures_[SYS_recvmmsg].flags_index = 3;
  }

  void add_inputs() {
    add_buffer({Role::Path, 0},
               {SYS_open, SYS_creat, SYS_stat, SYS_lstat, SYS_statfs, SYS_access, SYS_truncate,
                SYS_chdir, SYS_chroot, SYS_rename, SYS_mkdir, SYS_rmdir, SYS_link, SYS_unlink,
                SYS_symlink, SYS_readlink, SYS_chmod, SYS_chown});
    add_buffer({Role::Path, 1},
               {SYS_rename, SYS_link, SYS_symlink, SYS_openat, SYS_openat2, SYS_mkdirat,
                SYS_newfstatat, SYS_statx, SYS_unlinkat, SYS_renameat, SYS_renameat2,
                SYS_readlinkat, SYS_fchmodat, SYS_faccessat, SYS_faccessat2});
    add_buffer({Role::Path, 3}, {SYS_renameat, SYS_renameat2});
    add_buffer({Role::Input, 1, 1, 2}, {SYS_connect, SYS_bind});
    add_buffer({Role::Input, 3, 1, 4}, {SYS_setsockopt});
    add_buffer({Role::Input, 4, 1, 5}, {SYS_sendto});
    add_buffer({Role::Input, 0, sizeof(timespec)}, {SYS_nanosleep});
    add_buffer({Role::Input, 2, sizeof(timespec)}, {SYS_clock_nanosleep});
    add_buffer({Role::Input, 2, sizeof(itimerspec)}, {SYS_timerfd_settime});
    add_buffer({Role::Input, 1, sizeof(itimerval)}, {SYS_setitimer});
  }

  // The kernel keeps these bytes, and another call returns them without their origin.
  void add_stored_inputs() {
    add_buffer({Role::Input, 1, 1, 2, sizeof(msgbuf::mtype)}, {SYS_msgsnd});
    add_buffer({Role::Input, 1, 1, 2}, {SYS_mq_timedsend});
    add_buffer({Role::Input, 1, sizeof(sembuf), 2}, {SYS_semop, SYS_semtimedop});
    add_buffer({Role::Input, 3, sizeof(epoll_event)}, {SYS_epoll_ctl});
    add_buffer({Role::Input, 2, sizeof(siginfo_t)}, {SYS_rt_sigqueueinfo, SYS_pidfd_send_signal});
    add_buffer({Role::Input, 3, sizeof(siginfo_t)}, {SYS_rt_tgsigqueueinfo});
    add_buffer({Role::Input, 1, sizeof(sigevent)}, {SYS_timer_create, SYS_mq_notify});
    add_buffer({Role::Input, 2, 2 * sizeof(timespec)}, {SYS_utimensat, SYS_timer_settime});
    add_buffer({Role::Input, 2, 1, 3}, {SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, SYS_add_key});
    add_buffer({Role::Path, 0}, {SYS_setxattr, SYS_lsetxattr, SYS_getxattr, SYS_lgetxattr,
                                 SYS_mq_open, SYS_mq_unlink, SYS_symlinkat, SYS_memfd_create});
    add_buffer({Role::Path, 1}, {SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, SYS_getxattr,
                                 SYS_lgetxattr, SYS_fgetxattr, SYS_add_key, SYS_linkat, SYS_mknodat,
                                 SYS_fchownat, SYS_utimensat, SYS_inotify_add_watch});
    add_buffer({Role::Path, 2}, {SYS_symlinkat});
    add_buffer({Role::Path, 3}, {SYS_linkat});
  }

  void add_outputs() {
    constexpr std::uint8_t kResult = BufferArgument::kResult;
    constexpr std::uint16_t kKernelSignalSetSize = 8;
    add_buffer({Role::Output, 0, 1, kResult}, {SYS_getcwd});
    add_buffer({Role::Output, 1, 1, kResult}, {SYS_readlink, SYS_getdents64});
    add_buffer({Role::Output, 2, 1, kResult}, {SYS_readlinkat, SYS_sched_getaffinity});
    add_buffer({Role::Output, 1, sizeof(epoll_event), kResult}, {SYS_epoll_wait, SYS_epoll_pwait});
    add_buffer({Role::Output, 0, 2 * sizeof(int)}, {SYS_pipe, SYS_pipe2});
    add_buffer({Role::Output, 3, 2 * sizeof(int)}, {SYS_socketpair});
    add_buffer({Role::Output, 0, sizeof(utsname)}, {SYS_uname});
    add_buffer({Role::Output, 1, sizeof(int)}, {SYS_wait4});
    add_buffer({Role::Output, 3, sizeof(int)}, {SYS_getsockopt});
    add_buffer({Role::Output, 1, sizeof(struct stat)}, {SYS_stat, SYS_fstat, SYS_lstat});
    add_buffer({Role::Output, 2, sizeof(struct stat)}, {SYS_newfstatat});
    add_buffer({Role::Output, 4, sizeof(struct statx)}, {SYS_statx});
    add_buffer({Role::Output, 1, sizeof(sockaddr)},
               {SYS_accept, SYS_accept4, SYS_getsockname, SYS_getpeername});
    add_buffer({Role::Output, 4, sizeof(sockaddr)}, {SYS_recvfrom});
    add_buffer({Role::Output, 2, kKernelSignalSetSize}, {SYS_rt_sigprocmask});
    add_buffer({Role::Output, 2, kKernelSignalActionSize}, {SYS_rt_sigaction});
    add_buffer({Role::Output, 3, sizeof(rlimit)}, {SYS_prlimit64});

    add_buffer({Role::Nondeterministic, 0, 1, kResult}, {SYS_getrandom});
    add_buffer({Role::Nondeterministic, 0, sizeof(time_t)}, {SYS_time});
    add_buffer({Role::Nondeterministic, 0, sizeof(timeval)}, {SYS_gettimeofday});
    add_buffer({Role::Nondeterministic, 1, sizeof(timespec)}, {SYS_clock_gettime});
    add_buffer({Role::Nondeterministic, 1, sizeof(rusage)}, {SYS_getrusage});
  }

  std::array<SystemCallSignature, 512> signatures_;  // The last entry keeps its defaults.
};

}  // namespace

bool is_linger_change(const SystemCall& call) {
  return call.number == SYS_setsockopt && static_cast<int>(call.arguments[1]) == SOL_SOCKET &&
         static_cast<int>(call.arguments[2]) == SO_LINGER;
}

const SystemCallSignature& get_system_call_signature(std::uint64_t number) {
  static const SignatureTable table;
  return table.get_signature(number);
}

}  // namespace tocsin
