#pragma once

#include <cstdint>
#include <vector>

#include "filter/expression.h"

namespace tocsin {

enum class HashUse : std::uint8_t {
  None,
  Hash,        // The value is, or derives from, a hash, a checksum or a quotient of input bytes.
  TableEntry,  // It derives from a table entry that such a value selected.
};

// Adding this constant subtracts 1 from each byte of a word, which finds a zero byte.
inline constexpr std::uint64_t kZeroByteSearchConstant = 0xfefe'fefe'fefe'feff;

// Classifies every expression of the pool, in linear time.
[[nodiscard]] std::vector<HashUse> find_hash_uses(const ExpressionPool& pool);

}  // namespace tocsin
