#include "platform/proxy_confinement.h"

#include <fcntl.h>
#include <seccomp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <memory>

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
    // SplicePipe.
    SCMP_SYS(pipe2), SCMP_SYS(splice), SCMP_SYS(read), SCMP_SYS(rt_sigaction)};

constexpr scmp_datum_t kSocketTypeMask = 0xf;

}  // namespace

Result<> confine_proxy_process() {
  const std::unique_ptr<void, decltype(&seccomp_release)> filter(
      seccomp_init(SCMP_ACT_ERRNO(EPERM)), seccomp_release);
  int status = filter ? 0 : -ENOMEM;
  const auto allow_call = [&](int number, std::initializer_list<scmp_arg_cmp> conditions) {
    if (status != 0) return;
    status = seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, number, conditions.size(),
                                    conditions.begin());
  };
  for (const int number : kAllowedCalls) allow_call(number, {});
  for (const scmp_datum_t family : {AF_INET, AF_INET6}) {
    for (const scmp_datum_t type : {SOCK_STREAM, SOCK_DGRAM}) {
      allow_call(SCMP_SYS(socket),
                 {{0, SCMP_CMP_EQ, family}, {1, SCMP_CMP_MASKED_EQ, kSocketTypeMask, type}});
    }
  }
  allow_call(SCMP_SYS(getsockopt),
             {{1, SCMP_CMP_EQ, SOL_SOCKET}, {2, SCMP_CMP_EQ, SO_INCOMING_CPU}});
  allow_call(SCMP_SYS(fcntl), {{1, SCMP_CMP_EQ, F_SETPIPE_SZ}});
  allow_call(SCMP_SYS(tgkill), {{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(getpid())}});  // abort
  allow_call(SCMP_SYS(prlimit64), {{0, SCMP_CMP_EQ, 0}});
  if (status == 0) status = seccomp_load(filter.get());
  errno = -status;
  if (status != 0) return make_system_error("cannot install the seccomp filter");
  return {};
}

}  // namespace tocsin
