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

// Classifies every expression of the pool, in linear time.
[[nodiscard]] std::vector<HashUse> find_hash_uses(const ExpressionPool& pool);

}  // namespace tocsin
