#include "sandbox/windows/replay/idle_scan.h"

#include <winternl.h>

#include <bit>

namespace tocsin {
namespace {

constexpr std::uint64_t kSystemCallStubBytes = 32;
constexpr std::array kWaitFunctions = {"NtAlpcSendWaitReceivePort",
                                       "NtDelayExecution",
                                       "NtReadFile",
                                       "NtRemoveIoCompletion",
                                       "NtRemoveIoCompletionEx",
                                       "NtSignalAndWaitForSingleObject",
                                       "NtUserGetMessage",
                                       "NtUserMsgWaitForMultipleObjectsEx",
                                       "NtWaitForAlertByThreadId",
                                       "NtWaitForKeyedEvent",
                                       "NtWaitForMultipleObjects",
                                       "NtWaitForSingleObject",
                                       "NtWaitForWorkViaWorkerFactory"};

// A thread that has been woken still has the registers of its wait. Where the system reports no
// state, as under Wine, this is false, and callers rely on a period of silence.
bool is_runnable(HANDLE thread) {
  constexpr auto kSystemThreadInformation = static_cast<THREADINFOCLASS>(40);
  constexpr ULONG kWaitingState = 5;
  struct {  // SYSTEM_THREAD_INFORMATION
    std::array<std::uint64_t, 8> other_fields;
    ULONG context_switch_count;
    ULONG state;
    ULONG wait_reason;
  } information{};
  NtQueryInformationThread(thread, kSystemThreadInformation, &information, sizeof(information),
                           nullptr);
  return information.state != 0 && information.state != kWaitingState;
}

std::uint64_t read_instruction_pointer(HANDLE thread) {
  CONTEXT registers{.ContextFlags = CONTEXT_CONTROL};
  SuspendThread(thread);
  GetThreadContext(thread, &registers);
  ResumeThread(thread);
  return registers.Rip;
}

// Returns std::nullopt if a thread is runnable.
std::optional<std::map<DWORD, std::uint64_t>> read_instruction_pointers(
    const TargetProcess& process, std::unique_lock<std::mutex>& lock) {
  std::map<DWORD, FileDescriptor> threads;
  for (const auto& [id, thread] : process.get_threads()) {
    if (is_runnable(thread.handle)) return std::nullopt;
    HANDLE copy = nullptr;
    DuplicateHandle(GetCurrentProcess(), thread.handle, GetCurrentProcess(), &copy, 0, FALSE,
                    DUPLICATE_SAME_ACCESS);
    threads[id] = adopt_handle(copy);
  }
  std::map<DWORD, std::uint64_t> addresses;
  lock.unlock();
  for (const auto& [id, thread] : threads)
    addresses[id] = read_instruction_pointer(to_handle(thread));
  lock.lock();
  return addresses;
}

}  // namespace

void IdleScanner::find_system_calls() {
  for (const char* library_name : {"ntdll.dll", "win32u.dll"}) {
    const LoadedModule* module = process_.find_module(library_name);
    for (const std::string_view name : kWaitFunctions) {
      const auto offset = module == nullptr ? std::nullopt : module->image->find_export(name);
      if (!offset) continue;
      wait_functions_.insert(module->base + *offset);
      if (name == "NtDelayExecution") sleep_function_ = module->base + *offset;
    }
  }
}

Activity IdleScanner::scan_threads(std::unique_lock<std::mutex>& lock) {
  if (wait_functions_.empty()) find_system_calls();
  sleeping_thread_ids_.clear();
  auto addresses = read_instruction_pointers(process_, lock);
  if (!addresses || process_.get_threads().empty()) return Activity::Running;
  for (const auto& [id, thread] : process_.get_threads()) {
    const std::uint64_t address = (*addresses)[id];  // 0 for a new thread.
    const auto function = wait_functions_.upper_bound(address - kSystemCallStubBytes);
    if (function == wait_functions_.end() || *function >= address) return Activity::Running;
    if (*function == sleep_function_ && !periodic_thread_ids_.contains(id))
      sleeping_thread_ids_.insert(id);
  }
  return sleeping_thread_ids_.empty() ? Activity::Blocked : Activity::Sleeping;
}

Duration sum_cpu_times(const TargetProcess& process) {
  std::int64_t tick_count = 0;
  for (const auto& [id, thread] : process.get_threads()) {
    FILETIME unused_time{};
    FILETIME kernel_time{};
    FILETIME user_time{};
    GetThreadTimes(thread.handle, &unused_time, &unused_time, &kernel_time, &user_time);
    tick_count += std::bit_cast<std::int64_t>(kernel_time) + std::bit_cast<std::int64_t>(user_time);
  }
  return Duration(100 * tick_count);
}

}  // namespace tocsin
