#pragma once

#include <cstdint>
#include <string_view>

#include "common/bytes.h"
#include "common/result.h"

// Checks that the decoders of this module share.

namespace tocsin {

[[nodiscard]] inline Result<> check_count(std::string_view name, std::uint64_t count,
                                          std::uint64_t max_count) {
  if (count > max_count) return make_error("{}={} exceeds the limit {}", name, count, max_count);
  return {};
}

template <typename Message>
[[nodiscard]] Result<Message> parse_versioned_message(std::string_view name, ByteView encoding,
                                                      std::size_t max_bytes,
                                                      std::uint32_t expected_version) {
  if (encoding.size() > max_bytes) {
    return make_error("{} has length={}, the limit is {}", name, encoding.size(), max_bytes);
  }
  Message message;
  if (!message.ParseFromArray(encoding.data(), static_cast<int>(encoding.size()))) {
    return make_error("{} of length={} is not a valid Protobuf message", name, encoding.size());
  }
  if (message.version() != expected_version) {
    return make_error("{} has version={}, expected {}", name, message.version(), expected_version);
  }
  return message;
}

}  // namespace tocsin
