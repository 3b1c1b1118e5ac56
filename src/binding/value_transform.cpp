#include "binding/value_transform.h"

#include <openssl/evp.h>

#include <algorithm>
#include <charconv>

#include "binding/escaped_text.h"

namespace tocsin::binding {
namespace {

std::optional<Bytes> convert_base64(ByteView input, decltype(EVP_EncodeBlock) convert_block) {
  Bytes output(2 * input.size() + 4, '\0');
  const int length = convert_block(reinterpret_cast<unsigned char*>(output.data()),
                                   reinterpret_cast<const unsigned char*>(input.data()),
                                   static_cast<int>(input.size()));
  if (length <= 0) return std::nullopt;
  output.resize(length);
  return output;
}

// EVP_DecodeBlock decodes padding to zero bytes.
std::optional<Bytes> decode_base64(ByteView text) {
  std::optional<Bytes> bytes = convert_base64(text, EVP_DecodeBlock);
  if (bytes && text.ends_with('=')) bytes->resize(bytes->size() - (text.ends_with("==") ? 2 : 1));
  return bytes;
}

Bytes encode_upper_hex(ByteView bytes) {
  Bytes text = encode_hex(bytes);
  for (char& digit : text) digit = is_digit(digit) ? digit : static_cast<char>(digit - 'a' + 'A');
  return text;
}

Bytes encode_percent(ByteView bytes) {
  Bytes text;
  for (const char& byte : bytes) {
    const bool is_unreserved = is_word_byte(byte) || ByteView("-._~").find(byte) != ByteView::npos;
    text += is_unreserved ? Bytes(1, byte) : "%" + encode_upper_hex({&byte, 1});
  }
  return text;
}

std::optional<Bytes> replace_basic_part(ByteView credentials, ByteView value, bool is_user) {
  const Bytes text = decode_base64(credentials).value_or("");
  const std::size_t colon = text.find(':');
  if (colon == Bytes::npos) return std::nullopt;
  return convert_base64(
      is_user ? Bytes(value) + text.substr(colon) : text.substr(0, colon + 1).append(value),
      EVP_EncodeBlock);
}

}  // namespace

std::optional<Bytes> transform_value(ByteView value, ValueTransform transform, ByteView target) {
  using enum ValueTransform;
  switch (transform) {
    case Identity:
      return Bytes(value);
    case EncodeHex:
      return encode_hex(value);
    case EncodeUpperHex:
      return encode_upper_hex(value);
    case DecodeHex:
      if (Result<Bytes> bytes = decode_hex(value)) return std::move(*bytes);
      break;
    case EncodeBase64:
      return convert_base64(value, EVP_EncodeBlock);
    case DecodeBase64:
      return decode_base64(value);
    case EncodePercent:
      return encode_percent(value);
    case Unescape:
      return unescape_text(value).text;
    case UnescapeAndEncodePercent:
      return encode_percent(unescape_text(value).text);
    case ReplaceBasicUser:
    case ReplaceBasicPassword:
      return replace_basic_part(target, unescape_text(value).text, transform == ReplaceBasicUser);
    case DecimalToBigEndian32:
    case DecimalToLittleEndian32:
      if (const auto number = parse_decimal(value); number && *number <= UINT32_MAX) {
        return encode_integer(*number, sizeof(std::uint32_t), transform == DecimalToBigEndian32);
      }
      break;
    case BigEndianToDecimal:
    case LittleEndianToDecimal:
      if (value.size() > sizeof(std::uint64_t)) break;
      return std::to_string(load_integer(value, transform == BigEndianToDecimal));
  }
  return std::nullopt;
}

std::optional<std::uint64_t> parse_decimal(ByteView text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

std::uint64_t load_integer(ByteView bytes, bool is_big_endian) {
  std::uint64_t value = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    value = value << 8 |
            static_cast<std::uint8_t>(bytes[is_big_endian ? index : bytes.size() - 1 - index]);
  }
  return value;
}

Bytes encode_integer(std::uint64_t value, std::size_t width, bool is_big_endian) {
  Bytes bytes;
  append_big_endian(bytes, value);
  bytes.erase(0, sizeof(value) - width);
  if (!is_big_endian) std::ranges::reverse(bytes);
  return bytes;
}

}  // namespace tocsin::binding
