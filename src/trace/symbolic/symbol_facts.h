#pragma once

#include <cstdint>
#include <span>

#include "filter/expression.h"

namespace tocsin {

// How freely the input chooses a value. It separates a switch statement from a hijacked branch.
enum class Provenance : std::uint8_t {
  Choice,      // The input selects among values that the program holds.
  TableEntry,  // Like Choice, through a table whose entries are wide enough for code addresses.
  Data,        // The input supplies the bits, possibly decoded.
};

// What the tracer knows about one expression node.
struct SymbolFacts {
  std::uint64_t traced_bits = 0;
  std::uint64_t possible_ones = 0;  // Every other bit is 0 for all inputs.
  std::uint64_t certain_ones = 0;   // These bits are 1 for all inputs.
  std::uint64_t pinned_bits = 0;    // See ValueBuilder::mark_pinned.
  Provenance provenance = Provenance::Choice;
  bool is_lane_mask = false;  // Derived from a value with one bit per vector lane.
  bool is_fixed = false;      // See ValueBuilder::mark_fixed.
  bool is_absorbed = false;   // See ValueBuilder::take_absorbed_values.
};

// `facts` is indexed by ExpressionId and covers the operands of `node`. Leaves traced_bits 0.
[[nodiscard]] SymbolFacts infer_facts(const ExpressionPool& pool, const ExpressionNode& node,
                                      std::span<const SymbolFacts> facts);

}  // namespace tocsin
