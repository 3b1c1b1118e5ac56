#pragma once

#include <optional>

#include "common/replay_script.h"

namespace tocsin::binding {

// Returns std::nullopt if the value is not in the transform's input encoding. `target` holds the
// bytes that the result replaces.
[[nodiscard]] std::optional<Bytes> transform_value(ByteView value, ValueTransform transform,
                                                   ByteView target = {});

[[nodiscard]] std::optional<std::uint64_t> parse_decimal(ByteView text);
// Both take widths of up to 8 bytes.
[[nodiscard]] std::uint64_t load_integer(ByteView bytes, bool is_big_endian);
[[nodiscard]] Bytes encode_integer(std::uint64_t value, std::size_t width, bool is_big_endian);

}  // namespace tocsin::binding
