#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>

#include "common/time.h"
#include "trace/trace.h"

namespace tocsin {

struct TraceOptions {
  bool half_close = true;           // TCP: send FIN once the last message is consumed.
  std::uint8_t listener_index = 0;  // See MessageRoute. The replica must have this listener.
  std::uint8_t socket_index = 0;
  // Without it the input has no expressions, so a trace of any length needs little memory.
  bool tracks_input = true;
  // The critical-call policy: returning true ends the trace with a function argument violation.
  // If it is empty, calls are only recorded.
  std::function<bool(const Trace& trace_so_far, const TracedExec&)> is_exec_violation;
  // Consulted for a call or jump to an input-derived target. Returning false pins the target and
  // continues. If it is empty, every such transfer is a violation.
  std::function<bool(const Trace& trace_so_far, const TracedViolation&)> is_transfer_violation;

  // If it is false, a trace that exceeds a limit has no copies and no corrupting write.
  bool needs_partial_trace = true;
  // Exceeding any of these ends the trace with TraceEnd::LimitExceeded.
  std::uint64_t max_instruction_count = 50'000'000;
  std::uint64_t max_native_step_count = 100'000;  // System calls included.
  std::size_t max_expression_count = 4'000'000;   // Up to 260 bytes each; includes the copy log.
  std::size_t max_page_count = 8192;              // 5 KiB each, or 21 KiB with input bytes.
  std::optional<Duration> timeout;                // Replaces ReplicaLimits::replay_timeout.
  std::optional<Duration> work_limit;             // See ReplayOptions::work_limit.
};

}  // namespace tocsin
