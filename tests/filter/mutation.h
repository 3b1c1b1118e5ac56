#pragma once

#include <rapidcheck.h>

#include "common/bytes.h"

namespace tocsin {

// Inside a RapidCheck property: returns `bytes` with up to three bytes replaced.
inline Bytes mutate_bytes(Bytes bytes) {
  for (int count = *rc::gen::inRange(1, 4); count > 0; --count) {
    const auto offset =
        *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::size_t>(0, bytes.size()));
    bytes[offset] = static_cast<char>(bytes[offset] ^ *rc::gen::nonZero<std::uint8_t>());
  }
  return bytes;
}

}  // namespace tocsin
