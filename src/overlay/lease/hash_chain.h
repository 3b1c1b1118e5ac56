#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/bytes.h"
#include "overlay/lease/parameters.h"

namespace tocsin::overlay::lease {

// A witness releases element N of its chain when its clock reads N ticks. Each element is the hash
// of the next one, so only the witness can continue the chain, and a check costs one hash per tick.
// Elements have 64 bits: each hash is salted with chain and index, and a forgery would have to be
// found before its segment ends. The chain is a series of independent segments, and each statement
// commits to the next one, so it never runs out.
inline constexpr std::uint64_t kSegmentLength = 512;
static_assert(kSegmentLength * kTick > kMaxStatementAge);

// What a statement signs of a chain, and all that a receiver must keep of it.
struct ChainPosition {
  std::uint64_t chain_id = 0;
  std::uint64_t index = 0;
  std::uint64_t element = 0;
  std::uint64_t next_commitment = 0;  // The hash of the next segment's first element, or zero.

  // Moves to a later element if it is genuine. Costs up to `distance` hashes, which is positive.
  [[nodiscard]] bool try_advance(std::uint64_t distance, std::uint64_t new_element);
};

class HashChain {
 public:
  explicit HashChain(Bytes secret);

  // Keeps two segments (8 KiB) from the first call on. `index` never decreases.
  [[nodiscard]] ChainPosition get_position(std::uint64_t index);

 private:
  // The commitment, followed by the elements.
  const std::vector<std::uint64_t>& get_segment(std::uint64_t segment_index);

  Bytes secret_;
  std::uint64_t chain_id_;
  std::map<std::uint64_t, std::vector<std::uint64_t>> segments_;
};

// A pseudorandom function of `purpose` and `value`.
[[nodiscard]] std::uint64_t derive_secret_value(ByteView secret, std::string_view purpose,
                                                std::uint64_t value);

}  // namespace tocsin::overlay::lease
