#include "binding/login_requests.h"

#include <algorithm>

#include "binding/credential_values.h"
#include "binding/substitution.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

// The user, the password and a length.
constexpr std::size_t kMaxDifferentFieldCount = 3;
constexpr std::size_t kBinaryHeaderBytes = 8;
constexpr std::size_t kMaxPartCount = 4 * kMaxLoginMessageCount;

std::vector<Bytes> list_words(ByteView message) {
  std::vector<Bytes> words;
  for (const ByteRange& field : split_fields(message.substr(0, kMaxSearchedReplyBytes))) {
    if (field.size() > 1 && !is_decimal(field.slice(message))) {
      words.push_back(to_lower_case(field.slice(message)));
    }
  }
  return words;
}

bool is_http_request(ByteView message) { return message.find(" HTTP/1.") < message.find('\n'); }

// The offsets of a binary login's header that can hold its type code.
std::vector<std::size_t> list_type_offsets(ByteView login_message) {
  const ByteRange length_field = find_frame_layout(login_message).value_or(FrameLayout()).field;
  std::vector<std::size_t> offsets;
  for (std::size_t offset = 0; offset < std::min(kBinaryHeaderBytes, login_message.size());
       ++offset) {
    if (login_message[offset] != '\0' && !length_field.overlaps({offset, offset + 1}))
      offsets.push_back(offset);
  }
  return offsets;
}

// These three return the size of the first request of `bytes`, or 0 if it is incomplete.

std::size_t measure_lines(ByteView bytes, std::size_t line_count) {
  std::size_t size = 0;
  while (line_count-- > 0 && (size = bytes.find('\n', size) + 1) != 0) continue;
  return size;
}

std::size_t measure_http_request(ByteView bytes) {
  constexpr ByteView kEndOfHeaders = "\r\n\r\n";
  constexpr ByteView kLengthLabel = "\ncontent-length:";
  const std::size_t header_end = bytes.find(kEndOfHeaders);
  if (header_end == ByteView::npos) return 0;
  const Bytes header = to_lower_case(bytes.substr(0, header_end));
  std::uint64_t body_bytes = 0;
  if (const std::size_t label = header.find(kLengthLabel); label != Bytes::npos) {
    const ByteView rest = ByteView(header).substr(label + kLengthLabel.size());
    for (const ByteRange& field : split_fields(rest, 1))
      body_bytes = parse_decimal(field.slice(rest)).value_or(0);
  }
  const std::size_t body_begin = header_end + kEndOfHeaders.size();
  if (body_bytes > bytes.size() - body_begin) return 0;
  // A body of another framing extends to the end.
  const ByteView rest = bytes.substr(body_begin + body_bytes);
  return rest.empty() || is_http_request(rest) ? body_begin + body_bytes : 0;
}

std::size_t measure_request(ByteView bytes, ByteView login_message) {
  if (is_http_request(login_message)) return measure_http_request(bytes);
  if (login_message.find('\n') + 1 == login_message.size()) return measure_lines(bytes, 1);
  if (const auto layout = find_frame_layout(login_message)) return layout->measure_frame(bytes);
  if (!login_message.starts_with('*')) {
    return login_message.ends_with('\n')
               ? measure_lines(bytes, std::ranges::count(login_message, '\n'))
               : 0;
  }
  // Each element of a RESP array has a line for its length and one for its content.
  const auto count =
      bytes.starts_with('*') ? parse_decimal(bytes.substr(1, bytes.find('\r') - 1)) : std::nullopt;
  return measure_lines(bytes, 1 + 2 * std::min<std::uint64_t>(count.value_or(0), bytes.size()));
}

struct FirstRequest {
  std::size_t size = 0;  // 0 if it is incomplete.
  bool is_login = false;
};

FirstRequest classify_first_request(ByteView bytes, const Session& login) {
  FirstRequest result;
  for (const Bytes& login_message : login) {
    const ByteView request = bytes.substr(0, measure_request(bytes, login_message));
    if (request.empty()) continue;
    if (has_binary_header(login_message) ? has_same_command(request, login_message)
                                         : measure_resemblance(request, login_message) > 0)
      return {request.size(), true};
    if (result.size == 0) result.size = request.size();
  }
  return result;
}

}  // namespace

