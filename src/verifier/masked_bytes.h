#pragma once

#include <memory>
#include <vector>

#include "verifier/encoding_models.h"

// The sink model for a service that adds a constant to each byte or masks it with one, and that may
// take only the low byte of each 16-bit unit. Any sink matches a run of equal bytes that way if it
// is such a run too, so these matches are the last to try.
namespace tocsin {

inline constexpr std::size_t kMaskedMatchBytes = 8;

// Finds the first kMaskedMatchBytes of `sink`. `encoding` is Added or Xored.
[[nodiscard]] std::vector<EncodingMatch> find_masked_bytes(ByteView input, ByteView sink,
                                                           Encoding encoding);

// Returns the input byte that gives `sink_byte`. The match's encoding is Raw, Added or Xored.
[[nodiscard]] char encode_masked_byte(const EncodingMatch& match, char sink_byte);

[[nodiscard]] std::unique_ptr<SinkModel> make_masked_model(ByteView input, ByteView sink,
                                                           const EncodingMatch& match);

}  // namespace tocsin
