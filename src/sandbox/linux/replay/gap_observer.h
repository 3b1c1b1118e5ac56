#pragma once

#include <optional>

#include "sandbox/linux/replay/replica.h"
#include "sandbox/linux/spec/absent_paths.h"
#include "sandbox/replica_gap.h"

namespace tocsin {

// Observes each syscall of a replay, and records what the service asks for and does not get.
class GapObserver final : public StopHandler {
 public:
  // `spec` must outlive the observer.
  explicit GapObserver(const ReplicaSpec& spec) : spec_(spec), libraries_(spec, false) {}

  StopAction handle_event(const TaskEvent& event) override;
  [[nodiscard]] ReplayAudit take_audit();

 private:
  [[nodiscard]] std::optional<ReplicaGap> observe_syscall(int task_id, const Registers& registers);
  [[nodiscard]] std::optional<ReplicaGap> observe_path(const Path& path,
                                                       const Registers& registers);
  [[nodiscard]] bool is_shared_with_host(const Path& path) const;
  // Returns a gap if the list is full, because the host cannot examine that path.
  [[nodiscard]] std::optional<ReplicaGap> add_unknown_path(const Path& path);

  const ReplicaSpec& spec_;
  AbsentPathObserver libraries_;
  ReplayAudit audit_;
};

}  // namespace tocsin
