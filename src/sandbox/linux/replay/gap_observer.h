#pragma once

#include <optional>
#include <set>

#include "sandbox/linux/replay/replica.h"
#include "sandbox/linux/spec/absent_paths.h"
#include "sandbox/replica_gap.h"

namespace tocsin {

// Call at each Syscall stop. A call that names a data file without its content fails with ENOENT.
void hide_data_file(const ReplicaSpec& spec, int task_id);

// Observes each syscall of a start or a replay, and records what the service asks for and does not
// get. The use of a stub is not among that: see StubRouter.
class GapObserver final : public StopHandler {
 public:
  enum class Subject : std::uint8_t { Start, Refutation, Proof };

  // `spec` must outlive the observer.
  GapObserver(const ReplicaSpec& spec, Subject subject)
      : spec_(spec), subject_(subject), libraries_(spec, false) {}

  StopAction handle_event(const TaskEvent& event) override;
  [[nodiscard]] ReplayAudit take_audit();

 private:
  [[nodiscard]] std::optional<ReplicaGap> observe_syscall(int task_id, const Registers& registers);
  [[nodiscard]] std::optional<ReplicaGap> observe_start_lookup(int task_id,
                                                               const Registers& registers);
  [[nodiscard]] std::optional<ReplicaGap> observe_send(int task_id, const Registers& registers);
  [[nodiscard]] std::optional<ReplicaGap> observe_path(const Path& path,
                                                       const Registers& registers);
  void observe_timer(int task_id, const Registers& registers);
  // Returns a gap if the agent cannot examine the path: the list is full, or the root differs.
  [[nodiscard]] std::optional<ReplicaGap> add_unknown_path(const Path& path);

  const ReplicaSpec& spec_;
  Subject subject_;
  AbsentPathObserver libraries_;
  ReplayAudit audit_;
  // The process and timer IDs of the armed timers that send a signal. No virtual clock moves them.
  std::set<std::pair<int, std::int64_t>> signal_timers_;
  bool has_full_queue_ = false;
  bool has_queue_reader_ = false;
  std::string last_receiver_;  // Of a datagram. It is inside the replica.
};

}  // namespace tocsin
