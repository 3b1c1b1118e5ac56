#include "derivation/hash_detection.h"

#include <algorithm>

namespace tocsin {
namespace {

// No array element is this large. A larger factor belongs to a hash or to a division by a constant.
constexpr std::int64_t kMaxScaleFactor = 1 << 20;
// Lengths and offsets are not computed by this many nested exclusive ors of input values.
constexpr std::uint8_t kMinHashXorDepth = 3;

bool is_hashing_operation(const ExpressionPool& pool, const ExpressionNode& node) {
  if (node.operation != Operation::Multiply) {
    return node.operation >= Operation::UnsignedDivide &&
           node.operation <= Operation::SignedRemainder;
  }
  const ExpressionNode& right = pool.get_node(node.operands[1]);
  const std::int64_t factor = sign_extend(right.immediate, right.width);
  return right.operation == Operation::Constant &&
         (factor > kMaxScaleFactor || factor < -kMaxScaleFactor);
}

}  // namespace

std::vector<HashUse> find_hash_uses(const ExpressionPool& pool) {
  std::vector<HashUse> uses(pool.size());
  std::vector<std::uint8_t> xor_depths(pool.size());
  for (ExpressionId id = 0; id < pool.size(); ++id) {
    const ExpressionNode& node = pool.get_node(id);
    bool mixes_inputs = node.operation == Operation::Xor;
    for (const ExpressionId operand : node.get_operands()) {
      uses[id] = std::max(uses[id], uses[operand]);
      xor_depths[id] = std::max(xor_depths[id], xor_depths[operand]);
      mixes_inputs = mixes_inputs && pool.get_node(operand).input_end != 0;
    }
    if (mixes_inputs && xor_depths[id] < kMinHashXorDepth) ++xor_depths[id];
    if (is_hashing_operation(pool, node) || (mixes_inputs && xor_depths[id] == kMinHashXorDepth)) {
      uses[id] = HashUse::Hash;
    } else if (node.operation == Operation::Lookup && uses[id] != HashUse::None) {
      uses[id] = HashUse::TableEntry;
    }
  }
  return uses;
}

}  // namespace tocsin
