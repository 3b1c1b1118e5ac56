#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>

#include <optional>
#include <set>

#include "platform/linux/process/ptrace.h"

namespace tocsin {

// Returns the action of a classic BPF program, which is an array of sock_filter. An invalid
// instruction gives SECCOMP_RET_KILL.
[[nodiscard]] std::uint32_t evaluate_seccomp_filter(ByteView program, const seccomp_data& call);

// Reads the filters of a stopped task. Fails unless the caller has CAP_SYS_ADMIN and no filter.
[[nodiscard]] std::optional<std::set<Bytes>> read_seccomp_filters(int task_id);
[[nodiscard]] bool is_call_allowed(const std::set<Bytes>& programs, const SystemCall& call,
                                   std::uint64_t syscall_address);

// At a Seccomp stop: whether the call installs a filter.
[[nodiscard]] bool is_seccomp_installation(const Registers& registers);

// The seccomp filters that a traced service installs itself. They also apply to injected calls, and
// may kill the process. Reading an installed filter needs CAP_SYS_ADMIN, so each is copied from the
// arguments of its installation. A task with any such filter is assumed to have all of them.
class ServiceConfinement {
 public:
  // Call it for every event since the service's start.
  void observe_event(const TaskEvent& event);
  [[nodiscard]] bool allows_call(int task_id, const SystemCall& call,
                                 std::uint64_t syscall_address) const;

  // While this is true, the task at hand has filters that the tracer neither knows nor can suspend.
  bool has_unknown_filters = false;

 private:
  void record_filter(int task_id, std::uint64_t program_address);

  std::set<Bytes> programs_;  // An empty program stands for unknown ones, and allows nothing.
  // SECCOMP_FILTER_FLAG_TSYNC can confine a stopped thread after its filters were counted.
  std::set<int> installing_process_ids_;
  std::optional<int> inherited_filter_count_;
};

}  // namespace tocsin
