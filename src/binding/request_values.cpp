#include "binding/request_values.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "binding/credential_values.h"
#include "binding/login_commands.h"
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

// Returns 0 unless `bytes` starts with a character of two to four bytes.
std::size_t measure_utf8_character(ByteView bytes) {
  const auto first = static_cast<std::uint8_t>(bytes.front());
  const std::size_t length = first < 0xc2 || first > 0xf4 ? 0
                             : first < 0xe0               ? 2
                             : first < 0xf0               ? 3
                                                          : 4;
  const auto is_continuation = [](char byte) { return (byte & 0xc0) == 0x80; };
  return length > 0 && length <= bytes.size() &&
                 std::ranges::all_of(bytes.substr(1, length - 1), is_continuation)
             ? length
             : 0;
}

bool is_filler(ByteView value) {
  const Bytes blanked = blank_value(value);
  return std::ranges::equal(value, blanked, [](char byte, char filler) {
    return (byte == filler && !is_high_byte(byte)) || kFillers.find(byte) != ByteView::npos;
  });
}

// Whether the value is the first element of a RESP array.
bool is_array_command(ByteView message, ByteRange value) {
  ByteView head = message.substr(0, value.begin);
  for (const char type : {'$', '*'}) {
    if (!head.ends_with("\r\n")) return false;
    head.remove_suffix(2);
    while (!head.empty() && is_digit(head.back())) head.remove_suffix(1);
    if (!head.ends_with(type)) return false;
    head.remove_suffix(1);
  }
  return head.empty() || head.ends_with('\n');
}

// Such as PRINT2.
bool is_numbered_command(ByteView text) {
  return is_digit(text.back()) && std::all_of(text.begin(), text.end() - 1, is_upper_case);
}

// Base64 padding is no assignment.
bool is_assigned(ByteView message, ByteRange value) {
  const ByteView rest = message.substr(value.end);
  return rest.starts_with('=') && rest.size() > 1 &&
         (is_value_byte(rest[1]) || rest[1] == '"' || rest[1] == '\'');
}

// `line_start` holds the first bytes of the line in which `value` lies.
bool is_keyword(ByteView message, ByteRange value, ByteView line_start) {
  constexpr auto kStandardHeaders = std::to_array<ByteView>(
      {"accept", "connection:", "content-", "expect:", "transfer-encoding:", "upgrade:"});
  const ByteView text = value.slice(message);
  const ByteView rest = message.substr(value.end);
  const bool starts_line = value.begin == 0 || message[value.begin - 1] == '\n';
  const Bytes header = to_lower_case(line_start);
  return rest.starts_with("\":") || is_array_command(message, value) ||
         (starts_line && (!resembles_token(text) || is_numbered_command(text)) &&
          (rest.starts_with(": ") || rest.starts_with(' '))) ||
         (text.starts_with('/') && rest.starts_with(" HTTP/1.")) || text.ends_with("/1.1") ||
         text.ends_with("/1.0") || std::ranges::any_of(kStandardHeaders, [&](ByteView name) {
           return header.starts_with(name);
         });
}

// Returns an empty range unless `previous` is the label of a credential that overlaps `value`.
ByteRange find_labelled_range(ByteView message, ByteRange previous, ByteRange value) {
  constexpr auto kOtherLabels =
      std::to_array<ByteView>({"auth", "passcode", "passphrase", "pin", "pwd", "token"});
  if (previous.size() == 0 || previous.size() > kMaxLabelBytes) return {};
  const Bytes label = to_lower_case(previous.slice(message));
  if (!is_credential_label(label) && std::ranges::count(kOtherLabels, label) == 0) return {};
  const std::optional<ByteRange> labelled = find_labelled_value(message, previous);
  return labelled && labelled->overlaps(value) ? *labelled : ByteRange();
}

bool is_name_label(ByteView message, ByteRange label) {
  // In "LOGIN user PASSWORD" and "user:PASSWORD", that word is itself the name.
  const ByteView separator = message.substr(label.end, 1);
  const bool starts_line = label.begin == 0 || message[label.begin - 1] == '\n';
  if (separator == " " ? !starts_line : ByteView("=\"\0", 3).find(separator) == ByteView::npos)
    return false;
  const ByteView word = label.slice(message);
  constexpr auto kLabels = std::to_array<ByteView>({"database", "dbname", "user", "username"});
  return word.size() <= kMaxLabelBytes && std::ranges::count(kLabels, to_lower_case(word)) > 0;
}

// Whether `value` is a word in lines of text, whose character set may be any superset of ASCII.
bool is_in_text_lines(ByteView message, ByteRange value) {
  constexpr std::size_t kMaxExaminedBytes = 256;
  const std::size_t begin = value.begin - std::min(value.begin, kMaxExaminedBytes);
  const ByteView head = message.substr(begin, value.begin - begin);
  const ByteView rest = message.substr(value.end, 1);
  return head.size() >= kMinValueBytes && std::ranges::all_of(message.substr(0, 3), is_text_byte) &&
         std::ranges::all_of(rest, is_text_byte) && std::ranges::all_of(head, [](char byte) {
           return is_text_byte(byte) || is_high_byte(byte);
         });
}

