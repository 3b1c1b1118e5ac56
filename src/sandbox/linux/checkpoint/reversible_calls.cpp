#include "sandbox/linux/checkpoint/reversible_calls.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>

#include "sandbox/pages.h"

namespace tocsin {
namespace {

using Numbers = std::initializer_list<int>;

// They change only memory, the program break, registers or the signal mask, or create a descriptor.
constexpr Numbers kTransientCalls = {SYS_brk,
                                     SYS_getresuid,
                                     SYS_getresgid,
                                     SYS_epoll_wait,
                                     SYS_epoll_pwait,
                                     SYS_futex,
                                     SYS_poll,
                                     SYS_ppoll,
                                     SYS_select,
                                     SYS_pselect6,
                                     SYS_accept,
                                     SYS_accept4,
                                     SYS_nanosleep,
                                     SYS_clock_nanosleep,
                                     SYS_pause,
                                     SYS_restart_syscall,
                                     SYS_sched_yield,
                                     SYS_rt_sigprocmask,
                                     SYS_rt_sigreturn,
                                     SYS_rt_sigsuspend,
                                     SYS_rt_sigtimedwait,
                                     SYS_wait4,
                                     SYS_waitid,
                                     SYS_getpid,
                                     SYS_gettid,
                                     SYS_getppid,
                                     SYS_getuid,
                                     SYS_geteuid,
                                     SYS_getgid,
                                     SYS_getegid,
                                     SYS_clock_gettime,
                                     SYS_gettimeofday,
                                     SYS_time,
                                     SYS_times,
                                     SYS_getrusage,
                                     SYS_getrandom,
                                     SYS_sysinfo,
                                     SYS_uname,
                                     SYS_sched_getaffinity,
                                     SYS_getcwd,
                                     SYS_fstat,
                                     SYS_stat,
                                     SYS_lstat,
                                     SYS_newfstatat,
                                     SYS_statx,
                                     SYS_access,
                                     SYS_readlink,
                                     SYS_pread64,
                                     SYS_getsockname,
                                     SYS_getpeername,
                                     SYS_getsockopt,
                                     SYS_pipe,
                                     SYS_pipe2};

// The first argument of these is a descriptor. On a new one, closing it reverses them.
constexpr Numbers kTransferCalls = {SYS_read,     SYS_write,   SYS_recvfrom, SYS_sendto,
                                    SYS_readv,    SYS_writev,  SYS_recvmsg,  SYS_sendmsg,
                                    SYS_recvmmsg, SYS_sendmmsg};
constexpr Numbers kDescriptorCalls = {SYS_close,      SYS_shutdown,  SYS_lseek,
                                      SYS_getdents64, SYS_pwrite64,  SYS_ftruncate,
                                      SYS_fsync,      SYS_fdatasync, SYS_flock};

// Their effects end with the calling thread, or with its process.
constexpr Numbers kThreadCalls = {SYS_exit, SYS_rseq, SYS_set_robust_list, SYS_set_tid_address,
                                  SYS_sigaltstack};
constexpr Numbers kProcessCalls = {SYS_exit_group,  SYS_execve,       SYS_execveat, SYS_close,
                                   SYS_close_range, SYS_rt_sigaction, SYS_alarm,    SYS_setitimer,
                                   SYS_chdir,       SYS_umask};

constexpr std::uint64_t kThreadFlags =
    CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;

// The kernel ignores the upper half of an int argument.
bool is_one_of(std::uint64_t argument, Numbers values) {
  return std::ranges::find(values, static_cast<int>(argument)) != values.end();
}

class CallRecorder {
 public:
  CallRecorder(ProcessSnapshots& processes, int process_id, const SystemCall& call)
      : processes_(processes),
        own_process_(processes.contains(process_id) ? &processes.at(process_id) : nullptr),
        call_(call),
        arguments_(call.arguments) {}

  bool record_call(int task_id) {
    const bool is_new_task = own_process_ == nullptr || !own_process_->threads.contains(task_id);
    if (is_one_of(call_.number, kTransientCalls) ||
        (is_new_task && is_one_of(call_.number, kThreadCalls)) ||
        (own_process_ == nullptr && is_one_of(call_.number, kProcessCalls))) {
      return true;
    }
    if (call_.number == SYS_prctl) return is_new_task && is_one_of(arguments_[0], {PR_SET_NAME});
    if (is_one_of(call_.number, kDescriptorCalls)) return is_new_descriptor(arguments_[0]);
    if (is_one_of(call_.number, kTransferCalls)) {
      return holds_for_ancestors([&](ProcessSnapshot& process) {
        return !process.descriptors.contains(static_cast<int>(arguments_[0])) ||
               process.descriptors.record_transfer(call_);
      });
    }
    return record_descriptor_call() || record_memory_call() || record_process_call();
  }

