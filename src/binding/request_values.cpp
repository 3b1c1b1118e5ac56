#include "binding/request_values.h"

#include <algorithm>
#include <array>

#include "binding/credential_values.h"
#include "binding/login_requests.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

constexpr std::size_t kMinValueBytes = 4;
constexpr std::size_t kMaxUnlabelledCredentialBytes = 128;
// Shorter runs of text occur by chance in binary data.
constexpr std::ptrdiff_t kMinBinaryCredentialBytes = 6;
constexpr std::size_t kMaxLabelBytes = 16;
// The fillers of get_filler, blank_credential and bindings.
constexpr ByteView kFillers = "1aA7vV9x";

bool is_high_byte(char byte) { return static_cast<unsigned char>(byte) >= 0x80; }

bool is_value_byte(char byte) {
  return is_high_byte(byte) ||
         (byte > ' ' && byte <= '~' && ByteView("\"'&=<>,;:").find(byte) == ByteView::npos);
}

// Compressed and encrypted data has about one high byte in two.
bool is_text(ByteView bytes) {
  return 4 * std::ranges::count_if(bytes, is_high_byte) <= std::ssize(bytes);
}

bool is_filler(ByteView value) {
  const Bytes blanked = blank_value(value);
  return std::ranges::equal(value, blanked, [](char byte, char filler) {
    return byte == filler || kFillers.find(byte) != ByteView::npos;
  });
}

// `line_start` holds the first bytes of the line in which `value` lies.
bool is_keyword(ByteView message, ByteRange value, ByteView line_start) {
  constexpr auto kStandardHeaders = std::to_array<ByteView>(
      {"accept", "connection:", "content-", "expect:", "transfer-encoding:", "upgrade:"});
  const ByteView text = value.slice(message);
  const ByteView rest = message.substr(value.end);
  // Base64 padding is no assignment.
  const bool is_assigned = rest.starts_with('=') && rest.size() > 1 &&
                           (is_value_byte(rest[1]) || rest[1] == '"' || rest[1] == '\'');
  const bool starts_line = value.begin == 0 || message[value.begin - 1] == '\n';
  const Bytes header = to_lower_case(line_start);
  return is_assigned || rest.starts_with("\":") ||
         (starts_line && !resembles_token(text) &&
          (rest.starts_with(": ") || rest.starts_with(' '))) ||
         (text.starts_with('/') && rest.starts_with(" HTTP/1.")) || text.ends_with("/1.1") ||
         text.ends_with("/1.0") || std::ranges::any_of(kStandardHeaders, [&](ByteView name) {
           return header.starts_with(name);
         });
}

bool has_credential_label(ByteView message, ByteRange previous, ByteRange value) {
  constexpr auto kOtherLabels =
      std::to_array<ByteView>({"auth", "passcode", "passphrase", "pin", "pwd", "token"});
  if (previous.size() == 0 || previous.size() > kMaxLabelBytes) return false;
  const Bytes label = to_lower_case(previous.slice(message));
  if (!is_credential_label(label) && std::ranges::count(kOtherLabels, label) == 0) return false;
  const std::optional<ByteRange> labelled = find_labelled_value(message, previous);
  return labelled && labelled->overlaps(value);
}

void add_message_values(const ReplayScript& script, std::size_t message_index,
                        std::vector<RequestValue>& values) {
  constexpr std::size_t kMaxHeaderNameBytes = 24;
  const ByteView message = script.messages[message_index];
  Bytes unbound(message);
  for (const Binding& binding : script.layout.bindings) {
    const auto [target_index, offset, length] = binding.target;
    if (target_index == message_index) unbound.replace(offset, length, length, '\0');
  }
  ByteRange previous;
  std::size_t line_begin = 0;
  for (std::size_t offset = 0; offset < message.size();) {
    if (!is_value_byte(unbound[offset])) {
      if (message[offset++] == '\n') line_begin = offset;
      continue;
    }
    const ByteRange range = widen_range(unbound, {offset, offset + 1}, is_value_byte);
    const ByteView text = range.slice(message);
    const bool is_labelled = has_credential_label(message, previous, range);
    if (!is_filler(text) && (is_labelled || (text.size() >= kMinValueBytes && is_text(text)))) {
      const ByteView line_start = message.substr(line_begin, kMaxHeaderNameBytes);
      values.push_back({{message_index, range},
                        is_labelled,
                        !is_labelled && is_keyword(message, range, line_start)});
    }
    previous = range;
    offset = range.end;
  }
}

}  // namespace

std::vector<RequestValue> list_request_values(const ReplayScript& script) {
  std::vector<RequestValue> values;
  for (std::size_t index = 0; index < script.messages.size(); ++index)
    add_message_values(script, index, values);
  return values;
}

bool resembles_credential(const Session& messages, const RequestValue& value) {
  constexpr std::size_t kContextBytes = 12;
  const auto [message_index, range] = value.position;
  if (value.has_credential_label) return range.size() <= kMaxBoundValueBytes;
  const ByteView message = messages[message_index];
  ByteView text = range.slice(message);
  if (text.starts_with('$') || text.starts_with('*')) text.remove_prefix(1);  // As in RESP.
  const std::size_t context_begin = range.begin - std::min(range.begin, kContextBytes);
  const ByteView context = message.substr(context_begin, range.end + kContextBytes - context_begin);
  const std::size_t delimited_begin = range.begin - std::min<std::size_t>(range.begin, 1);
  const bool is_binary = !std::ranges::all_of(
      message.substr(delimited_begin, range.end + 1 - delimited_begin), is_text_byte);
  std::ptrdiff_t filler_count = 0;  // A repeated byte is the attacker's own filler.
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    const char byte = text[offset];
    const bool is_repeated = offset > 0 && byte == text[offset - 1];
    filler_count +=
        is_repeated || !is_word_byte(byte) || kFillers.find(byte) != ByteView::npos ? 1 : 0;
  }
  return !value.is_keyword && range.size() <= kMaxUnlabelledCredentialBytes &&
         3 * filler_count < 2 * std::ssize(text) &&
         parse_decimal(text).value_or(UINT64_MAX) > count_session_bytes(messages) &&
         is_text(context) &&
         (!is_binary || std::ranges::count_if(text, is_text_byte) >= kMinBinaryCredentialBytes);
}

char get_filler(char byte) {
  if (!is_word_byte(byte)) return byte;
  return is_digit(byte) ? '1' : is_upper_case(byte) ? 'A' : 'a';
}

Bytes blank_value(ByteView value) {
  Bytes blanked = blank_credential(value);
  for (std::size_t offset = 0; offset < value.size(); ++offset) {
    if (blanked[offset] != value[offset]) blanked[offset] = get_filler(value[offset]);
  }
  return blanked;
}

}  // namespace tocsin::binding