Bytes to_lower_case(ByteView text) {
  Bytes result(text);
  for (char& byte : result) byte = is_upper_case(byte) ? static_cast<char>(byte - 'A' + 'a') : byte;
  return result;
}

std::size_t measure_resemblance(ByteView message, ByteView login_message) {
  if (const std::size_t end = login_message.find(" HTTP/1."); end < login_message.find('\n')) {
    const ByteView target = login_message.substr(0, std::min(end, login_message.find('?')));
    return message.starts_with(Bytes(target) + ' ') || message.starts_with(Bytes(target) + '?') ? 1
                                                                                                : 0;
  }
  const std::vector<Bytes> words = list_words(message);
  const std::vector<Bytes> login_words = list_words(login_message);
  const std::size_t shared_count = std::ranges::count_if(
      login_words, [&](const Bytes& word) { return std::ranges::count(words, word) > 0; });
  if (shared_count + kMaxDifferentFieldCount < login_words.size()) return 0;
  if (!has_binary_header(login_message)) {
    const bool has_command_word = shared_count > 0 && (login_message.starts_with('{') ||
                                                       words.front() == login_words.front());
    return has_command_word ? shared_count : 0;
  }
  return shared_count + std::ranges::count_if(list_type_offsets(login_message), [&](auto offset) {
           return offset < message.size() && message[offset] == login_message[offset];
         });
}

bool has_same_command(ByteView message, ByteView login_message) {
  if (measure_resemblance(message, login_message) == 0) return false;
  if (has_binary_header(login_message)) {
    // Two adjacent text bytes are the start of a credential, unless the first is the type code.
    std::vector<std::size_t> offsets = list_type_offsets(login_message);
    while (offsets.size() > 1 && is_text_byte(login_message[offsets.back()])) offsets.pop_back();
    const bool has_magic_text = offsets.size() == 1 && is_text_byte(login_message[offsets[0]]) &&
                                offsets[0] == 0 && is_text_byte(login_message[1]);
    return !offsets.empty() && !has_magic_text && std::ranges::all_of(offsets, [&](auto offset) {
      return offset < message.size() && message[offset] == login_message[offset];
    });
  }
  if (!login_message.starts_with('{')) return true;
  // A JSON object has the same keys, and the same first value unless that is a credential.
  const std::vector<Bytes> words = list_words(message);
  const std::vector<Bytes> login_words = list_words(login_message);
  if (words.size() < 2 || login_words.size() < 2 || words[0] != login_words[0]) return false;
  const auto count_keys = [](ByteView object) {
    std::size_t count = 0;
    for (std::size_t offset = 0; (offset = object.find("\":", offset) + 1) != 0;) ++count;
    return count;
  };
  return count_keys(message) == count_keys(login_message) &&
         (words[1] == login_words[1] || (is_credential_label(words[0]) &&
                                         std::ranges::all_of(login_words, [&](const Bytes& word) {
                                           return !is_credential_label(word) ||
                                                  std::ranges::count(words, word) > 0;
                                         })));
}

std::size_t measure_whole_requests(ByteView message, const Session& login) {
  std::size_t length = 0;
  while (const std::size_t size = classify_first_request(message.substr(length), login).size)
    length += size;
  return length;
}

std::vector<ByteView> split_login_requests(ByteView message, const Session& login) {
  std::vector<ByteView> parts;
  std::size_t part_begin = 0;
  for (std::size_t begin = 0, size = 0; parts.size() < kMaxPartCount && begin < message.size();
       begin += size) {
    const ByteView rest = message.substr(begin);
    const FirstRequest request = classify_first_request(rest, login);
    size = request.size;
    if (size == 0) break;
    if (!request.is_login) continue;
    if (part_begin < begin) parts.push_back(message.substr(part_begin, begin - part_begin));
    parts.push_back(rest.substr(0, size));
    part_begin = begin + size;
  }
  if (part_begin < message.size() || parts.empty()) parts.push_back(message.substr(part_begin));
  return parts;
}

}  // namespace tocsin::binding
