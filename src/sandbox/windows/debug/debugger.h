#pragma once

#include <thread>

#include "sandbox/windows/debug/breakpoints.h"

namespace tocsin {

// Runs one process under the debug API, which needs a thread of its own. Its children are not
// observed. Destruction ends the process.
class Debugger {
 public:
  // Starts a suspended process with these additional creation flags.
  using Launcher = std::function<Result<LaunchedProcess>(DWORD creation_flags)>;

  // All run on the debugger's thread, with the lock held and the process stopped.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_module(const LoadedModule& module) = 0;
    virtual void handle_thread(const TargetThread& /*thread*/) {}
    // Returns false unless the observer has set a watchpoint.
    virtual bool handle_watchpoint(const StoppedThread& /*thread*/) { return false; }
    // After the first chance the process's own handlers run. After the second it is killed. The
    // first chance of an exception that is no processor fault counts only at the top-level handler.
    virtual void handle_fault(const StoppedThread& thread, const EXCEPTION_RECORD& exception,
                              bool is_first_chance) = 0;
    // The last call. It also reports a failed launch.
    virtual void handle_exit(const std::string& reason) = 0;
  };

  explicit Debugger(Observer& observer) : observer_(observer) {}
  Debugger(const Debugger&) = delete;
  Debugger& operator=(const Debugger&) = delete;
  ~Debugger() { stop_process(); }

  // Does not wait.
  void start_process(Launcher launcher);
  // Kills the process, and waits for the last call of the observer.
  void stop_process();

  // Other threads hold this while they use the process, the breakpoints or the observer's state.
  [[nodiscard]] std::unique_lock<std::mutex> lock_state() { return std::unique_lock(mutex_); }
  [[nodiscard]] TargetProcess& get_process() { return process_; }
  [[nodiscard]] Breakpoints& get_breakpoints() { return breakpoints_; }

 private:
  void run_event_loop(const Launcher& launcher);
  // Returns whether the event is handled, so that the process does not see it.
  bool handle_event(const DEBUG_EVENT& event);
  bool handle_exception(DWORD thread_id, const EXCEPTION_DEBUG_INFO& information);
  void add_module(HANDLE file, void* base);
  void enable_top_level_handler(const LoadedModule& kernelbase);

  Observer& observer_;
  std::mutex mutex_;
  TargetProcess process_;
  Breakpoints breakpoints_{process_};
  std::uint64_t top_level_handler_ = 0;
  std::map<DWORD, std::pair<StoppedThread, EXCEPTION_RECORD>> unreported_exceptions_;  // By thread.
  bool is_stopping_ = false;
  bool has_passed_loader_breakpoint_ = false;
  std::thread thread_;
};

}  // namespace tocsin
