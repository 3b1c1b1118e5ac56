#include "sandbox/windows/replay/polling_observer.h"

namespace tocsin {
namespace {

// Each wait stops the process. One that waits more often than this counts as polling.
constexpr std::size_t kMaxWaitCount = 512;
constexpr Duration kTimeoutUnit = std::chrono::nanoseconds(100);

}  // namespace

void PollingObserver::add_hooks(const LoadedModule& module) {
  if (!module.is_system_library || module.name != "ntdll.dll") return;
  const auto add_hook = [&](std::string_view name, auto get_timeout_address) {
    std::ignore = breakpoints_.add_export_breakpoint(
        module, name, this, [this, get_timeout_address](const StoppedThread& thread) {
          record_wait(thread, std::invoke(get_timeout_address, thread.registers));
        });
  };
  add_hook("NtDelayExecution", &CONTEXT::Rdx);
  add_hook("NtWaitForAlertByThreadId", &CONTEXT::Rdx);
  add_hook("NtWaitForSingleObject", &CONTEXT::R8);
  add_hook("NtSignalAndWaitForSingleObject", &CONTEXT::R9);
  for (const char* name :
       {"NtWaitForMultipleObjects", "NtRemoveIoCompletion", "NtRemoveIoCompletionEx"}) {
    add_hook(name, [this](const CONTEXT& registers) {
      constexpr std::uint64_t kFifthArgumentOffset = 0x28;
      return process_.read_word(registers.Rsp + kFifthArgumentOffset).value_or(0);
    });
  }
}

void PollingObserver::record_wait(const StoppedThread& thread, std::uint64_t timeout_address) {
  // A relative timeout is negative, and a null address means none.
  const std::uint64_t unit_count =
      timeout_address == 0 ? 0 : -process_.read_word(timeout_address).value_or(0);
  const bool is_short = unit_count <= static_cast<std::uint64_t>(kMaxInterval / kTimeoutUnit);
  intervals_[thread.id] = kTimeoutUnit * static_cast<std::int64_t>(is_short ? unit_count : 0);
  if (++wait_count_ == kMaxWaitCount) breakpoints_.remove_breakpoints_after_hit(this);
}

Duration PollingObserver::finish_observation() {
  breakpoints_.remove_breakpoints(this);
  if (wait_count_ >= kMaxWaitCount) return kMaxInterval;
  Duration max_interval{};
  for (const auto& [id, thread] : process_.get_threads())
    max_interval = std::max(max_interval, intervals_[id]);
  return max_interval;
}

}  // namespace tocsin
