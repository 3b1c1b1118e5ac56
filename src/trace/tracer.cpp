#include "trace/tracer.h"

#include "trace/execution/task_scheduler.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxRetainedBlockCount = 16'000;  // About 1 KiB each.

// The replay's code locations replace the tracer's, so that they equal those of a native run.
void adopt_exec_code_locations(Trace& trace, const ReplayOutcome& outcome) {
  if (outcome.exec_calls.size() != trace.exec_calls.size()) return;
  for (std::size_t index = 0; index < trace.exec_calls.size(); ++index) {
    trace.exec_calls[index].code_location = outcome.exec_calls[index].code_location;
  }
  if (trace.violation && trace.violation->type == ViolationType::FunctionArgument) {
    trace.violation->code_location = trace.exec_calls.back().code_location;
  }
}

void adopt_replay_end(TraceState& state, const ReplayOutcome& outcome) {
  switch (outcome.end) {
    case ReplayEnd::Completed:
    case ReplayEnd::FinishedByHandler:
      return;
    case ReplayEnd::HardeningAbort:
      state.copies.note_hardening_abort();
      return state.report_violation(
          {.type = ViolationType::BufferOverflow, .code_location = outcome.code_location});
    case ReplayEnd::LimitExceeded:
      return state.end_trace(TraceEnd::LimitExceeded, outcome.detail);
    case ReplayEnd::Timeout:
      return state.end_trace(TraceEnd::Timeout, outcome.detail);
    case ReplayEnd::BadControlTransfer:
    case ReplayEnd::Trap:
    case ReplayEnd::Crash:
      return state.end_trace(
          TraceEnd::Crash,
          fmt::format("{} with signal={} at code_location=\"{}\"", to_string(outcome.end),
                      outcome.signal_number, outcome.code_location));
  }
}

}  // namespace

Tracer::Tracer() : caches_(std::make_unique<TraceCaches>()) {}
Tracer::~Tracer() = default;

Result<Trace> Tracer::trace_session(Replica& replica, const Session& session,
                                    const TraceOptions& options) {
  BlockCache& blocks = caches_->blocks;
  const std::uint64_t initial_lifted_count = blocks.get_lifted_instruction_count();
  TraceState state(options);
  TaskScheduler scheduler(state, *caches_, replica, session);
  ReplayScript script{session};
  script.layout.routes.assign(session.size(), {.listener_index = options.listener_index,
                                               .socket_index = options.socket_index});
  normalise_routes(script.layout.routes);
  Result<ReplayOutcome> outcome = replica.replay_script(script, {.half_close = options.half_close,
                                                                 .timeout = options.timeout,
                                                                 .work_limit = options.work_limit,
                                                                 .stop_handler = &scheduler,
                                                                 .skips_long_sleeps = true});
  blocks.trim_blocks(kMaxRetainedBlockCount);
  if (!outcome) return forward_error(outcome);

  adopt_replay_end(state, *outcome);
  scheduler.check_input_coverage();
  adopt_exec_code_locations(state.trace, *outcome);
  if (options.needs_partial_trace || state.trace.end != TraceEnd::LimitExceeded) {
    state.copies.finish_copies();
  }
  state.trace.replies = std::move(outcome->replies);
  state.trace.statistics.page_read_count = state.memory_counters.page_read_count;
  state.trace.statistics.lifted_instruction_count =
      blocks.get_lifted_instruction_count() - initial_lifted_count;
  return std::move(state.trace);
}

}  // namespace tocsin
