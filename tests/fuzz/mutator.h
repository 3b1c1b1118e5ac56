#pragma once

#include <functional>
#include <random>

#include "common/bytes.h"

namespace tocsin::fuzz {

using ByteMutator = std::function<void(Bytes&)>;

// Applies `mutate_bytes` to the whole input, to one of its parts, or to one nested Protobuf field,
// and then corrects the enclosing lengths. Otherwise almost every insertion into a Protobuf message
// would be rejected by the library and never reach the product's validation.
[[nodiscard]] Bytes mutate_input(Bytes input, std::minstd_rand& random,
                                 const ByteMutator& mutate_bytes);

}  // namespace tocsin::fuzz
