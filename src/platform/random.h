#pragma once

#include <cstddef>
#include <cstdint>

#include "common/bytes.h"

namespace tocsin {

// Both read the operating system's CSPRNG.
[[nodiscard]] Bytes generate_random_bytes(std::size_t length);
[[nodiscard]] inline std::uint64_t generate_random_uint64() {
  return load_big_endian<std::uint64_t>(generate_random_bytes(sizeof(std::uint64_t)));
}

}  // namespace tocsin
