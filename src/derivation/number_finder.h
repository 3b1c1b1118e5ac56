#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "derivation/condition_splitter.h"
#include "derivation/hash_detection.h"
#include "derivation/request_boundaries.h"
#include "filter/safe_path.h"

namespace tocsin {

struct NumberField {
  std::size_t begin = 0;  // Input offsets.
  std::size_t end = 0;
  ElementType type = ElementType::BigEndianNumber;
  bool is_applied = false;  // It is a length or an offset within its own request.
};

// Finds the input fields that a service uses as quantities: lengths, counts, offsets, and values
// that it compares by size. The exact conditions on such a field hold for few other requests, so
// a template bounds the field by its traced values instead. The arguments must outlive it.
class NumberFinder {
 public:
  NumberFinder(const Trace& trace, ByteView input, const ConditionSplitter& splitter,
               std::span<const HashUse> hash_uses);

  // Call it for each request in order.
  void add_request(const RequestSpan& request);

  // Returns the number that holds the byte at `offset`, or null.
  [[nodiscard]] const NumberField* find_number(std::size_t offset) const;
  [[nodiscard]] bool has_number_in(std::size_t begin, std::size_t end) const {
    const auto item = numbers_.upper_bound(begin);
    return item != numbers_.end() && item->second.begin < end;
  }
  // Whether every input byte of the expression is part of a number.
  [[nodiscard]] bool depends_only_on_numbers(ExpressionId id);

 private:
  // Comparisons of one expression with a counter, at one instruction.
  struct Progression {
    std::uint64_t last_constant = 0;
    std::uint64_t stride = 0;
    std::size_t length = 0;
  };
  // Another input, with the value of every expression for it.
  struct Probe {
    Bytes input;
    std::vector<std::uint64_t> values;
  };

  [[nodiscard]] std::optional<NumberField> match_field(ExpressionId id) const;
  [[nodiscard]] std::optional<std::vector<NumberField>> list_new_fields(ExpressionId root);
  [[nodiscard]] bool is_loop_bound(const PathCondition& condition,
                                   const ExpressionNode& comparison);
  [[nodiscard]] bool resembles_request_length(const NumberField& field,
                                              const RequestSpan& request) const;
  void add_number(const NumberField& field);
  void add_condition(const PathCondition& condition, const RequestSpan& request);

  const Trace& trace_;
  ByteView input_;
  const ConditionSplitter& splitter_;
  std::span<const HashUse> hash_uses_;
  Probe binary_probe_;
  Probe decimal_probe_;
  std::map<std::size_t, NumberField> numbers_;  // By end offset; disjoint.
  std::vector<bool> is_numeric_;                // By expression: caches depends_only_on_numbers.
  std::map<std::pair<ExpressionId, std::uint64_t>, Progression> progressions_;

  // Of the current request.
  bool has_request_length_ = false;
  std::vector<std::size_t> applied_offsets_;
};

}  // namespace tocsin
