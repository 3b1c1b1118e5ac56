#pragma once

#include "trace/execution/trace_state.h"
#include "trace/translation/block.h"

// The micro-operations that compute on the frame and need more than one expression operation.

namespace tocsin {

void execute_multiply_high(TraceState& state, ShadowedPointer frame,
                           const MicroOperation& operation);
// Returns false if the division raises an exception.
[[nodiscard]] bool execute_divide(TraceState& state, ShadowedPointer frame,
                                  const MicroOperation& operation);
// Pins the bits up to the first 1, so the count is concrete.
void execute_count_zeros(TraceState& state, ShadowedPointer frame, const MicroOperation& operation);
void execute_select(TraceState& state, ShadowedPointer frame, const MicroOperation& operation);

// Lanes, LaneMinimum and LaneMaximum.
void execute_lanes(TraceState& state, ShadowedPointer frame, const MicroOperation& operation);
void execute_lane_signs(TraceState& state, ShadowedPointer frame, const MicroOperation& operation);
void execute_permute(TraceState& state, ShadowedPointer frame, const MicroOperation& operation);

}  // namespace tocsin
