#pragma once

#include <memory>
#include <set>
#include <vector>

#include "platform/linux/process/process_control.h"
#include "sandbox/linux/binary/stack_unwinder.h"
#include "sandbox/linux/checkpoint/checkpoint.h"
#include "sandbox/linux/confinement/failure_log.h"
#include "sandbox/linux/confinement/owner_emulation.h"
#include "sandbox/linux/confinement/padded_stack.h"
#include "sandbox/linux/confinement/queue_backlog.h"
#include "sandbox/linux/confinement/sandbox_init.h"
#include "sandbox/linux/confinement/stub_router.h"
#include "sandbox/linux/confinement/system_files.h"
#include "sandbox/linux/replay/blocked_tasks.h"
#include "sandbox/linux/replay/gap_observer.h"
#include "sandbox/linux/replay/replica.h"
#include "sandbox/linux/replay/task_table.h"
#include "sandbox/linux/spec/private_port.h"

namespace tocsin {

// What the sandboxes of one pool share.
struct SandboxContext {
  ReplicaSpec spec;
  SeccompProgram policy;
  FileDescriptor launcher_socket;  // Set if the pool's owner is confined.
  SignalReceiver child_signals;
  StackUnwinder unwinder;
  SystemFiles system_files{};

  std::uint64_t event_generation = 0;  // Changes whenever there may be a new task event.
  bool has_restored_replica = false;
  bool has_start_failed = false;    // The next start then records why.
  bool stubs_unix_sockets = false;  // See StubRouter.
  bool audits_start = false;        // Until a replica has started, and has set start_audit.
  ReplayAudit start_audit{};
  CheckpointFilters checkpoint_filters{};
  // The checkpoints in a row that could not be made, or were never restored.
  std::size_t checkpoint_failure_count = 0;
  // If set, a starting replica stops at each syscall for it.
  std::function<void(int task_id)> on_startup_syscall{};

  // Waits for SIGCHLD or for `entry`.
  void wait_for_activity(pollfd& entry, Duration timeout);
};

// One set of namespaces with its init process. It holds one replica at a time and is reused for the
// next, because creating and destroying namespaces costs more than starting a small service and is
// serialised by kernel-wide locks.
class Sandbox {
 public:
  enum class State : std::uint8_t {
    Vacant,
    Starting,
    Freezing,
    Warm,
    InUse,
    Used,
    Stopping,
    Restored
  };

  // `context` must outlive the sandbox.
  [[nodiscard]] static Result<std::unique_ptr<Sandbox>> create(SandboxContext& context);
  // New namespaces take locks that the whole machine shares, which can last for seconds. This form
  // returns null once interrupt_descriptor is readable, and the next call continues `creation`.
  struct Creation {
    std::pair<FileDescriptor, FileDescriptor> channel;
    std::unique_ptr<Sandbox> sandbox;
  };
  [[nodiscard]] static Result<std::unique_ptr<Sandbox>> create(SandboxContext& context,
                                                               Creation& creation,
                                                               int interrupt_descriptor);
  Sandbox(SandboxContext& context, int init_process_id, FileDescriptor channel);
  Sandbox(const Sandbox&) = delete;
  Sandbox& operator=(const Sandbox&) = delete;
  ~Sandbox() { tasks_.kill_sandbox(); }

  // Vacant to Starting. With fails_substitutes, the start finds its data files absent and its back
  // ends down, except the host's system servers.
  [[nodiscard]] Result<> start_replica(bool fails_substitutes = false);
  // Moves from Used to Restored, from Used through Stopping to Vacant, or from Starting through
  // Freezing to Warm. Only restoring blocks. After an error the sandbox must be destroyed.
  [[nodiscard]] Result<> advance_state();
  // The longest time that may pass before the next advance_state if no task event occurs.
  [[nodiscard]] Duration get_advance_timeout() const;
  // Warm to Restored, or unchanged if the replica cannot have a checkpoint.
  [[nodiscard]] Result<> make_checkpoint();
  // Warm or Restored to InUse.
  void mark_in_use() { state_ = State::InUse; }
  // InUse to Used. The service stops running, and advance_state does the rest.
  void release_replica();
  [[nodiscard]] bool can_restore() const { return state_ == State::Used && replica_.checkpoint; }

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_logging_failures() const { return replica_.failure_log.has_value(); }
  [[nodiscard]] const TaskEvent& get_last_termination() const { return replica_.last_termination; }
  [[nodiscard]] bool is_reused() const { return is_reused_; }

