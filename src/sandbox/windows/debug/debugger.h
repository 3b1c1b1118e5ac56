#pragma once

#include <thread>

#include "sandbox/windows/debug/breakpoints.h"

namespace tocsin {

// Runs one process under the debug API, which needs a thread of its own. Destruction ends the
// process.
class Debugger {
 public:
  // Starts a suspended process with these additional creation flags.
  using Launcher = std::function<Result<LaunchedProcess>(DWORD creation_flags)>;
  // Runs on the debugger's thread for each new x86-64 descendant. Returns a Debugger that has not
  // been started, which then shares that thread, or null to leave the process unobserved.
  using ChildHandler = std::function<std::shared_ptr<Debugger>()>;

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

  // Does not wait. Without on_child no descendant is observed.
  void start_process(Launcher launcher, ChildHandler on_child = {});
  // Kills the process, and waits for the last call of the observer.
  void stop_process();

  // Other threads hold this while they use the process, the breakpoints or the observer's state.
  [[nodiscard]] std::unique_lock<std::mutex> lock_state() { return std::unique_lock(mutex_); }
  [[nodiscard]] TargetProcess& get_process() { return process_; }
  [[nodiscard]] Breakpoints& get_breakpoints() { return breakpoints_; }

 private:
  void run_event_loop(const Launcher& launcher, const ChildHandler& on_child);
  [[nodiscard]] static std::shared_ptr<Debugger> adopt_child(const DEBUG_EVENT& event,
                                                             const ChildHandler& on_child);
  void continue_event(const DEBUG_EVENT& event);
  void report_exit();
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
