#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/replay_script.h"

// The structure that messages have in any protocol. A text field is a longest run of the characters
// of numbers, identifiers, paths and base64 or percent-encoded text, with its base64 padding.
namespace tocsin::binding {

struct ByteRange {
  std::size_t begin = 0;
  std::size_t end = 0;

  [[nodiscard]] std::size_t size() const { return end - begin; }
  [[nodiscard]] ByteView slice(ByteView bytes) const { return bytes.substr(begin, size()); }
  [[nodiscard]] bool overlaps(const ByteRange& other) const {
    return begin < other.end && other.begin < end;
  }
  bool operator==(const ByteRange&) const = default;
};

// Values are found only in this much of a reply.
inline constexpr std::size_t kMaxSearchedReplyBytes = 4096;

[[nodiscard]] constexpr bool is_digit(char byte) { return byte >= '0' && byte <= '9'; }
[[nodiscard]] constexpr bool is_upper_case(char byte) { return byte >= 'A' && byte <= 'Z'; }
[[nodiscard]] constexpr bool is_word_byte(char byte) {
  return is_digit(byte) || is_upper_case(byte) || (byte >= 'a' && byte <= 'z');
}
[[nodiscard]] constexpr bool is_text_byte(char byte) {
  return (byte >= ' ' && byte <= '~') || byte == '\t' || byte == '\r' || byte == '\n';
}
[[nodiscard]] bool is_field_byte(char byte);

[[nodiscard]] bool is_decimal(ByteView text);
// Whether the first bytes of a message include one that is not text.
[[nodiscard]] bool has_binary_header(ByteView message);
// Whether a field looks generated, unlike a keyword.
[[nodiscard]] bool resembles_token(ByteView field);

// Whether a run of digits is a part of a longer word, such as a hexadecimal token.
[[nodiscard]] bool is_inside_word(ByteView bytes, ByteRange digits);
// Extends `range` in both directions over the bytes that satisfy is_included.
[[nodiscard]] ByteRange widen_range(ByteView bytes, ByteRange range, bool (*is_included)(char));
[[nodiscard]] std::vector<ByteRange> split_fields(ByteView text, std::size_t max_count = SIZE_MAX);
// The hash of the field before fields[index], which usually names it. Part of the alert format.
[[nodiscard]] std::uint16_t hash_label(ByteView text, std::span<const ByteRange> fields,
                                       std::size_t index);

// For binary replies, in which arbitrary bytes form text fields by chance and can extend one.
struct ValueShape {
  bool has_fixed_offset = false;
  bool has_fixed_length = false;
};
[[nodiscard]] ValueLocator make_locator(ByteView reply, ByteRange value, ValueShape shape = {});
// Returns 1 to kMaxBoundValueBytes bytes of the reply.
[[nodiscard]] std::optional<ByteView> locate_value(ByteView reply, const ValueLocator& locator);

}  // namespace tocsin::binding
