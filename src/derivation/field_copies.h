#pragma once

#include <span>
#include <vector>

#include "derivation/request_boundaries.h"
#include "filter/safe_path.h"

namespace tocsin {

// The stores by which one function copies or decodes one range of the input to one buffer.
struct FieldCopy {
  std::uint64_t call_stack_hash = 0;
  // Empty if the stores do not copy a field.
  std::size_t input_begin = 0;
  std::size_t input_end = 0;
  std::vector<PathWrite> writes;  // One per instruction or library call. Never empty.
  ExpressionId first_byte{};      // The expression of the first stored byte.
  // (offset, length) of each run of input bytes that it decoded to one byte.
  std::vector<std::pair<std::size_t, std::size_t>> escapes;
  std::size_t source_request_index = 0;
};

// Returns the copies that the service made while it handled each request.
[[nodiscard]] std::vector<std::vector<FieldCopy>> list_field_copies(
    const Trace& trace, std::span<const RequestSpan> requests);

}  // namespace tocsin
