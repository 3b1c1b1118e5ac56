#include "effects/input_text.h"

#include <algorithm>
#include <array>
#include <cctype>

#include "binding/substitution.h"
#include "effects/archive_names.h"
#include "platform/random.h"

namespace tocsin {
namespace {

using binding::ByteRange;

constexpr std::size_t kMinRunBytes = 8;
constexpr std::size_t kMaxRunCount = 256;  // Of each encoding in one message.
constexpr std::size_t kMaxCopyCount = 8;
constexpr ByteView kBase64Digits =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
constexpr ByteView kHexDigits = "0123456789abcdef";
constexpr ByteView kJsonEscapes = "\"\\/bfnrt";
constexpr ByteView kJsonEscapedBytes = "\"\\/\b\f\n\r\t";

using DigitValues = std::array<std::int8_t, 256>;

constexpr DigitValues list_digit_values(ByteView digits, ByteView last_aliases) {
  DigitValues values{};
  values.fill(-1);
  for (const ByteView part : {digits, last_aliases}) {
    for (std::size_t index = 0; index < part.size(); ++index) {
      values[static_cast<std::uint8_t>(part[index])] =
          static_cast<std::int8_t>(digits.size() - part.size() + index);
    }
  }
  return values;
}

constexpr DigitValues kBase64Values = list_digit_values(kBase64Digits, "-_");
constexpr DigitValues kHexValues = list_digit_values(kHexDigits, "ABCDEF");

int get_value(const DigitValues& values, char digit) {
  return values[static_cast<std::uint8_t>(digit)];
}

// Returns the byte and the length of an escape that consists of `prefix` and two digits.
std::pair<char, std::size_t> read_hex_escape(ByteView text, ByteView prefix) {
  if (!text.starts_with(prefix) || text.size() < prefix.size() + 2) return {text.front(), 1};
  const int high = get_value(kHexValues, text[prefix.size()]);
  const int low = get_value(kHexValues, text[prefix.size() + 1]);
  if (high < 0 || low < 0) return {text.front(), 1};
  return {static_cast<char>(16 * high + low), prefix.size() + 2};
}

std::pair<char, std::size_t> read_escape(ByteView text, TextEncoding encoding) {
  if (encoding == TextEncoding::Json) {
    const std::size_t index =
        text.size() > 1 && text[0] == '\\' ? kJsonEscapes.find(text[1]) : ByteView::npos;
    return index == ByteView::npos ? read_hex_escape(text, "\\u00")
                                   : std::pair(kJsonEscapedBytes[index], std::size_t{2});
  }
  if (encoding == TextEncoding::DoublePercent) {
    if (const auto escape = read_hex_escape(text, "%25"); escape.second > 1) return escape;
  }
  return read_hex_escape(text, "%");
}

Bytes escape_byte(char byte, TextEncoding encoding) {
  const auto value = static_cast<std::uint8_t>(byte);
  if (encoding == TextEncoding::Json)
    return value < ' ' || byte == '"' || byte == '\\' ? fmt::format("\\u{:04x}", value)
                                                      : Bytes(1, byte);
  if (std::isalnum(value) != 0 || ByteView("./-_").find(byte) != ByteView::npos) return {byte};
  return fmt::format("%{}{:02X}", encoding == TextEncoding::DoublePercent ? "25" : "", value);
}

// Mail and PEM break base64 into lines.
std::size_t find_run_end(ByteView message, std::size_t begin, TextEncoding encoding) {
  const DigitValues& values = encoding == TextEncoding::Hex ? kHexValues : kBase64Values;
  const auto is_digit_at = [&](std::size_t offset) {
    return offset < message.size() && get_value(values, message[offset]) >= 0;
  };
  while (true) {
    std::size_t end = begin;
    while (is_digit_at(end)) ++end;
    const std::size_t next = end + (message.substr(end).starts_with("\r\n") ? 2 : 1);
    const bool is_full_line = end - begin >= 60 && end - begin <= 76 && (end - begin) % 4 == 0;
    if (encoding != TextEncoding::Base64 || !is_full_line || !is_digit_at(next) ||
        message[next - 1] != '\n')
      return end;
    begin = next;
  }
}

}  // namespace

InputText InputText::decode_escapes(ByteView message, TextEncoding encoding) {
  InputText result(message, encoding);
  for (std::size_t offset = 0; offset < message.size();) {
    const auto [byte, length] = read_escape(message.substr(offset), encoding);
    result.text_.push_back(byte);
    result.offsets_.push_back(static_cast<std::uint32_t>(std::exchange(offset, offset + length)));
  }
  result.offsets_.push_back(static_cast<std::uint32_t>(message.size()));
  return result;
}

void InputText::add_runs(ByteView message, TextEncoding encoding, std::vector<InputText>& texts) {
  const DigitValues& values = encoding == TextEncoding::Hex ? kHexValues : kBase64Values;
  const int digit_bit_count = encoding == TextEncoding::Hex ? 4 : 6;
  const std::size_t max_count = texts.size() + kMaxRunCount;
  for (std::size_t begin = 0, end = 0; begin < message.size() && texts.size() < max_count;
       begin = end + 1) {
    end = find_run_end(message, begin, encoding);
    if (end - begin < kMinRunBytes) continue;
    InputText run(message, encoding);
    std::uint32_t bits = 0;
    int bit_count = 0;
    std::size_t digit_count = 0;
    for (const char digit : message.substr(begin, end - begin)) {
      if (get_value(values, digit) < 0) continue;
      ++digit_count;
      bits = bits << digit_bit_count | static_cast<std::uint32_t>(get_value(values, digit));
      bit_count += digit_bit_count;
      if (bit_count >= 8) run.text_.push_back(static_cast<char>(bits >> (bit_count -= 8)));
    }
    run.run_ = {begin, end};
    while (encoding == TextEncoding::Base64 && digit_count++ % 4 != 0 &&
           message.substr(run.run_.end).starts_with('='))
      ++run.run_.end;
    texts.push_back(std::move(run));
  }
}

std::vector<InputText> InputText::list_decodings(ByteView message) {
  std::vector<InputText> texts = {InputText(message, TextEncoding::Raw)};
  for (const auto& [encoding, marker] : {std::pair{TextEncoding::Percent, "%"},
                                         {TextEncoding::DoublePercent, "%25"},
                                         {TextEncoding::Json, "\\"}}) {
    if (message.find(marker) == ByteView::npos) continue;
    InputText text = decode_escapes(message, encoding);
    if (text.text_.size() < message.size()) texts.push_back(std::move(text));
  }
  add_runs(message, TextEncoding::Base64, texts);
  add_runs(message, TextEncoding::Hex, texts);
  return texts;
}

ByteRange InputText::find_source(ByteRange range) const {
  if (encoding_ == TextEncoding::Raw) return range;
  return offsets_.empty() ? run_ : ByteRange{offsets_[range.begin], offsets_[range.end]};
}

Bytes InputText::encode_run(ByteView text) const {
  if (encoding_ == TextEncoding::Hex) return encode_hex(text);
  const ByteView source = message_.substr(run_.begin, run_.end - run_.begin);
  Bytes digits(kBase64Digits);
  if (source.find_first_of("-_") != ByteView::npos) digits.replace(digits.size() - 2, 2, "-_");
  Bytes result;
  std::uint32_t bits = 0;
  int bit_count = 0;
  for (const char byte : text) {
    bits = bits << 8 | static_cast<std::uint8_t>(byte);
    for (bit_count += 8; bit_count >= 6;) result.push_back(digits[bits >> (bit_count -= 6) & 63]);
  }
  if (bit_count > 0) result.push_back(digits[bits << (6 - bit_count) & 63]);
  const auto digit_count =
      std::ranges::count_if(source, [](char byte) { return byte != '\r' && byte != '\n'; });
  while (digit_count % 4 == 0 && result.size() % 4 != 0) result.push_back('=');
  const std::size_t line_bytes = source.find_first_of("\r\n");
  if (line_bytes == ByteView::npos) return result;
  const ByteView line_end = source.substr(line_bytes, source[line_bytes] == '\r' ? 2 : 1);
  Bytes lines;
  for (std::size_t offset = 0; offset < result.size(); offset += line_bytes)
    lines.append(offset == 0 ? ByteView() : line_end).append(result, offset, line_bytes);
  return lines;
}

Bytes InputText::encode_replacement(ByteRange range, ByteView value) const {
  if (encoding_ == TextEncoding::Raw) return Bytes(value);
  if (offsets_.empty()) {
    const auto [changed, bytes] = rename_archive_entry(text_, range, value)
                                      .value_or(binding::Substitution{range, Bytes(value)});
    return encode_run(Bytes(text_).replace(changed.begin, changed.size(), bytes));
  }
  std::array<ByteView, 256> escapes{};
  for (std::size_t index = range.begin; index < range.end; ++index) {
    const ByteView source = message_.substr(offsets_[index], offsets_[index + 1] - offsets_[index]);
    const auto byte = static_cast<std::uint8_t>(text_[index]);
    if (source.size() > 1 && std::isalnum(byte) == 0) escapes[byte] = source;
  }
  Bytes result;
  for (const char byte : value) {
    const ByteView escape = escapes[static_cast<std::uint8_t>(byte)];
    result += escape.empty() ? escape_byte(byte, encoding_) : Bytes(escape);
  }
  return result;
}

InputLocation InputField::get_location() const {
  const ByteRange source = text.find_source(range);
  return {static_cast<std::uint32_t>(message_index), static_cast<std::uint32_t>(source.begin),
          static_cast<std::uint32_t>(source.end - source.begin)};
}

ReplayScript replace_field(const ReplayScript& script, const InputField& field, ByteView value) {
  const Bytes& first_message = script.messages.at(field.message_index);
  binding::Substitution change{field.text.find_source(field.range),
                               field.text.encode_replacement(field.range, value)};
  if (field.text.get_encoding() == TextEncoding::Raw)
    change = rename_archive_entry(first_message, field.range, value).value_or(change);
  const ByteView original = change.range.slice(first_message);
  ReplayScript result = script;
  std::size_t copy_count = 0;
  for (std::size_t index = field.message_index; index < script.messages.size(); ++index) {
    const Bytes& message = script.messages[index];
    // A binding becomes a substitution of its own bytes, which yields its new position.
    std::vector<binding::Substitution> substitutions;
    for (const Binding& binding : script.layout.bindings) {
      const auto [message_index, offset, length] = binding.target;
      if (message_index == index)
        substitutions.push_back({{offset, offset + length}, message.substr(offset, length)});
    }
    for (std::size_t offset = index == field.message_index ? change.range.begin : 0;
         copy_count < kMaxCopyCount && !original.empty() &&
         (offset = message.find(original, offset)) != Bytes::npos;
         offset += original.size()) {
      if (is_bound(script.layout, index, offset, original.size())) continue;
      substitutions.push_back({{offset, offset + original.size()}, change.value});
      ++copy_count;
    }
    const auto get_begin = [](const binding::Substitution& entry) { return entry.range.begin; };
    std::ranges::sort(substitutions, {}, get_begin);
    const std::vector<binding::Substitution> previous = substitutions;
    result.messages[index] = binding::apply_substitutions(message, substitutions);
    for (Binding& binding : result.layout.bindings) {
      if (binding.target.message_index != index) continue;
      const auto entry = std::ranges::find(previous, binding.target.offset, get_begin);
      binding.target.offset =
          static_cast<std::uint32_t>(substitutions[entry - previous.begin()].range.begin);
    }
  }
  return result;
}

Bytes generate_token(std::size_t length) {
  Bytes token(length, 'a');
  for (char& letter : token) letter = static_cast<char>('a' + generate_random_uint64() % 26);
  return token;
}

}  // namespace tocsin
