#include "sandbox/windows/replay/idle_scan.h"

#include <winternl.h>

#include <bit>

#include "platform/clock.h"
#include "sandbox/windows/debug/stack_unwinder.h"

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
// These usually return at once, but wait if their handle is synchronous.
constexpr std::array kIoFunctions = {"NtDeviceIoControlFile",
                                     "NtFsControlFile",
                                     "NtLockFile",
                                     "NtNotifyChangeDirectoryFile",
                                     "NtNotifyChangeDirectoryFileEx",
                                     "NtNotifyChangeKey",
                                     "NtNotifyChangeMultipleKeys"};
constexpr Duration kMinIoWaitTime = std::chrono::milliseconds(50);
// For every other system call. It exceeds the time of a write or a flush.
constexpr Duration kMinOtherWaitTime = std::chrono::seconds(1);

bool is_in_system_call_stub(const TargetProcess& process, std::uint64_t address) {
  constexpr ByteView kStubStart = "\x4c\x8b\xd1\xb8";  // mov r10, rcx; mov eax, NUMBER
  const LoadedModule* module = process.find_module(address);
  return module != nullptr && module->is_system_library &&
         module->image->get_bytes(address - module->base - kSystemCallStubBytes)
                 .substr(0, kSystemCallStubBytes)
                 .find(kStubStart) != ByteView::npos;
}

Duration read_cpu_time(HANDLE thread) {
  FILETIME unused_time{};
  FILETIME kernel_time{};
  FILETIME user_time{};
  GetThreadTimes(thread, &unused_time, &unused_time, &kernel_time, &user_time);
  return Duration(
      100 * (std::bit_cast<std::int64_t>(kernel_time) + std::bit_cast<std::int64_t>(user_time)));
}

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

BranchRegisters read_registers(HANDLE thread) {
  CONTEXT registers{.ContextFlags = CONTEXT_CONTROL};
  registers.ContextFlags |= CONTEXT_INTEGER;
  SuspendThread(thread);
  GetThreadContext(thread, &registers);
  ResumeThread(thread);
  return to_branch_registers(registers);
}

// Returns std::nullopt if a thread is runnable.
std::optional<std::map<DWORD, BranchRegisters>> read_all_registers(
    const TargetProcess& process, std::unique_lock<std::mutex>& lock) {
  std::map<DWORD, FileDescriptor> threads;
  for (const auto& [id, thread] : process.get_threads()) {
    if (is_runnable(thread.handle)) return std::nullopt;
    HANDLE copy = nullptr;
    DuplicateHandle(GetCurrentProcess(), thread.handle, GetCurrentProcess(), &copy, 0, FALSE,
                    DUPLICATE_SAME_ACCESS);
    threads[id] = adopt_handle(copy);
  }
  std::map<DWORD, BranchRegisters> registers;
  lock.unlock();
  for (const auto& [id, thread] : threads) registers[id] = read_registers(to_handle(thread));
  lock.lock();
  return registers;
}

}  // namespace

void IdleScanner::find_system_calls() {
  for (const char* library_name : {"ntdll.dll", "win32u.dll"}) {
    const LoadedModule* module = process_.find_module(library_name);
    if (module == nullptr) continue;
    const auto add_function = [&](std::string_view name, Duration min_wait_time) {
      const auto offset = module->image->find_export(name);
      if (!offset) return;
      min_wait_times_[module->base + *offset] = min_wait_time;
      if (name == "NtDelayExecution") sleep_function_ = module->base + *offset;
    };
    for (const char* name : kWaitFunctions) add_function(name, Duration::zero());
    for (const char* name : kIoFunctions) add_function(name, kMinIoWaitTime);
  }
}

bool IdleScanner::is_waiting(DWORD thread_id, HANDLE thread, std::uint64_t address) {
  const auto function = min_wait_times_.upper_bound(address - kSystemCallStubBytes);
  // A thread at a breakpoint on the entry of the function has not begun to wait.
  const bool is_listed = function != min_wait_times_.end() && function->first + 1 < address;
  const Duration min_wait_time = is_listed ? function->second : kMinOtherWaitTime;
  if (min_wait_time == Duration::zero() || !is_in_system_call_stub(process_, address)) {
    pending_calls_.erase(thread_id);
    return is_listed && min_wait_time == Duration::zero();
  }
  PendingCall& call = pending_calls_[thread_id];
  const TimePoint current_time = get_current_time();
  if (call.address != address) call = {address, current_time, read_cpu_time(thread)};
  if (call.is_waiting || current_time - call.start_time < min_wait_time) return call.is_waiting;
  // A loop of short calls uses CPU time. Under Wine the scans charge the thread a little too.
  const Duration cpu_time = read_cpu_time(thread);
  call = {address, current_time, cpu_time, cpu_time - call.initial_cpu_time < min_wait_time / 5};
  return call.is_waiting;
}

bool IdleScanner::is_in_socket_call(std::uint64_t serial_number) const {
  for (const StackFrame& frame : list_stack_frames(process_, registers_.at(serial_number))) {
    if (!frame.call.is_runtime_library) break;
    if (frame.call.address.module == "ws2_32.dll" || frame.call.address.module == "mswsock.dll")
      return true;
  }
  return false;
}

Activity IdleScanner::scan_threads(std::unique_lock<std::mutex>& lock) {
  if (min_wait_times_.empty()) find_system_calls();
  sleeping_threads_.clear();
  auto registers = read_all_registers(process_, lock);
  if (!registers || process_.get_threads().empty()) return Activity::Running;
  std::erase_if(pending_calls_, [&](const auto& call) { return !registers->contains(call.first); });
  std::erase_if(periodic_threads_, [this](const auto& entry) {
    const auto thread = process_.get_threads().find(entry.first);
    return thread == process_.get_threads().end() || thread->second.serial_number != entry.second;
  });
  waits_ = {.created_thread_count = process_.get_created_thread_count()};
  registers_.clear();
  bool is_running = false;
  for (const auto& [id, thread] : process_.get_threads()) {
    const std::uint64_t address = (*registers)[id].rip;  // 0 for a new thread.
    registers_[thread.serial_number] = (*registers)[id];
    ThreadWaits::Kind& kind = waits_.kinds[thread.serial_number] = ThreadWaits::Kind::Other;
    if (!is_waiting(id, thread.handle, address)) {
      is_running = true;
    } else if (address - sleep_function_ < kSystemCallStubBytes) {
      kind = periodic_threads_.contains(id) ? ThreadWaits::Kind::PeriodicSleep
                                            : ThreadWaits::Kind::Sleep;
      if (kind == ThreadWaits::Kind::Sleep) sleeping_threads_[id] = thread.serial_number;
    }
  }
  if (is_running) return Activity::Running;
  return sleeping_threads_.empty() ? Activity::Blocked : Activity::Sleeping;
}

Duration sum_cpu_times(const TargetProcess& process) {
  Duration sum{};
  for (const auto& [id, thread] : process.get_threads()) sum += read_cpu_time(thread.handle);
  return sum;
}

}  // namespace tocsin
