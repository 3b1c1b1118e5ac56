#include "derivation/related_bytes.h"

#include <algorithm>
#include <set>

namespace tocsin {
namespace {

constexpr std::size_t kMaxRelatedByteCount = 16;
constexpr std::size_t kMaxRelatedNodeCount = 128;
constexpr std::size_t kMaxCombinationCount = 256;

}  // namespace

std::optional<RelatedBytes> RelatedBytes::analyse_expression(const ExpressionPool& pool,
                                                             ExpressionId id, Bytes& input) {
  const ExpressionNode& node = pool.get_node(id);
  if (node.input_end - node.input_begin > kMaxRelatedByteCount ||
      pool.list_subgraph({&id, 1}, kMaxRelatedNodeCount).empty()) {
    return std::nullopt;
  }
  ExpressionEvaluator evaluator(pool, id);
  RelatedBytes related;
  related.traced_value_ = evaluator.evaluate_input(input);
  std::uint64_t used_bits = 0;
  for (const std::size_t offset : evaluator.get_input_offsets()) {
    Lane& lane = related.lanes_.emplace_back(Lane{offset});
    const char traced_byte = input[offset];
    for (std::size_t byte = 0; byte < kByteValueCount && (lane.mask & used_bits) == 0; ++byte) {
      input[offset] = static_cast<char>(byte);
      lane.changes[byte] = evaluator.evaluate_input(input) ^ related.traced_value_;
      lane.mask |= lane.changes[byte];
    }
    input[offset] = traced_byte;
    if ((lane.mask & used_bits) != 0) return std::nullopt;
    used_bits |= lane.mask;
    if (lane.mask == 0) related.lanes_.pop_back();
  }
  return related;
}

// Like a string comparison, it depends only on the first byte that differs.
std::vector<ByteRestriction> RelatedBytes::exclude_value(std::uint64_t excluded) const {
  std::vector<ByteRestriction> restrictions;
  std::uint64_t difference = traced_value_ ^ excluded;
  for (const Lane& lane : lanes_) {
    ByteSet& values = restrictions.emplace_back(ByteRestriction{lane.offset}).values;
    const std::uint64_t lane_difference = difference & lane.mask;
    for (std::size_t byte = 0; byte < kByteValueCount; ++byte) {
      if (lane_difference == 0 || lane.changes[byte] != lane_difference) values.insert(byte);
    }
    if (lane_difference != 0) difference = 0;
  }
  return restrictions;
}

// Each byte in turn gets the values that are allowed with every combination of the earlier bytes.
std::vector<ByteRestriction> RelatedBytes::restrict_value(
    const std::function<bool(std::uint64_t)>& is_allowed) const {
  std::vector<ByteRestriction> restrictions;
  std::set<std::uint64_t> combinations{traced_value_};
  for (const Lane& lane : lanes_) {
    ByteSet& values = restrictions.emplace_back(ByteRestriction{lane.offset}).values;
    std::set<std::uint64_t> next_combinations;
    for (std::size_t byte = 0; byte < kByteValueCount; ++byte) {
      const std::uint64_t change = lane.changes[byte];
      if ((change != 0 && combinations.size() > kMaxCombinationCount) ||
          !std::all_of(combinations.begin(), combinations.end(),
                       [&](std::uint64_t value) { return is_allowed(value ^ change); })) {
        continue;
      }
      values.insert(byte);
      if (next_combinations.contains(traced_value_ ^ change)) continue;
      for (const std::uint64_t value : combinations) next_combinations.insert(value ^ change);
    }
    combinations = std::move(next_combinations);
  }
  return restrictions;
}

}  // namespace tocsin