  // For the replay of a replica that is InUse.
  [[nodiscard]] SandboxContext& get_context() const { return context_; }
  [[nodiscard]] Checkpoint* get_checkpoint() const { return replica_.checkpoint.get(); }
  void discard_checkpoint() { replica_.checkpoint.reset(); }
  // The result may lack growth of the heap or the stack.
  [[nodiscard]] ModuleMap read_modules(int task_id) const;
  [[nodiscard]] TaskTable& get_tasks() { return tasks_; }
  [[nodiscard]] const ReplayDescriptors& get_descriptors() const { return replica_.descriptors; }
  [[nodiscard]] const Endpoint& get_server_endpoint() const {
    return replica_.port->get_endpoint();
  }
  [[nodiscard]] PrivatePort& get_private_port() { return *replica_.port; }
  [[nodiscard]] const std::vector<TimedWait>& get_initial_waits() const { return replica_.waits; }
  // The timerfds that were armed before any input.
  [[nodiscard]] const std::vector<TimedWait>& get_initial_timers() const { return replica_.timers; }
  [[nodiscard]] std::set<int> take_frozen_tasks() { return std::exchange(replica_.frozen_ids, {}); }
  [[nodiscard]] bool has_signal_descriptor() const { return replica_.has_signal_descriptor; }
  [[nodiscard]] bool has_memory_file() const { return replica_.has_memory_file; }
  [[nodiscard]] bool has_timer_descriptor() const { return replica_.has_timer_descriptor; }
  [[nodiscard]] StubRouter& get_stubs() { return *replica_.stubs; }
  // Scans the service, its back-end stubs and its notification sink.
  [[nodiscard]] std::optional<std::vector<TimedWait>> scan_tasks(int excluded_task_id = 0);
  // Call at each Seccomp stop; see syscall_emulation.h.
  void observe_syscall(int task_id, const Registers& registers);
  // Call once the service is idle. Ends the connections to silent stubs, and stands in for the
  // external reader of each POSIX queue that blocks a sender and from which no task receives.
  // Returns whether a task continues.
  [[nodiscard]] bool unblock_tasks();

 private:
  struct CurrentReplica {
    TimePoint start_time;
    ReplayDescriptors descriptors;
    std::optional<PrivatePort> port;
    std::unique_ptr<StubRouter> stubs;
    std::unique_ptr<GapObserver> start_observer;
    std::optional<TimePoint> listen_time;
    TaskEvent last_termination;
    std::optional<FailureLog> failure_log;  // Set while every syscall of the start is observed.
    std::optional<OwnerEmulation> owners;
    std::vector<TimedWait> waits;
    std::set<int> frozen_ids;
    bool has_signal_descriptor = false;
    bool fails_substitutes = false;
    bool has_memory_file = false;
    bool has_timer_descriptor = false;
    bool reads_posix_queue = false;
    std::set<std::uint64_t> received_queue_inodes;  // The queues given to mq_timedreceive.
    QueueBacklog queue_backlog;
    StackLimitPadding stack_limits;
    std::unique_ptr<Checkpoint> checkpoint;
    std::vector<TimedWait> timers;
    BlockedTaskScanner scanner;
  };

  [[nodiscard]] Result<> restore_replica();
  [[nodiscard]] Result<> advance_teardown();
  [[nodiscard]] bool has_private_socket();
  [[nodiscard]] Result<> advance_startup();
  [[nodiscard]] Result<> finish_start();
  void handle_startup_event(const TaskEvent& event);
  void observe_startup_syscall(int task_id);
  void observe_queue_syscall(int task_id, const Registers& registers);
  [[nodiscard]] Result<> check_startup();
  [[nodiscard]] Error describe_startup_failure(const std::string& reason) const;

  SandboxContext& context_;
  TaskTable tasks_;
  FileDescriptor channel_;
  State state_ = State::Vacant;
  bool is_reused_ = false;
  bool has_posix_queue_ = false;
  CurrentReplica replica_;
};

}  // namespace tocsin
