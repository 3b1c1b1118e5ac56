#include "binding/substitution.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <map>

#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

constexpr std::size_t kMaxFrameHeaderBytes = 16;
// How far before a value its decimal length fields are sought.
constexpr std::size_t kMaxLengthFieldDistance = 4096;
constexpr std::size_t kMaxNestedFieldDistance = 256;

struct IntegerFormat {
  std::size_t width = 0;  // 0 for text.
  bool is_big_endian = true;
  bool is_hexadecimal = false;
};
// A narrow field is also a part of a wide one, so the wide ones come first.
constexpr auto kBinaryFormats =
    std::to_array<IntegerFormat>({{4, true}, {4, false}, {2, true}, {2, false}, {1, true}});

struct LengthField {
  ByteRange range;
  IntegerFormat format;
  std::uint64_t length = 0;
};

std::optional<LengthField> read_field(ByteView message, std::size_t offset, IntegerFormat format) {
  const ByteRange range{offset, offset + format.width};
  if (range.end > message.size()) return std::nullopt;
  return {{range, format, load_integer(range.slice(message), format.is_big_endian)}};
}

// Returns the field of each frame, if frames of this layout fill the message exactly.
std::vector<LengthField> follow_frames(ByteView message, std::size_t field_offset,
                                       IntegerFormat format, std::size_t uncounted_bytes,
                                       std::size_t max_frame_count) {
  std::vector<LengthField> fields;
  for (std::size_t begin = 0; begin != message.size();) {
    const auto field = read_field(message, begin + field_offset, format);
    if (!field || fields.size() == max_frame_count || (begin == 0 && field->length == 0)) return {};
    begin += field->length + uncounted_bytes;
    if (begin < field->range.end) return {};
    fields.push_back(*field);
  }
  return fields;
}

// A length usually counts from the start of the frame, or from the start or the end of its field.
std::vector<LengthField> find_frame_fields(ByteView message, bool is_usual_layout) {
  const bool is_binary = has_binary_header(message);
  for (const IntegerFormat format : kBinaryFormats) {
    // One byte in 256 has any given value, so few layouts are tried with that width.
    const bool is_narrow = format.width == 1;
    if (!is_binary && (!is_narrow || message.find('\n') != ByteView::npos)) continue;
    const std::size_t header_bytes = !is_binary ? 1 : is_narrow ? 3 : kMaxFrameHeaderBytes;
    for (std::size_t offset = 0; offset + format.width <= header_bytes; ++offset) {
      for (std::size_t uncounted_bytes = 0; uncounted_bytes <= header_bytes; ++uncounted_bytes) {
        if (is_usual_layout != (uncounted_bytes == 0 || uncounted_bytes == offset ||
                                uncounted_bytes == offset + format.width))
          continue;
        auto fields = follow_frames(message, offset, format, uncounted_bytes,
                                    is_narrow ? 1 : kMaxBindingCount);
        if (!fields.empty()) return fields;
      }
    }
  }
  return is_usual_layout ? find_frame_fields(message, false) : std::vector<LengthField>();
}

void find_binary_fields(ByteView message, ByteRange value, std::vector<LengthField>& fields) {
  const ByteRange text_field = widen_range(message, value, is_field_byte);
  const std::size_t first_offset = value.begin - std::min(value.begin, kMaxNestedFieldDistance);
  for (const IntegerFormat format : kBinaryFormats) {
    for (std::size_t offset = first_offset; offset + format.width <= value.begin; ++offset) {
      const LengthField field = read_field(message, offset, format).value();
      const std::size_t end = field.range.end + field.length;
      const bool counts_value =
          field.range.end >= text_field.begin && (end == value.end || end == text_field.end);
      const bool counts_rest =
          end == message.size() && (format.width > 1 || !is_text_byte(message[offset]));
      if (counts_value || counts_rest) fields.push_back(field);
    }
  }
}

bool counts_text(ByteView message, const LengthField& field, ByteRange value) {
  if (field.length < value.size() || field.length > message.size()) return false;
  const ByteView following = message.substr(field.range.end, value.begin - field.range.end);
  if (following.empty() || is_field_byte(following.front())) return false;
  const std::size_t end = field.range.end + (following.starts_with("\r\n") ? 2 : 1) + field.length;
  if (end >= value.end && end <= message.size()) {
    const ByteView rest = message.substr(end);
    if ((end == value.end && field.length == value.size()) || rest.empty() || rest == "\n" ||
        rest == "\r\n" || rest == ",") {
      return true;
    }
  }
  constexpr ByteView kEndOfHeaders = "\r\n\r\n";
  const std::size_t header_bytes = following.find(kEndOfHeaders);
  const ByteView label = message.substr(0, message.find_last_not_of(" \t", field.range.begin - 1));
  return header_bytes != ByteView::npos && (label.ends_with("ength") || label.ends_with("ENGTH")) &&
         field.range.end + header_bytes + kEndOfHeaders.size() + field.length >= value.end;
}

void find_decimal_fields(ByteView message, ByteRange value, std::vector<LengthField>& fields) {
  const ByteView preceding = message.substr(0, value.begin);
  // Inside an HTTP request only Content-Length counts, and any other number could match by chance.
  const bool is_http =
      preceding.substr(0, kMaxLengthFieldDistance).find(" HTTP/1.") != ByteView::npos;
  for (std::size_t offset = value.begin - std::min(value.begin, kMaxLengthFieldDistance);
       offset < value.begin; ++offset) {
    if (!is_digit(message[offset])) continue;
    const ByteRange digits = widen_range(preceding, {offset, offset}, is_digit);
    offset = digits.end;
    if (is_http && message[digits.end] != '\r') continue;
    const LengthField field{digits, {}, parse_decimal(digits.slice(message)).value_or(0)};
    if (counts_text(message, field, value)) fields.push_back(field);
  }
}

