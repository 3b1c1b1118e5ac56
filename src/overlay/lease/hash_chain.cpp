#include "overlay/lease/hash_chain.h"

#include <array>
#include <utility>

#include "overlay/hashing.h"

namespace tocsin::overlay::lease {
namespace {

// Every host runs this about 500 times per second, so it does not allocate.
std::uint64_t hash_element(std::uint64_t chain_id, std::uint64_t index, std::uint64_t element) {
  const std::array words{chain_id, index, element};
  std::array<char, sizeof(words)> input{};
  for (std::size_t offset = 0; offset < input.size(); ++offset) {
    input[offset] = static_cast<char>(words[offset / 8] >> (offset % 8 * 8));
  }
  return compute_key({input.data(), input.size()});
}

}  // namespace

std::uint64_t derive_secret_value(ByteView secret, std::string_view purpose, std::uint64_t value) {
  Bytes input(secret);
  append_big_endian(input, value);
  return compute_key(input.append(purpose));
}

bool ChainPosition::try_advance(std::uint64_t distance, std::uint64_t new_element) {
  const std::uint64_t new_index = index + distance;
  const std::uint64_t segment_start = new_index - new_index % kSegmentLength;
  const bool is_new_segment = segment_start > index;
  std::uint64_t value = new_element;
  for (std::uint64_t step = new_index; step > index && step >= segment_start; --step) {
    value = hash_element(chain_id, step, value);
  }
  if (is_new_segment ? next_commitment == 0 || value != next_commitment : value != element) {
    return false;
  }
  *this = {chain_id, new_index, new_element, is_new_segment ? 0 : next_commitment};
  return true;
}

HashChain::HashChain(Bytes secret)
    : secret_(std::move(secret)), chain_id_(derive_secret_value(secret_, "chain", 0)) {}

ChainPosition HashChain::get_position(std::uint64_t index) {
  const std::uint64_t segment_index = index / kSegmentLength;
  segments_.erase(segments_.begin(), segments_.lower_bound(segment_index));
  return {chain_id_, index, get_segment(segment_index)[1 + index % kSegmentLength],
          get_segment(segment_index + 1).front()};
}

const std::vector<std::uint64_t>& HashChain::get_segment(std::uint64_t segment_index) {
  std::vector<std::uint64_t>& values = segments_[segment_index];
  if (!values.empty()) return values;
  values.resize(kSegmentLength + 1, derive_secret_value(secret_, "segment", segment_index));
  for (std::uint64_t offset = kSegmentLength; offset-- > 0;) {
    values[offset] =
        hash_element(chain_id_, segment_index * kSegmentLength + offset, values[offset + 1]);
  }
  return values;
}

}  // namespace tocsin::overlay::lease
