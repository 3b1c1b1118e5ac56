#pragma once

#include <cstdint>

#include "filter/hash.h"
#include "filter/safe_path.h"
#include "trace/trace.h"

namespace tocsin {

// Identifies the service's instruction or library call that caused a trace event, with its callers.
// It ignores which instruction of a library ran, because that depends on alignment and length.
template <typename Event>
[[nodiscard]] std::uint64_t get_code_id(const Event& event) {
  return event.call_stack_hash << kWriterFunctionShift | event.caller.offset;
}

// Whether a condition is a branch of the service itself, outside the runtime libraries.
[[nodiscard]] inline bool is_service_branch(const PathCondition& condition) {
  return condition.kind == ConditionKind::Branch && condition.location == condition.caller;
}

[[nodiscard]] inline bool is_library_branch(const PathCondition& condition) {
  return condition.kind == ConditionKind::Branch && condition.location != condition.caller;
}

}  // namespace tocsin
