#pragma once

#include <deque>
#include <map>
#include <optional>

#include "common/time.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace.h"

namespace tocsin {

// For poll_prepared_event. A SIGCHLD that a traced process ignores wakes one of its threads, which
// returns early without any stop if another one takes the signal. So before a child's termination
// is received, this interrupts the threads whose calls that could end. ModuleHolds needs no such
// help. creator_id is the thread that has created the event's task, or 0.
void prepare_child_signal(const TaskEvent& event, int creator_id);

// Keeps tracing from shortening a live service's blocking transfers.
//
// A write to a blocking stream socket or pipe, or a receive with MSG_WAITALL, returns early only
// for an error, a timeout or a signal handler. PTRACE_INTERRUPT, and a signal that a traced task
// ignores, end it early too. This class has the task transfer the rest, and gives it the total.
class PartialIoResumer {
 public:
  CallPredicate allows_call = [](int, const SystemCall&, std::uint64_t) { return true; };

  // Call for every event of the service, before anything else uses the task's registers.
  void observe_event(const TaskEvent& event);
  // True while the task must stop at each syscall.
  [[nodiscard]] bool is_following(int task_id) const { return transfers_.contains(task_id); }

  struct Transfer {
    Registers registers{};  // At the return of the task's own call.
    SystemCall call;        // Transfers one buffer.
    std::deque<AddressRange> remaining_buffers;
    std::uint64_t transferred_bytes = 0;
    bool is_receive = false;
    std::optional<TimePoint> deadline;  // If the socket has a timeout.
    bool is_rewound = false;            // The task is about to enter `call`.
  };

 private:
  void begin_transfer(const TaskEvent& event);
  // Returns false if the task's seccomp filter forbids each call that can transfer the rest.
  [[nodiscard]] bool select_allowed_call(int task_id, Transfer& transfer, int stream) const;
  void observe_syscall_stop(int task_id, Transfer& transfer);
  void finish_transfer(int task_id);

  std::map<int, Transfer> transfers_;
};

}  // namespace tocsin
