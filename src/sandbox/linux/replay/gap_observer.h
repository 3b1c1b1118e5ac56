#pragma once

#include <optional>

#include "sandbox/linux/replay/replica.h"
#include "sandbox/linux/spec/absent_paths.h"
#include "sandbox/replica_gap.h"

namespace tocsin {

// Observes each syscall of a replay, and records what the service asks for and does not get.
class GapObserver final : public StopHandler {
 public:
  // For a proof, only the files and the back ends without a stub that the replay asks for count,
  // and the back ends of the start. Runtimes fall back from refused calls, and state starts empty.
  enum class Subject : std::uint8_t { Refutation, Proof };

  // `spec` must outlive the observer.
  GapObserver(const ReplicaSpec& spec, Subject subject)
      : spec_(spec), subject_(subject), libraries_(spec, false) {}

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
  Subject subject_;
  AbsentPathObserver libraries_;
  ReplayAudit audit_;
};

}  // namespace tocsin
