#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "verifier/sink_model.h"

// Sink models that are guessed by searching the input for the sink under common encodings. They
// serve where a trace is unavailable or has pinned the bytes. Only a challenge confirms a guess.
namespace tocsin {

enum class Encoding : std::uint8_t {
  Raw,  // Also matches the other letter case.
  Reversed,
  Hex,
  Escaped,  // Raw bytes and escapes: %XX, =XX, \xXX, \u00XX or \OOO.
  Octal,    // Only as a part of Escaped.
  // The sink starts 0, 2 or 4 bits into the first base64 character.
  Base64Phase0,
  Base64Phase1,
  Base64Phase2,
  DecimalNumber,
  HexNumber,
  Added,  // These two are in masked_bytes.h.
  Xored,
};

[[nodiscard]] constexpr bool is_number(Encoding encoding) {
  return encoding == Encoding::DecimalNumber || encoding == Encoding::HexNumber;
}

// input[input_begin, input_end) encodes sink[sink_begin, sink_begin + sink_length).
struct EncodingMatch {
  Encoding encoding = Encoding::Raw;
  std::size_t input_begin = 0;
  std::size_t input_end = 0;
  std::size_t sink_begin = 0;
  std::size_t sink_length = 0;
  std::uint8_t stride = 1;  // These two apply to Added and Xored.
  std::uint8_t key = 0;
};

inline constexpr std::size_t kMaxEncodingMatchCount = 4096;
inline constexpr std::size_t kMaxMatchedSinkBytes = 64;

// Finds the encodings of all of sink[sink_begin, sink_begin + sink_length), which must not be
// empty. Only the first kMaxMatchedSinkBytes of that range are matched.
[[nodiscard]] std::vector<EncodingMatch> find_encoded_bytes(ByteView input, ByteView sink,
                                                            std::size_t sink_begin,
                                                            std::size_t sink_length);

// Whether the input holds the name, which must not be empty. One of under four bytes must be raw,
// because most input has some encoding of it by chance.
[[nodiscard]] bool contains_encoded_name(ByteView input, ByteView name);

// Returns the 8 bytes of an address as they are in memory.
[[nodiscard]] Bytes encode_address(std::uint64_t address);

// Finds the encodings of an 8-byte little-endian address, or of at least 2 of its low bytes, most
// plausible first.
[[nodiscard]] std::vector<EncodingMatch> find_encoded_address(ByteView input, ByteView address);

// Returns those of `addresses` whose bytes, without high zero bytes, occur in the input raw or in
// hex, escapes or base64. The time is linear in the input for any number of addresses.
[[nodiscard]] std::set<std::uint64_t> select_encoded_addresses(
    ByteView input, const std::set<std::uint64_t>& addresses);

// Whether `text` is, under some encoding, an address in [start, end) or the low bytes of one.
[[nodiscard]] bool may_encode_address_in(ByteView text, std::uint64_t start, std::uint64_t end);

[[nodiscard]] std::unique_ptr<SinkModel> make_encoding_model(ByteView input, ByteView sink,
                                                             const EncodingMatch& match);

}  // namespace tocsin
