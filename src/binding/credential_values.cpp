#include "binding/credential_values.h"

#include <algorithm>
#include <array>

namespace tocsin::binding {
namespace {

constexpr auto kCredentialLabels =
    std::to_array<ByteView>({"basic", "bearer", "user", "username", "pass", "passwd", "password",
                             "secret", "apikey", "api_key", "x-api-key"});

bool is_one_of(char byte, ByteView bytes) { return bytes.find(byte) != ByteView::npos; }
bool is_control_byte(char byte) { return static_cast<unsigned char>(byte) < ' '; }

// `opener` is the byte before the value, which tells the format.
std::size_t find_value_end(ByteView message, std::size_t begin, char opener) {
  const bool is_quoted = is_one_of(opener, "\"'");
  const ByteView delimiters = is_quoted       ? ByteView(&opener, 1)
                              : opener == '=' ? "& \"'"
                              : opener == '>' ? "<"
                                              : "";
  std::size_t end = begin;
  for (; end < message.size() && !is_control_byte(message[end]); ++end) {
    if (is_one_of(message[end], delimiters)) {
      // A form's value may hold quotes, and spaces where no other field follows.
      if (opener != '=' || message[end] == '&') break;
      const ByteView rest = message.substr(end + 1, kMaxBoundValueBytes);
      const ByteView line = rest.substr(0, rest.find('\n'));
      if (message[end] == ' ' && (line.starts_with("HTTP/") || is_one_of('=', line))) break;
    }
    if (is_quoted && message[end] == '\\' && end + 1 < message.size()) ++end;
  }
  return end;
}

}  // namespace

bool is_credential_label(ByteView field) {
  return std::ranges::count(kCredentialLabels, field) > 0;
}

std::optional<ByteRange> find_labelled_value(ByteView message, ByteRange label) {
  std::size_t begin = label.end;
  const auto skip_one_of = [&](ByteView bytes) {
    const bool is_skipped = begin < message.size() && is_one_of(message[begin], bytes);
    begin += is_skipped ? 1 : 0;
    return is_skipped;
  };
  const auto skip_spaces = [&] {
    while (skip_one_of(" \t")) continue;
  };
  if (begin < message.size() && is_control_byte(message[begin]) &&
      !is_one_of(message[begin], "\t\r\n")) {
    // A terminator or a length precedes the value in a binary format.
    while (begin < message.size() && is_control_byte(message[begin])) ++begin;
  } else {
    const bool is_quoted_label = skip_one_of("\"'");
    skip_spaces();
    if (!skip_one_of(":=>") && (is_quoted_label || begin == label.end)) return std::nullopt;
    skip_spaces();
    skip_one_of("\"'");
  }
  const ByteRange value{begin, find_value_end(message, begin, message[begin - 1])};
  return value.size() > 0 ? std::optional(value) : std::nullopt;
}

ByteRange widen_to_value(ByteView message, ByteRange field) {
  return widen_range(message, field, [](char byte) {
    return !is_control_byte(byte) && !is_one_of(byte, " \"'&=<>");
  });
}

Bytes blank_credential(ByteView value) {
  Bytes blanked(value);
  for (std::size_t offset = 0; offset < blanked.size(); ++offset) {
    char& byte = blanked[offset];
    if (byte == '%') {
      offset += 2;
    } else if (byte == '\\') {
      offset += value.substr(offset + 1).starts_with('u') ? 5 : 1;
    } else if (is_word_byte(byte)) {
      // In base64 these decode to no zero byte, which would end a string.
      byte = is_digit(byte) ? '7' : is_upper_case(byte) ? 'V' : 'v';
    }
  }
  return blanked;
}

}  // namespace tocsin::binding
