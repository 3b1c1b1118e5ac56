#pragma once

#include "sandbox/windows/confinement/confinement.h"
#include "sandbox/windows/debug/debugger.h"
#include "sandbox/windows/debug/service_hooks.h"
#include "sandbox/windows/replay/idle_scan.h"
#include "sandbox/windows/replay/input_scan.h"
#include "sandbox/windows/replay/polling_observer.h"
#include "sandbox/windows/replay/program_skipper.h"
#include "sandbox/windows/replay/service_dispatcher.h"
#include "sandbox/windows/replay/stub_server.h"
#include "sandbox/windows/replay/write_watcher.h"
#include "sandbox/windows/spec/build_files.h"

namespace tocsin {

// What a replica has done.
struct ReplicaEvents {
  std::vector<ObservedExec> exec_calls;
  // Present once it has ended. ReplayEnd::Completed means that it has exited.
  std::optional<ReplayOutcome> outcome;
};

// Further breakpoints in a replica. Its functions run with the debugger's lock held.
class ReplicaExtension {
 public:
  virtual ~ReplicaExtension() = default;
  virtual void handle_module(const LoadedModule& module) = 0;
};

// One confined process of a build. Its attempts to create a process fail until it is ready, and
// are then skipped. Destruction ends it.
class Replica final : private Debugger::Observer {
 public:
  using StartExtensionFactory =
      std::function<std::shared_ptr<ReplicaExtension>(Debugger&, const Replica&)>;

  // Starts the process in the background. `spec` and `files` must outlive the replica.
  Replica(const ReplicaSpec& spec, const BuildFiles& files, std::shared_ptr<const StagingSlot> slot,
          std::unique_ptr<Confinement> confinement, const PortPlan& ports,
          const StartExtensionFactory& make_extension = {});
  ~Replica() override { debugger_.stop_process(); }

  // Waits until the service has opened its ports and is idle.
  [[nodiscard]] Result<> wait_until_ready();
  // Returns a connected socket.
  [[nodiscard]] Result<FileDescriptor> connect_socket(std::size_t listener_index,
                                                      std::size_t socket_index);
  [[nodiscard]] PrivateListener get_listener(std::size_t listener_index) const;
  [[nodiscard]] StubServer& get_stubs() { return stubs_; }

  void set_conditions(const ReplayConditions& conditions, Bytes input = {});
  void watch_slots(const SlotWatch& watch);
  [[nodiscard]] std::optional<ObservedWrite> get_observed_write();
  void add_extension(
      const std::function<std::shared_ptr<ReplicaExtension>(Debugger&)>& make_extension);

  // The outcome remains, and each exec call is returned once.
  [[nodiscard]] ReplicaEvents take_events();
  [[nodiscard]] Activity scan_threads();
  // The threads that slept at the last scan are periodic jobs from now on.
  void ignore_current_sleeps() { scanner_.ignore_current_sleeps(); }
  [[nodiscard]] const IdleScanner& get_scanner() const { return scanner_; }
  [[nodiscard]] Duration read_cpu_time();
  // See PollingObserver.
  [[nodiscard]] Duration get_polling_interval() const {
    return awaits_long_intervals_ ? polling_intervals_.longest : polling_intervals_.longest_short;
  }
  [[nodiscard]] bool skips_polling_thread() const {
    return get_polling_interval() < polling_intervals_.longest;
  }
  // See InputScanner.
  [[nodiscard]] UnreadInput scan_sockets();
  void restart_input_timeouts() { input_scanner_.restart_timeouts(); }
  // Every module that the process has loaded, also if it has since unloaded it.
  [[nodiscard]] ImagesByName get_images();

  [[nodiscard]] const ReplicaSpec& get_spec() const { return spec_; }
  [[nodiscard]] const StagingSlot& get_slot() const { return *slot_; }
  [[nodiscard]] std::unique_lock<std::mutex> lock_state() { return debugger_.lock_state(); }

 private:
  void handle_module(const LoadedModule& module) override;
  void handle_thread(const TargetThread& thread) override;
  bool handle_watchpoint(const StoppedThread& thread) override;
  void handle_fault(const StoppedThread& thread, const EXCEPTION_RECORD& exception,
                    bool is_first_chance) override;
  void handle_exit(const std::string& reason) override;
  bool handle_exec(const ObservedExec& call, StoppedThread& thread);
  [[nodiscard]] Activity scan_activity();
  void end_replica(ReplayOutcome outcome);
  void redirect_library(StoppedThread& thread);

  const ReplicaSpec& spec_;
  std::shared_ptr<const StagingSlot> slot_;
  std::unique_ptr<Confinement> confinement_;
  StubServer stubs_;
  Debugger debugger_{*this};
  ServiceHooks hooks_;
  ProgramSkipper program_skipper_{debugger_.get_process(), debugger_.get_breakpoints()};
  ServiceDispatcher dispatcher_{debugger_.get_process(), debugger_.get_breakpoints(),
                                spec_.environment};
  IdleScanner scanner_{debugger_.get_process()};
  InputScanner input_scanner_;
  PollingObserver polling_observer_{debugger_.get_process(), debugger_.get_breakpoints()};
  PollingObserver::Intervals polling_intervals_;
  bool awaits_long_intervals_ = false;
  ImagesByName images_;
  std::optional<WriteWatcher> watcher_;
  std::size_t watchpoint_count_ = 0;
  std::shared_ptr<ReplicaExtension> extension_;
  bool is_ready_ = false;
  ReplicaEvents events_;
  std::optional<ReplayOutcome> handled_fault_;  // It is the outcome if the service then exits.
};

}  // namespace tocsin