// Returns the run of value bytes at `offset`. Runs that are each too short to be a value count as
// one if delimiters join them, and they mix digits and both cases as a generated password does.
ByteRange find_value_range(ByteView message, std::size_t offset) {
  constexpr std::size_t kMinJoinedBytes = 8;
  constexpr std::size_t kMaxJoinedBytes = 64;
  const ByteRange first = widen_range(message, {offset, offset + 1}, is_value_byte);
  std::size_t end = first.end;
  for (ByteRange run = first; run.size() < kMinValueBytes && run.end - offset <= kMaxJoinedBytes;) {
    end = run.end;
    const std::size_t next = std::min(message.find_first_not_of("&=<>,;:'", end), message.size());
    if (next == message.size() || !is_value_byte(message[next])) break;
    const ByteRange previous =
        std::exchange(run, widen_range(message, {next, next + 1}, is_value_byte));
    if (find_labelled_range(message, previous, run).size() > 0) return first;
  }
  const ByteView text = ByteRange{offset, end}.slice(message);
  const auto is_lower_case = [](char byte) { return byte >= 'a' && byte <= 'z'; };
  return text.size() >= kMinJoinedBytes && std::ranges::none_of(text, is_high_byte) &&
                 std::ranges::any_of(text, is_digit) && std::ranges::any_of(text, is_upper_case) &&
                 std::ranges::any_of(text, is_lower_case)
             ? ByteRange{offset, end}
             : first;
}

void classify_keyword(ByteView message, std::size_t line_begin, RequestValue& value) {
  constexpr std::size_t kMaxHeaderNameBytes = 24;
  if (value.has_credential_label) return;
  const ByteRange range = value.position.range;
  const bool is_syntax =
      is_keyword(message, range, message.substr(line_begin, kMaxHeaderNameBytes));
  value.is_assigned = !is_syntax && is_assigned(message, range);
  value.is_keyword = is_syntax || value.is_assigned;
}

