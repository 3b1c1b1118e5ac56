#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "trace/symbolic/value_builder.h"
#include "trace/trace.h"

namespace tocsin {

// Appends to Trace::conditions. After a pin_ function returns, the recorded conditions imply that
// the given bits have their traced values. They may be stronger than necessary: a condition on a
// lane mask is split into conditions on single lanes, and "some lane matches" becomes "the first
// lane that matched in this run matches".
class PathRecorder {
 public:
  PathRecorder(Trace& trace, ValueBuilder& values) : trace_(trace), values_(values) {}

  // Returns value.bits.
  std::uint64_t pin_value(Value value) {
    if (!value.is_concrete()) pin_bits(value, get_width_mask(value.width));
    return value.bits;
  }
  void pin_bits(Value value, std::uint64_t mask);
  void pin_bytes(ShadowedPointer source, std::size_t size);

 private:
  void add_pending(Value value, std::uint64_t mask);
  // Adds operand bits that determine the masked bits of `value`. Returns false for a leaf.
  bool split_value(Value value, std::uint64_t mask);
  void split_bitwise(Value value, std::uint64_t mask);
  void record_leaf(Value value, std::uint64_t mask);

  Trace& trace_;
  ValueBuilder& values_;
  // A stack of (value, mask). Each bit of each node is pushed at most once per trace.
  std::vector<std::pair<Value, std::uint64_t>> pending_;
};

}  // namespace tocsin
