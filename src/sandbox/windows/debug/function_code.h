#pragma once

#include "sandbox/instruction_decoding.h"
#include "sandbox/windows/debug/pe_image.h"

namespace tocsin {

using FunctionCode = std::map<std::uint64_t, DecodedInstruction>;  // By offset in the image.

// Decodes every fragment of the function that contains `offset`.
[[nodiscard]] Result<FunctionCode> decode_function(const PeImage& image, std::uint64_t offset);

}  // namespace tocsin
