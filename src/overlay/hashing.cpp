#include "overlay/hashing.h"

#include "common/digest.h"

namespace tocsin::overlay {

std::uint64_t compute_key(ByteView input) {
  return load_big_endian<std::uint64_t>(compute_sha256(input).as_bytes());
}

}  // namespace tocsin::overlay