void add_message_values(const ReplayScript& script, std::size_t message_index,
                        std::vector<RequestValue>& values) {
  const ByteView message = script.messages[message_index];
  Bytes unbound(message);
  for (const Binding& binding : script.layout.bindings) {
    const auto [target_index, offset, length] = binding.target;
    if (target_index == message_index) unbound.replace(offset, length, length, '\0');
  }
  ByteRange previous;
  std::size_t line_begin = 0;
  const bool has_later_message = message_index + 1 < script.messages.size();
  const std::vector<LoginCommand> logins = list_login_commands(message);
  auto login = logins.begin();
  for (std::size_t offset = 0; offset < message.size();) {
    while (login != logins.end() && login->range.end <= offset) ++login;
    const bool is_in_login = login != logins.end() && login->range.begin <= offset;
    const bool is_in_login_request =
        is_in_login && (has_later_message || login->range.end < message.size());
    if (is_in_login && login->password.size() > 0 && login->password.begin == offset &&
        !is_bound(script.layout, message_index, offset, login->password.size())) {
      const ByteView text = login->password.slice(message);
      if (!is_filler(text) || std::ranges::none_of(text, is_word_byte)) {
        values.push_back({.position = {message_index, login->password},
                          .has_credential_label = true,
                          .is_in_text = true,
                          .is_in_login_request = is_in_login_request,
                          .labelled_range = login->password});
      }
      offset = login->password.end;
      continue;
    }
    if (!is_value_byte(unbound[offset])) {
      if (message[offset++] == '\n') line_begin = offset;
      continue;
    }
    const ByteRange range = find_value_range(unbound, offset);
    const ByteView text = range.slice(message);
    const ByteRange labelled_range = find_labelled_range(message, previous, range);
    const bool is_labelled = labelled_range.size() > 0;
    if (!is_filler(text) &&
        (is_labelled || (text.size() >= kMinValueBytes &&
                         (is_mostly_text(text) || is_in_text_lines(message, range))))) {
      RequestValue& value =
          values.emplace_back(RequestValue{.position = {message_index, range},
                                           .has_credential_label = is_labelled,
                                           .is_name = is_name_label(message, previous),
                                           .is_in_text = is_in_text_lines(message, range),
                                           .is_in_login_request = is_in_login_request,
                                           .labelled_range = labelled_range});
      classify_keyword(message, line_begin, value);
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

bool resembles_credential(const Session& messages, const RequestValue& value, bool may_be_login) {
  constexpr std::size_t kContextBytes = 12;
  const auto [message_index, range] = value.position;
  if (value.has_credential_label) return range.size() <= kMaxBoundValueBytes;
  const ByteView message = messages[message_index];
  if (range.size() > (may_be_login ? kMaxBoundValueBytes : kMaxUnlabelledCredentialBytes) ||
      range.end > find_compressed_data(message))
    return false;
  ByteView text = range.slice(message);
  if (text.starts_with('$') || text.starts_with('*')) text.remove_prefix(1);  // As in RESP.
  const std::size_t context_begin = range.begin - std::min(range.begin, kContextBytes);
  const ByteView context = message.substr(context_begin, range.end + kContextBytes - context_begin);
  const std::size_t delimited_begin = range.begin - std::min<std::size_t>(range.begin, 1);
  const bool has_other_letters = value.is_in_text || count_binary_bytes(text) == 0;
  const auto is_letter = [&](char byte) {
    return is_word_byte(byte) || (has_other_letters && is_high_byte(byte));
  };
  const auto is_text = [&](char byte) { return is_text_byte(byte) || is_letter(byte); };
  const bool is_binary = !std::ranges::all_of(
      message.substr(delimited_begin, range.end + 1 - delimited_begin), is_text);
  std::ptrdiff_t filler_count = 0;  // A repeated byte is the attacker's own filler.
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    const char byte = text[offset];
    const bool is_repeated =
        (offset > 0 && byte == text[offset - 1]) ||
        (offset > 2 && text.substr(offset - 1, 2) == text.substr(offset - 3, 2));
    filler_count +=
        is_repeated || !is_letter(byte) || kFillers.find(byte) != ByteView::npos ? 1 : 0;
  }
  // The name of a form's field is a word, and follows no length.
  const bool may_start_password =
      may_be_login && value.is_assigned && (resembles_token(text) || is_binary);
  return (!value.is_keyword || may_start_password) && 3 * filler_count < 2 * std::ssize(text) &&
         parse_decimal(text).value_or(UINT64_MAX) > count_session_bytes(messages) &&
         (value.is_in_text || is_mostly_text(context)) &&
         (!is_binary || std::ranges::count_if(text, is_text) >= kMinBinaryCredentialBytes);
}

std::vector<WideText> list_wide_texts(const Session& messages) {
  constexpr std::uint8_t kMaxAlphabetByte = 7;
  std::vector<WideText> texts;
  for (std::size_t index = 0; index < messages.size(); ++index) {
    const ByteView message = messages[index];
    for (std::size_t begin = 0; begin < message.size(); ++begin) {
      Bytes text;
      for (std::size_t offset = begin; offset + 1 < message.size(); offset += 2) {
        const auto low = static_cast<std::uint8_t>(message[offset]);
        const auto high = static_cast<std::uint8_t>(message[offset + 1]);
        if (high > kMaxAlphabetByte || (high == 0 && low < ' ')) break;
        text += static_cast<char>(high == 0 && low <= INT8_MAX ? low : 'b' + low % 20);
      }
      if (text.size() < kMinValueBytes) continue;
      const std::size_t end = begin + 2 * text.size();
      texts.push_back({{index, {begin, end}}, std::move(text)});
      begin = end - 1;
    }
  }
  return texts;
}

std::size_t find_compressed_data(ByteView message) {
  constexpr auto kHeaders = std::to_array<ByteView>(
      {"\x1f\x8b\x08", "\x78\x9c", "\x78\xda", "\xfd\x37zXZ", "1AY&SY", "\x28\xb5\x2f\xfd"});
  std::size_t offset = message.size();
  for (const ByteView header : kHeaders) offset = std::min(offset, message.find(header));
  return offset;
}

std::size_t count_binary_bytes(ByteView bytes) {
  std::size_t count = 0;
  for (std::size_t offset = 0; offset < bytes.size();) {
    const std::size_t length = measure_utf8_character(bytes.substr(offset));
    count += length == 0 && is_high_byte(bytes[offset]) ? 1 : 0;
    offset += std::max<std::size_t>(length, 1);
  }
  return count;
}

bool is_mostly_text(ByteView bytes) { return 4 * count_binary_bytes(bytes) <= bytes.size(); }

char get_filler(char byte) { return is_digit(byte) ? '1' : is_upper_case(byte) ? 'A' : 'a'; }

Bytes blank_value(ByteView value) {
  Bytes blanked(value);
  for (std::size_t offset = 0, length = 0; offset < value.size(); offset += length) {
    const ByteView rest = value.substr(offset);
    const ByteView filler = rest.starts_with("\\u") ? "\\u0061" : "%61";
    const std::size_t prefix_bytes = filler.find_first_of("06");
    const char* const end = rest.data() + std::min(rest.size(), filler.size());
    unsigned code = 0;
    if (rest.size() >= filler.size() && rest.starts_with(filler.substr(0, prefix_bytes)) &&
        std::from_chars(rest.data() + prefix_bytes, end, code, 16).ptr == end) {
      length = filler.size();
      if (code > INT8_MAX || is_word_byte(static_cast<char>(code)))
        blanked.replace(offset, length, filler);
    } else if (length = measure_utf8_character(rest); length > 0) {
      blanked.replace(offset, length, length, get_filler(rest.front()));
    } else {
      length = rest.starts_with('\\') ? 2 : 1;
      if (is_word_byte(rest.front())) blanked[offset] = get_filler(rest.front());
    }
  }
  return blanked;
}

}  // namespace tocsin::binding
