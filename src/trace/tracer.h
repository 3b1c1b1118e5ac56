#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "common/result.h"
#include "common/session.h"
#include "common/time.h"
#include "sandbox/linux/replay/replica.h"
#include "trace/trace.h"

namespace tocsin {

struct TraceCaches;

struct TraceOptions {
  bool half_close = true;                  // TCP: send FIN once the last message is consumed.
  std::size_t untraced_message_count = 0;  // Leading messages that run natively.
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

// Replays a session while interpreting the service's instructions, and records how the input
// flows. It keeps translated code between traces, so one Tracer serves the replicas of one build.
// libVEX has global state: only one thread of a process may use tracers.
class Tracer {
 public:
  Tracer();
  ~Tracer();

  // Uses up `replica`. An error means that the sandbox failed and says nothing about the input.
  [[nodiscard]] Result<Trace> trace_session(Replica& replica, const Session& session,
                                            const TraceOptions& options = {});

  // Traces the probe request. Uses up `replica`. An error says why the service cannot be traced.
  [[nodiscard]] Result<> trace_probe(Replica& replica);
  // Like trace_probe, and also translates the code that most sessions run, which makes the next
  // trace cheaper. Call it once the pool is full: a later fork write-protects the memory that it
  // prepares.
  [[nodiscard]] Result<> warm_up(Replica& replica);

 private:
  std::unique_ptr<TraceCaches> caches_;
};

// Traces reuse the heap memory that earlier ones freed. This returns all but what a typical trace
// needs to the kernel. Call it when no trace is expected soon.
void reset_trace_heap();

}  // namespace tocsin
