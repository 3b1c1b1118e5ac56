#include "sandbox/windows/debug/debugger.h"

#include <algorithm>

#include "sandbox/windows/debug/fault_analysis.h"

namespace tocsin {

void Debugger::start_process(Launcher launcher, ChildHandler on_child) {
  thread_ = std::thread(&Debugger::run_event_loop, this, std::move(launcher), std::move(on_child));
}

void Debugger::stop_process() {
  if (!thread_.joinable()) return;
  {
    const auto lock = lock_state();
    is_stopping_ = true;
    if (process_.get_process_id() != 0) process_.kill_process();
  }
  thread_.join();
}

void Debugger::run_event_loop(const Launcher& launcher, const ChildHandler& on_child) {
  Result<LaunchedProcess> launched = launcher(on_child ? DEBUG_PROCESS : DEBUG_ONLY_THIS_PROCESS);
  {
    const auto lock = lock_state();
    if (!launched) return observer_.handle_exit(launched.error().message);
    process_.launched_ = std::move(*launched);
    ResumeThread(to_handle(process_.launched_.thread));
  }
  // A process that is killed while it starts may end without any event.
  constexpr DWORD kExitPollIntervalMs = 250;
  // By process ID. This object's entry does not own it.
  std::map<DWORD, std::shared_ptr<Debugger>> debuggers{
      {static_cast<DWORD>(process_.get_process_id()), {std::shared_ptr<void>(), this}}};
  while (!debuggers.empty()) {
    const bool has_all_started = std::ranges::all_of(
        debuggers, [](const auto& entry) { return entry.second->has_passed_loader_breakpoint_; });
    DEBUG_EVENT event{};
    if (!WaitForDebugEvent(&event, has_all_started ? INFINITE : kExitPollIntervalMs)) {
      std::erase_if(debuggers, [](const auto& entry) {
        const bool has_ended =
            WaitForSingleObject(entry.second->process_.get_handle(), 0) != WAIT_TIMEOUT;
        if (has_ended) entry.second->report_exit();
        return has_ended;
      });
      continue;
    }
    std::shared_ptr<Debugger>& debugger = debuggers[event.dwProcessId];
    if (!debugger) debugger = adopt_child(event, on_child);
    if (debugger) debugger->continue_event(event);
    if (!debugger || event.dwDebugEventCode == EXIT_PROCESS_DEBUG_EVENT)
      debuggers.erase(event.dwProcessId);
  }
}

std::shared_ptr<Debugger> Debugger::adopt_child(const DEBUG_EVENT& event,
                                                const ChildHandler& on_child) {
  if (!on_child || event.dwDebugEventCode != CREATE_PROCESS_DEBUG_EVENT) {
    ContinueDebugEvent(event.dwProcessId, event.dwThreadId, DBG_EXCEPTION_NOT_HANDLED);
    return nullptr;
  }
  const CREATE_PROCESS_DEBUG_INFO& information = event.u.CreateProcessInfo;
  BOOL is_32_bit = FALSE;
  IsWow64Process(information.hProcess, &is_32_bit);
  std::shared_ptr<Debugger> child = is_32_bit != FALSE ? nullptr : on_child();
  if (!child) {
    CloseHandle(information.hFile);
    // The process has not run yet, so it never sees a debugger.
    DebugActiveProcessStop(event.dwProcessId);
    return nullptr;
  }
  HANDLE process = nullptr;  // The debug API closes its own handle when the process ends.
  DuplicateHandle(GetCurrentProcess(), information.hProcess, GetCurrentProcess(), &process, 0,
                  FALSE, DUPLICATE_SAME_ACCESS);
  const auto lock = child->lock_state();
  child->process_.launched_ = {.process = adopt_handle(process),
                               .process_id = static_cast<int>(event.dwProcessId)};
  return child;
}

void Debugger::continue_event(const DEBUG_EVENT& event) {
  {
    const auto lock = lock_state();
    const bool is_handled = handle_event(event);
    if (is_stopping_) process_.kill_process();
    ContinueDebugEvent(event.dwProcessId, event.dwThreadId,
                       is_handled ? DBG_CONTINUE : DBG_EXCEPTION_NOT_HANDLED);
  }
  if (event.dwDebugEventCode == EXIT_PROCESS_DEBUG_EVENT) report_exit();
}

void Debugger::report_exit() {
  WaitForSingleObject(process_.get_handle(), INFINITE);
  DWORD exit_code = 0;
  GetExitCodeProcess(process_.get_handle(), &exit_code);
  const auto lock = lock_state();
  process_.threads_.clear();
  observer_.handle_exit(fmt::format("it ended with exit_code={:#x}", exit_code));
}

bool Debugger::handle_event(const DEBUG_EVENT& event) {
  switch (event.dwDebugEventCode) {
    case CREATE_PROCESS_DEBUG_EVENT:
      observer_.handle_thread(
          process_.add_thread(event.dwThreadId, event.u.CreateProcessInfo.hThread));
      add_module(event.u.CreateProcessInfo.hFile, event.u.CreateProcessInfo.lpBaseOfImage);
      break;
    case CREATE_THREAD_DEBUG_EVENT:
      observer_.handle_thread(process_.add_thread(event.dwThreadId, event.u.CreateThread.hThread));
      break;
    case EXIT_THREAD_DEBUG_EVENT:
      process_.threads_.erase(event.dwThreadId);
      unreported_exceptions_.erase(event.dwThreadId);
      std::ignore = breakpoints_.finish_step(event.dwThreadId);
      break;
    case EXIT_PROCESS_DEBUG_EVENT:
      process_.threads_.clear();
      break;
    case LOAD_DLL_DEBUG_EVENT:
      add_module(event.u.LoadDll.hFile, event.u.LoadDll.lpBaseOfDll);
      break;
    case UNLOAD_DLL_DEBUG_EVENT:
      if (const auto entry = process_.modules_.extract(
              reinterpret_cast<std::uint64_t>(event.u.UnloadDll.lpBaseOfDll)))
        breakpoints_.forget_module(entry.mapped());
      break;
    case EXCEPTION_DEBUG_EVENT:
      return handle_exception(event.dwThreadId, event.u.Exception);
  }
  return true;
}

bool Debugger::handle_exception(DWORD thread_id, const EXCEPTION_DEBUG_INFO& information) {
  const auto entry = process_.threads_.find(thread_id);
  if (entry == process_.threads_.end()) return false;
  const auto [handle, initial_stack_pointer, serial_number] = entry->second;
  StoppedThread thread{thread_id, initial_stack_pointer, {.ContextFlags = CONTEXT_CONTROL}};
  thread.registers.ContextFlags |= CONTEXT_INTEGER;
  const EXCEPTION_RECORD& exception = information.ExceptionRecord;
  // Closing an invalid handle raises this only because a debugger is present.
  if (exception.ExceptionCode == EXCEPTION_INVALID_HANDLE && information.dwFirstChance != 0)
    return true;
  const bool was_stepping = breakpoints_.finish_step(thread_id);
  const bool is_debug_trap = exception.ExceptionCode == EXCEPTION_SINGLE_STEP;
  if (was_stepping && is_debug_trap) return true;
  if (is_debug_trap) thread.registers.ContextFlags |= CONTEXT_DEBUG_REGISTERS;
  if (!GetThreadContext(handle, &thread.registers)) return false;
  if (is_debug_trap && observer_.handle_watchpoint(thread)) return true;
  if (exception.ExceptionCode == EXCEPTION_BREAKPOINT) {
    if (breakpoints_.handle_hit(thread,
                                reinterpret_cast<std::uint64_t>(exception.ExceptionAddress)))
      return SetThreadContext(handle, &thread.registers);
    if (!std::exchange(has_passed_loader_breakpoint_, true)) return true;
  }
  const bool is_first_chance = information.dwFirstChance != 0;
  if (is_first_chance && !is_processor_fault(exception)) {
    unreported_exceptions_.insert_or_assign(thread_id, std::pair(thread, exception));
    return false;
  }
  unreported_exceptions_.erase(thread_id);
  observer_.handle_fault(thread, exception, is_first_chance);
  if (!is_first_chance) process_.kill_process();
  return false;
}

void Debugger::add_module(HANDLE file, void* base) {
  const LoadedModule* module =
      process_.add_module(adopt_handle(file), reinterpret_cast<std::uint64_t>(base));
  if (module == nullptr) return;
  if (module->is_system_library && module->name == "kernelbase.dll")
    enable_top_level_handler(*module);
  observer_.handle_module(*module);
}

// Under a debugger UnhandledExceptionFilter does not call the process's handler. The two have the
// same signature, so the thread runs the handler instead.
void Debugger::enable_top_level_handler(const LoadedModule& kernelbase) {
  std::ignore = breakpoints_.add_export_breakpoint(
      kernelbase, "SetUnhandledExceptionFilter", this,
      [this](const StoppedThread& thread) { top_level_handler_ = thread.registers.Rcx; });
  std::ignore = breakpoints_.add_export_breakpoint(
      kernelbase, "UnhandledExceptionFilter", this, [this](StoppedThread& thread) {
        if (!process_.is_executable(top_level_handler_)) return;
        if (const auto entry = unreported_exceptions_.extract(thread.id))
          observer_.handle_fault(entry.mapped().first, entry.mapped().second, true);
        thread.registers.Rip = top_level_handler_;
      });
}

}  // namespace tocsin