// Follows HTTP chunks from `offset` on, and returns the size of the one whose data holds the value.
std::optional<LengthField> follow_chunks(ByteView message, std::size_t offset, ByteRange value,
                                         bool allows_incomplete_chunk) {
  constexpr ByteView kEndOfLine = "\r\n";
  for (std::size_t count = 0; offset < value.begin && count < kMaxBindingCount; ++count) {
    std::uint32_t length = 0;
    const auto [end, error] =
        std::from_chars(message.data() + offset, message.data() + value.begin, length, 16);
    if (error != std::errc() || length == 0 || (*end != '\r' && *end != ';')) break;
    const ByteRange digits{offset, static_cast<std::size_t>(end - message.data())};
    const std::size_t line_end = message.substr(0, value.begin).find(kEndOfLine, digits.end);
    if (line_end == ByteView::npos) break;
    const std::size_t data_end = line_end + kEndOfLine.size() + length;
    offset = data_end + kEndOfLine.size();
    if (offset > message.size() ? !allows_incomplete_chunk
                                : !message.substr(data_end).starts_with(kEndOfLine))
      break;
    if (value.end <= data_end) return {{digits, {.is_hexadecimal = true}, length}};
  }
  return std::nullopt;
}

// Chunks follow the headers of one of the message's requests, or continue an earlier message.
std::optional<LengthField> find_chunk_field(ByteView message, ByteRange value) {
  constexpr ByteView kEndOfHeaders = "\r\n\r\n";
  constexpr std::size_t kMaxRequestCount = 64;
  auto field = follow_chunks(message, message.starts_with("\r\n") ? 2 : 0, value, false);
  const ByteView preceding = message.substr(0, value.begin);
  for (std::size_t begin = 0, count = 0; !field && count < kMaxRequestCount; ++count) {
    const std::size_t end = preceding.find(kEndOfHeaders, begin);
    if (end == ByteView::npos) break;
    const ByteView headers = preceding.substr(begin, end - begin);
    begin = end + kEndOfHeaders.size();
    field = follow_chunks(message, begin, value, headers.find("chunked") != ByteView::npos);
  }
  return field;
}

Bytes encode_field(ByteView message, const LengthField& field) {
  if (field.format.width > 0) {
    return encode_integer(field.length, field.format.width, field.format.is_big_endian);
  }
  const bool is_padded = message[field.range.begin] == '0';
  const std::size_t width = is_padded ? field.range.size() : 1;
  return field.format.is_hexadecimal ? fmt::format("{:0{}x}", field.length, width)
                                     : fmt::format("{:0{}}", field.length, width);
}

// Returns the fields that the substitutions change, with their new lengths, by offset.
std::map<std::size_t, LengthField> update_length_fields(
    ByteView message, std::span<const Substitution> substitutions) {
  std::map<std::size_t, LengthField> updated;
  std::optional<std::vector<LengthField>> frame_fields;
  for (const auto& [range, value] : substitutions) {
    if (value.size() == range.size()) continue;
    if (!frame_fields) frame_fields = find_frame_fields(message, true);
    std::vector<LengthField> fields;
    for (const LengthField& field : *frame_fields) {
      if (field.range.end <= range.begin) fields = {field};
    }
    if (has_binary_header(message)) find_binary_fields(message, range, fields);
    const std::optional<LengthField> chunk_field = find_chunk_field(message, range);
    if (chunk_field) fields.push_back(*chunk_field);
    find_decimal_fields(message, range, fields);
    std::vector<ByteRange> used_ranges;
    for (const LengthField& field : fields) {
      const auto overlaps = [&](const ByteRange& other) { return other.overlaps(field.range); };
      if (std::ranges::any_of(used_ranges, overlaps) ||
          std::ranges::any_of(substitutions, overlaps, &Substitution::range)) {
        continue;
      }
      used_ranges.push_back(field.range);
      updated.emplace(field.range.begin, field).first->second.length += value.size() - range.size();
    }
  }
  return updated;
}

}  // namespace

Bytes apply_substitutions(ByteView message, std::span<Substitution> substitutions) {
  const auto fields = update_length_fields(message, substitutions);
  auto field = fields.begin();
  Bytes output;
  std::size_t copied_bytes = 0;
  const auto replace_range = [&](const ByteRange& range, ByteView value) {
    if (range.begin < copied_bytes) return;  // Two readings of one length field.
    output.append(message, copied_bytes, range.begin - copied_bytes).append(value);
    copied_bytes = range.end;
  };
  for (auto& [range, value] : substitutions) {
    for (; field != fields.end() && field->first < range.begin; ++field) {
      replace_range(field->second.range, encode_field(message, field->second));
    }
    replace_range(range, value);
    range = {output.size() - value.size(), output.size()};
  }
  output.append(message, copied_bytes);
  return output;
}

std::size_t FrameLayout::measure_frame(ByteView bytes) const {
  if (bytes.size() < field.end) return 0;
  const std::size_t size = load_integer(field.slice(bytes), is_big_endian) + uncounted_bytes;
  return size >= field.end && size <= bytes.size() ? size : 0;
}

std::optional<FrameLayout> find_frame_layout(ByteView frame) {
  if (!has_binary_header(frame)) return std::nullopt;
  const std::vector<LengthField> fields = find_frame_fields(frame, true);
  if (fields.size() != 1) return std::nullopt;
  return {{fields[0].range, fields[0].format.is_big_endian, frame.size() - fields[0].length}};
}

}  // namespace tocsin::binding
