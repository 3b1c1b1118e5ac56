#pragma once

#include <optional>

#include "common/effect.h"
#include "effects/runtime_hooks/hook_message.h"
#include "platform/linux/process/ptrace.h"

// The tracer's end of hook_message.h. A process may have written anything into a request.
namespace tocsin {

class HookRequest {
 public:
  // Returns the request of `type` for which the task has stopped, if any.
  [[nodiscard]] static std::optional<HookRequest> read_request(const TaskEvent& event,
                                                               ViolationType type);

  [[nodiscard]] hooks::RequestKind get_kind() const { return message_.kind; }
  // Returns one effect for each subject of a violation, or the one of another report.
  [[nodiscard]] std::vector<Effect> list_effects() const;
  void send_reply(const hooks::Fields& fields) const;

 private:
  int task_id_ = 0;
  std::uint64_t address_ = 0;
  hooks::HookMessage message_;
};

}  // namespace tocsin