 private:
  // A new process has the descriptors and mappings of one of the initial ones, and may share its
  // memory.
  template <typename Predicate>
  bool holds_for_ancestors(const Predicate& predicate) {
    if (own_process_ != nullptr) return predicate(*own_process_);
    return std::ranges::all_of(processes_, [&](auto& entry) { return predicate(entry.second); });
  }

  bool is_new_descriptor(std::uint64_t descriptor) {
    return holds_for_ancestors([&](const ProcessSnapshot& process) {
      return !process.descriptors.contains(static_cast<int>(descriptor));
    });
  }

  bool record_control_call() {
    return own_process_ != nullptr && own_process_->descriptors.record_control_call(call_);
  }

  bool record_descriptor_call() {
    switch (call_.number) {
      case SYS_socket:  // It can reach only back-end stubs and the service's own queues.
        return is_one_of(arguments_[0], {AF_INET, AF_INET6});
      case SYS_connect:
        return is_new_descriptor(arguments_[0]);
      case SYS_openat:
        return (arguments_[2] & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY;
      case SYS_setsockopt:  // SO_LINGER could make the close block.
        return is_new_descriptor(arguments_[0]) &&
               !(is_one_of(arguments_[1], {SOL_SOCKET}) && is_one_of(arguments_[2], {SO_LINGER}));
      case SYS_fcntl:
        return is_one_of(arguments_[1], {F_GETFL, F_GETFD}) ||
               (is_new_descriptor(arguments_[0]) &&
                is_one_of(arguments_[1], {F_SETFL, F_SETFD, F_DUPFD, F_DUPFD_CLOEXEC}));
      case SYS_ioctl:
        return is_one_of(arguments_[1], {FIONREAD, TCGETS}) ||
               (is_new_descriptor(arguments_[0]) && is_one_of(arguments_[1], {FIONBIO}));
      case SYS_epoll_ctl:  // Closing a descriptor removes its entry.
        return is_new_descriptor(arguments_[2]) || record_control_call();
      case SYS_timerfd_settime:
        return is_new_descriptor(arguments_[0]) || record_control_call();
      case SYS_dup:
        return is_new_descriptor(arguments_[0]);
      case SYS_dup2:
      case SYS_dup3:
        if (own_process_ == nullptr) return is_new_descriptor(arguments_[0]);
        return is_new_descriptor(arguments_[1]) &&
               own_process_->descriptors.is_closed_socket(static_cast<int>(arguments_[0]));
      default:
        return false;
    }
  }

  bool record_memory_call() {
    switch (call_.number) {
      case SYS_mmap:
        // A file that the run has opened is read-only, or is restored.
        if ((arguments_[3] & MAP_SHARED) != 0 &&
            ((arguments_[3] & MAP_ANONYMOUS) != 0 || !is_new_descriptor(arguments_[4])))
          return false;
        return (arguments_[3] & MAP_FIXED) == 0 ? record_range_change(0, 0)
                                                : record_range_change(arguments_[0], arguments_[1]);
      case SYS_mremap:
        return (arguments_[3] & MREMAP_FIXED) == 0 &&
               record_range_change(arguments_[0], arguments_[1]);
      case SYS_munmap:
      case SYS_mprotect:
        return record_range_change(arguments_[0], arguments_[1]);
      case SYS_madvise:
        return is_one_of(arguments_[2], {MADV_DONTNEED, MADV_FREE})
                   ? can_discard_range()
                   : record_range_change(arguments_[0], arguments_[1]);
      default:
        return false;
    }
  }

  // An allocator may commit a part of the address space that it reserved before the input.
  bool record_range_change(std::uint64_t address, std::uint64_t size) {
    constexpr std::uint64_t kMaxCommittedBytes = std::uint64_t{64} << 20;
    return holds_for_ancestors([&](ProcessSnapshot& process) {
      process.has_changed_mappings = true;
      if (!process.memory.overlaps_mapping(address, size)) return true;
      const MemoryMapping* mapping = process.memory.get_modules().find_mapping(address);
      if (mapping == nullptr || !mapping->is_reservation() ||
          size > std::min(mapping->end - address, kMaxCommittedBytes)) {
        return false;
      }
      const AddressRange range{address, address + round_up_to_page(size)};
      const auto covers_range = [&](const SystemCall& call) {
        return call.arguments[0] <= range.start &&
               range.end <= call.arguments[0] + call.arguments[1];
      };
      if (std::ranges::any_of(process.reserving_calls, covers_range)) return true;
      // With the allocator's own flags, the kernel merges the part with the rest again.
      const std::uint64_t flags =
          call_.number == SYS_mmap ? arguments_[3] & MAP_NORESERVE : MAP_NORESERVE;
      process.reserving_calls.push_back({SYS_mmap,
                                         {address, range.end - address, PROT_NONE,
                                          flags | MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED}});
      return list_populated_ranges(process.threads.begin()->first, {&range, 1}).empty();
    });
  }

  // Writable pages are written back anyway. A thread that exits also discards its empty guard page.
  bool can_discard_range() {
    const std::uint64_t address = arguments_[0];
    return holds_for_ancestors([&](const ProcessSnapshot& process) {
             const ModuleMap& modules = process.memory.get_modules();
             const MemoryMapping* mapping = modules.find_mapping(address);
             if (mapping != nullptr && mapping->is_reservation()) {
               const AddressRange guard{mapping->start, mapping->end};
               if (!list_populated_ranges(process.threads.begin()->first, {&guard, 1}).empty())
                 return false;
               mapping = modules.find_mapping(guard.end);
             }
             return mapping != nullptr && mapping->is_writable &&
                    arguments_[1] <= mapping->end - address;
           }) ||
           record_range_change(address, arguments_[1]);
  }

  bool record_process_call() {
    switch (call_.number) {
      case SYS_clone: {
        const std::uint64_t shared = arguments_[0] & (kThreadFlags | CLONE_PARENT);
        return shared == kThreadFlags || (shared & ~std::uint64_t{CLONE_VM}) == 0;
      }
      case SYS_fork:
      case SYS_vfork:
        return true;
      case SYS_tgkill:  // abort(). The replay ends before the signal is delivered.
        return is_one_of(arguments_[2], {SIGABRT});
      case SYS_prlimit64:
        return arguments_[2] == 0;
      case SYS_rt_sigaction:
        if (arguments_[1] == 0 || own_process_ == nullptr) return true;
        own_process_->has_changed_signal_actions = true;
        return own_process_->signal_actions.contains(arguments_[0]);
      default:
        return false;
    }
  }

  ProcessSnapshots& processes_;
  ProcessSnapshot* own_process_;  // Null in a process that the run has created.
  const SystemCall& call_;
  const std::array<std::uint64_t, 6>& arguments_;
};

}  // namespace

Result<SeccompProgram> compile_checkpoint_filter(std::span<const int> free_descriptors,
                                                 std::uint64_t handled_signals) {
  using Kind = ArgumentCondition::Kind;
  SeccompPolicy policy(kTraceSyscall);
  policy.add_rules(kAllowSyscall, kTransientCalls);
  for (const std::uint64_t descriptor : free_descriptors) {
    for (const Numbers numbers : {kTransferCalls, kDescriptorCalls}) {
      for (const int number : numbers)
        policy.add_rule(kAllowSyscall, number, {{0, Kind::Equal, descriptor}});
    }
    policy.add_rule(kAllowSyscall, SYS_epoll_ctl, {{2, Kind::Equal, descriptor}});
    policy.add_rule(kAllowSyscall, SYS_setsockopt,
                    {{0, Kind::Equal, descriptor}, {1, Kind::Equal, IPPROTO_TCP}});
    for (const std::uint64_t option : {SO_RCVTIMEO, SO_SNDTIMEO, SO_KEEPALIVE}) {
      policy.add_rule(
          kAllowSyscall, SYS_setsockopt,
          {{0, Kind::Equal, descriptor}, {1, Kind::Equal, SOL_SOCKET}, {2, Kind::Equal, option}});
    }
    for (const std::uint64_t command : {F_GETFL, F_SETFL, F_GETFD, F_SETFD})
      policy.add_rule(kAllowSyscall, SYS_fcntl,
                      {{0, Kind::Equal, descriptor}, {1, Kind::Equal, command}});
  }
  for (std::uint64_t number = 1; number < NSIG; ++number) {
    // Only the flags of SIGCHLD have an effect without a handler.
    if ((handled_signals >> (number - 1) & 1) == 0 && number != SIGCHLD &&
        std::ranges::count(kRestoredSignals, number) == 0)
      policy.add_rule(kAllowSyscall, SYS_rt_sigaction, {{0, Kind::Equal, number}});
  }
  return policy.compile();
}

bool record_reversible_call(ProcessSnapshots& processes, int process_id, int task_id,
                            const SystemCall& call) {
  return CallRecorder(processes, process_id, call).record_call(task_id);
}

}  // namespace tocsin
