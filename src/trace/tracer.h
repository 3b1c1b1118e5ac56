#pragma once

#include <memory>

#include "sandbox/linux/replay/replica.h"
#include "trace/trace_options.h"

namespace tocsin {

struct TraceCaches;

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

 private:
  std::unique_ptr<TraceCaches> caches_;
};

}  // namespace tocsin
