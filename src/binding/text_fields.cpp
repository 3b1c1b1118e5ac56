#include "binding/text_fields.h"

#include <algorithm>
#include <array>

namespace tocsin::binding {
namespace {

constexpr std::size_t kHeaderBytes = 64;

constexpr auto kIsFieldByte = [] {
  std::array<bool, 256> table{};
  for (int byte = 0; byte < 128; ++byte) table[byte] = is_word_byte(static_cast<char>(byte));
  for (const unsigned char byte : ByteView("+/_.~%-\\")) table[byte] = true;
  return table;
}();

std::size_t skip_bytes(ByteView text, std::size_t offset, bool (*is_skipped)(char)) {
  while (offset < text.size() && is_skipped(text[offset])) ++offset;
  return offset;
}

// In "name=value" the sign is a separator, and in "dmFsdWU=;" it is padding.
std::size_t find_field_end(ByteView text, std::size_t offset) {
  const std::size_t end = skip_bytes(text, offset, is_field_byte);
  const std::size_t padded_end = skip_bytes(text, end, [](char byte) { return byte == '='; });
  return padded_end < text.size() && is_field_byte(text[padded_end]) ? end : padded_end;
}

std::optional<std::size_t> find_field_offset(ByteView reply, const ValueLocator& locator) {
  const std::vector<ByteRange> fields = split_fields(reply);
  const std::size_t expected_index = locator.field_number - 1;
  const auto get_distance = [&](std::size_t index) {
    return std::max(index, expected_index) - std::min(index, expected_index);
  };
  std::optional<std::size_t> nearest_index;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (hash_label(reply, fields, index) == locator.label_hash &&
        (!nearest_index || get_distance(index) < get_distance(*nearest_index))) {
      nearest_index = index;
    }
  }
  const std::size_t index = nearest_index.value_or(expected_index);
  return index < fields.size() ? std::optional(fields[index].begin) : std::nullopt;
}

std::size_t find_value_end(ByteView reply, std::size_t begin, ValueExtent extent,
                           std::size_t length) {
  switch (extent) {
    case ValueExtent::Digits:
      return skip_bytes(reply, begin, is_digit);
    case ValueExtent::Word:
      return skip_bytes(reply, begin, is_word_byte);
    case ValueExtent::Field:
      return find_field_end(reply, begin);
    default:
      return begin + length;
  }
}

}  // namespace

bool is_field_byte(char byte) { return kIsFieldByte[static_cast<std::uint8_t>(byte)]; }

bool is_decimal(ByteView text) { return !text.empty() && std::ranges::all_of(text, is_digit); }

bool has_binary_header(ByteView message) {
  return !std::ranges::all_of(message.substr(0, kHeaderBytes), is_text_byte);
}

bool resembles_token(ByteView field) {
  if (std::ranges::any_of(field, is_digit)) return true;
  if (field.size() < 8) return false;
  std::size_t case_change_count = 0;
  std::size_t consonant_count = 0;
  for (std::size_t offset = 1; offset < field.size(); ++offset) {
    const char previous = field[offset - 1];
    case_change_count += is_upper_case(field[offset]) && previous >= 'a' ? 1 : 0;
    const bool is_consonant =
        is_word_byte(previous) && ByteView("aeiouAEIOU").find(previous) == ByteView::npos;
    consonant_count = is_consonant ? consonant_count + 1 : 0;
    if (case_change_count == 2 || consonant_count == 4) return true;
  }
  return field.find_first_not_of("abcdefABCDEF") == ByteView::npos ||
         (field.size() >= 16 && std::ranges::all_of(field, is_word_byte));
}

bool is_inside_word(ByteView bytes, ByteRange digits) {
  // A type code or a unit may adjoin a number.
  constexpr std::size_t kMaxAffixBytes = 2;
  const std::size_t begin = digits.begin - std::min(digits.begin, kMaxAffixBytes + 1);
  const ByteView window = bytes.substr(begin, digits.end + kMaxAffixBytes + 1 - begin);
  return widen_range(window, {digits.begin - begin, digits.end - begin}, is_word_byte).size() >
         digits.size() + kMaxAffixBytes;
}

ByteRange widen_range(ByteView bytes, ByteRange range, bool (*is_included)(char)) {
  while (range.begin > 0 && is_included(bytes[range.begin - 1])) --range.begin;
  return {range.begin, skip_bytes(bytes, range.end, is_included)};
}

std::vector<ByteRange> split_fields(ByteView text, std::size_t max_count) {
  std::vector<ByteRange> fields;
  fields.reserve(std::min({max_count, text.size() / 4, std::size_t{64}}));
  for (std::size_t offset = 0; offset < text.size() && fields.size() < max_count; ++offset) {
    if (!is_field_byte(text[offset])) continue;
    fields.push_back({offset, find_field_end(text, offset)});
    offset = fields.back().end;
  }
  return fields;
}

std::uint16_t hash_label(ByteView text, std::span<const ByteRange> fields, std::size_t index) {
  std::uint16_t hash = 0;
  if (index == 0) return hash;
  for (const unsigned char byte : fields[index - 1].slice(text)) hash = hash * 131 + byte;
  return hash;
}

ValueLocator make_locator(ByteView reply, ByteRange value, ValueShape shape) {
  reply = reply.substr(0, kMaxSearchedReplyBytes);
  ValueLocator locator{.offset = static_cast<std::uint16_t>(value.begin)};
  if (!shape.has_fixed_offset) {
    const std::vector<ByteRange> fields = split_fields(reply.substr(0, value.begin + 1));
    if (!fields.empty()) {
      locator = {static_cast<std::uint16_t>(fields.size()),
                 hash_label(reply, fields, fields.size() - 1),
                 static_cast<std::uint16_t>(value.begin - fields.back().begin)};
    }
  }
  for (const ValueExtent extent : {ValueExtent::Field, ValueExtent::Word, ValueExtent::Digits}) {
    if (!shape.has_fixed_length && find_value_end(reply, value.begin, extent, 0) == value.end) {
      locator.extent = extent;
      return locator;
    }
  }
  locator.length = static_cast<std::uint16_t>(value.size());
  return locator;
}

std::optional<ByteView> locate_value(ByteView reply, const ValueLocator& locator) {
  static_assert(kMaxSearchedReplyBytes <= kMaxBoundValueBytes);
  reply = reply.substr(0, kMaxSearchedReplyBytes);
  const auto base = locator.field_number == 0 ? 0 : find_field_offset(reply, locator);
  if (!base) return std::nullopt;
  const std::size_t begin = *base + locator.offset;
  const std::size_t end = find_value_end(reply, begin, locator.extent, locator.length);
  if (end == begin || end > reply.size()) return std::nullopt;
  return reply.substr(begin, end - begin);
}

}  // namespace tocsin::binding
