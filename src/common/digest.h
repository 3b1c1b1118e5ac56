#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <functional>
#include <string>

#include "common/bytes.h"
#include "common/result.h"

namespace tocsin {

inline constexpr std::size_t kDigestBytes = 32;

// A SHA-256 value. Tag makes identifiers of different things distinct types.
template <typename Tag>
struct TaggedDigest {
  std::array<std::uint8_t, kDigestBytes> bytes{};

  [[nodiscard]] static Result<TaggedDigest> from_bytes(ByteView input) {
    if (input.size() != kDigestBytes) {
      return make_error("digest has length={}, expected {}", input.size(), kDigestBytes);
    }
    TaggedDigest digest;
    std::copy(input.begin(), input.end(), digest.bytes.begin());
    return digest;
  }
  [[nodiscard]] static Result<TaggedDigest> from_hex(std::string_view text) {
    return decode_hex(text).and_then(from_bytes);
  }

  [[nodiscard]] ByteView as_bytes() const {
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }
  [[nodiscard]] std::string to_hex() const { return encode_hex(as_bytes()); }

  bool operator==(const TaggedDigest&) const = default;
  bool operator<(const TaggedDigest& other) const { return as_bytes() < other.as_bytes(); }
};

using Digest = TaggedDigest<struct DigestTag>;
using AlertId = TaggedDigest<struct AlertTag>;  // Hash of an alert's canonical encoding.
using BuildId = TaggedDigest<struct BuildTag>;  // Hash of executable, libraries and configuration.
using BugId = TaggedDigest<struct BugTag>;      // Hash of a violation's type and site.

// Uses OpenSSL, so tocsin-worker must not call it.
[[nodiscard]] Digest compute_sha256(ByteView input);

}  // namespace tocsin

template <typename Tag>
struct std::hash<tocsin::TaggedDigest<Tag>> {
  std::size_t operator()(const tocsin::TaggedDigest<Tag>& digest) const noexcept {
    return tocsin::load_big_endian<std::size_t>(digest.as_bytes());
  }
};
