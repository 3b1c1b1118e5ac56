// tocsin-screener: confines itself, then runs the guard's input in a long-lived replica.
#include <sys/epoll.h>
#include <sys/prctl.h>

#include "platform/child_process.h"
#include "platform/linux/process/process_control.h"
#include "resources/system_resources.h"
#include "screening/linux/edge_checks.h"
#include "screening/linux/replica_allocator.h"
#include "screening/screener.h"
#include "screening/screener_launcher.h"

namespace tocsin {
namespace {

// The kernel's limit covers a process's whole life, so the screener enforces one for each round.
constexpr Duration kLifetimeCpuLimit = std::chrono::hours(24);

// The result is readable whenever one of the channels is.
Result<FileDescriptor> combine_channels() {
  FileDescriptor descriptor(epoll_create1(EPOLL_CLOEXEC));
  for (const int channel : {kChannelDescriptor, kScreenerGuardDescriptor}) {
    epoll_event event{.events = EPOLLIN};
    if (epoll_ctl(descriptor.get(), EPOLL_CTL_ADD, channel, &event) != 0)
      return make_system_error("cannot watch descriptor={}", channel);
  }
  return descriptor;
}

Result<> run_screener() {
  raise_descriptor_limit();
  maximize_oom_score();
  TOCSIN_ASSIGN_OR_RETURN(spec, receive_replica_spec(kChannelDescriptor));
  TOCSIN_ASSIGN_OR_RETURN(settings,
                          receive_screener_settings(kChannelDescriptor, spec.settings.limits));
  if (settings.is_secondary) set_thread_priority(CpuPriority::Background);
  // One step wakes the screener and its replica several times, each for microseconds.
  request_short_time_slice();
  spec.settings.limits.replay_cpu_limit = kLifetimeCpuLimit;
  // Otherwise each thread's first run maps an arena, which a restore must unmap again.
  set_variable(spec.environment, "MALLOC_ARENA_MAX=1");
  add_exact_allocator(settings.filters, spec);
  TOCSIN_ASSIGN_OR_RETURN(
      pool, ReplicaPool::create(std::move(spec), {.warm_count = 1, .confine_caller = true}));
  if (settings.is_standby) {
    // After a failure the first round starts a replica itself, and reports the error.
    std::ignore = pool->replenish(kChannelDescriptor);
    TOCSIN_ASSIGN_OR_RETURN(final_settings,
                            receive_screener_settings(kChannelDescriptor, settings.limits));
    settings = std::move(final_settings);
  }
  select_edge_checks(pool->get_spec(), settings);
  // The default of 50 us would double the wait for input that has no reply.
  prctl(PR_SET_TIMERSLACK, 1000);
  TOCSIN_ASSIGN_OR_RETURN(wait_descriptor, combine_channels());
  Screener screener(*pool, settings, kScreenerGuardDescriptor);
  screener.watch_allowances(kChannelDescriptor, wait_descriptor.get());
  return screener.serve_requests();
}

}  // namespace
}  // namespace tocsin

int main() {
  return tocsin::report_screener_exit(tocsin::kChannelDescriptor, tocsin::run_screener());
}
