#include "sandbox/windows/replay/polling_observer.h"

#include <bit>

namespace tocsin {
namespace {

// Each wait stops the process. One that waits more often than this counts as polling.
constexpr std::size_t kMaxWaitCount = 512;
constexpr Duration kTimeoutUnit = std::chrono::nanoseconds(100);
constexpr std::uint64_t kMaxUnitCount = PollingObserver::kMaxInterval / kTimeoutUnit;
constexpr std::uint64_t kFifthArgumentOffset = 0x28;

Duration discard_long_interval(Duration interval) {
  return interval > PollingObserver::kMaxInterval ? Duration() : std::max(interval, Duration());
}

Duration convert_milliseconds(std::uint64_t argument) {
  return std::chrono::milliseconds(static_cast<std::int32_t>(argument));
}

}  // namespace

void PollingObserver::add_hooks(const LoadedModule& module) {
  if (!module.is_system_library) return;
  if (module.name == "ntdll.dll") add_wait_hooks(module);
  if (module.name == "kernelbase.dll") add_timer_hooks(module);
  if (module.name == "ws2_32.dll") add_socket_hooks(module);
}

void PollingObserver::add_hook(const LoadedModule& module, std::string_view name,
                               Breakpoints::Handler handler) {
  std::ignore = breakpoints_.add_export_breakpoint(
      module, name, this, [this, handler = std::move(handler)](StoppedThread& thread) {
        handler(thread);
        if (++wait_count_ >= kMaxWaitCount) breakpoints_.remove_breakpoints_after_hit(this);
      });
}

void PollingObserver::add_wait_hooks(const LoadedModule& module) {
  const auto add_wait_hook = [&](std::string_view name, auto get_timeout_address) {
    add_hook(module, name, [this, get_timeout_address](const StoppedThread& thread) {
      intervals_[thread.id] = read_interval(std::invoke(get_timeout_address, thread.registers));
    });
  };
  add_wait_hook("NtDelayExecution", &CONTEXT::Rdx);
  add_wait_hook("NtWaitForAlertByThreadId", &CONTEXT::Rdx);
  add_wait_hook("NtWaitForSingleObject", &CONTEXT::R8);
  add_wait_hook("NtSignalAndWaitForSingleObject", &CONTEXT::R9);
  for (const char* name :
       {"NtWaitForMultipleObjects", "NtRemoveIoCompletion", "NtRemoveIoCompletionEx"})
    add_wait_hook(name, std::bind_front(&PollingObserver::read_fifth_argument, this));
}

void PollingObserver::add_timer_hooks(const LoadedModule& module) {
  for (const char* name : {"SetWaitableTimer", "SetWaitableTimerEx"}) {
    add_hook(module, name, [this](const StoppedThread& thread) {
      const Duration period = convert_milliseconds(thread.registers.R8);
      timer_intervals_[thread.registers.Rcx] = period == Duration::zero()
                                                   ? read_interval(thread.registers.Rdx)
                                                   : discard_long_interval(period);
    });
  }
}

void PollingObserver::add_socket_hooks(const LoadedModule& module) {
  add_hook(module, "select", [this](const StoppedThread& thread) {
    // A timeval is two 32-bit numbers. A null address, which means no timeout, is unreadable.
    const std::uint64_t timeout =
        process_.read_word(read_fifth_argument(thread.registers)).value_or(0);
    socket_intervals_[thread.id] =
        discard_long_interval(std::chrono::seconds(static_cast<std::uint32_t>(timeout)) +
                              std::chrono::microseconds(timeout >> 32));
  });
  add_hook(module, "WSAPoll", [this](const StoppedThread& thread) {
    socket_intervals_[thread.id] = discard_long_interval(convert_milliseconds(thread.registers.R8));
  });
}

std::uint64_t PollingObserver::read_fifth_argument(const CONTEXT& registers) const {
  return process_.read_word(registers.Rsp + kFifthArgumentOffset).value_or(0);
}

Duration PollingObserver::read_interval(std::uint64_t timeout_address) const {
  // A relative timeout is negative, an absolute one is positive, and a null address means none.
  const std::uint64_t timeout =
      timeout_address == 0 ? 0 : process_.read_word(timeout_address).value_or(0);
  if (static_cast<std::int64_t>(timeout) > 0) {
    // The time until an absolute timeout is only a lower bound of the period.
    FILETIME current_time{};
    GetSystemTimePreciseAsFileTime(&current_time);
    for (const Duration interval : {kMaxShortInterval, kMaxInterval}) {
      if (timeout <= std::bit_cast<std::uint64_t>(current_time) + interval / kTimeoutUnit)
        return interval;
    }
    return {};
  }
  const std::uint64_t unit_count = -timeout;
  const bool is_short = unit_count <= kMaxUnitCount;
  return kTimeoutUnit * static_cast<std::int64_t>(is_short ? unit_count : 0);
}

PollingObserver::Intervals PollingObserver::finish_observation() {
  breakpoints_.remove_breakpoints(this);
  if (wait_count_ >= kMaxWaitCount) return {kMaxShortInterval, kMaxShortInterval};
  Intervals result;
  const auto add_interval = [&](Duration interval) {
    result.longest = std::max(result.longest, interval);
    if (interval <= kMaxShortInterval)
      result.longest_short = std::max(result.longest_short, interval);
  };
  for (const auto& [id, thread] : process_.get_threads()) {
    add_interval(intervals_[id]);
    add_interval(socket_intervals_[id]);
  }
  for (const auto& [handle, interval] : timer_intervals_) add_interval(interval);
  return result;
}

}  // namespace tocsin
