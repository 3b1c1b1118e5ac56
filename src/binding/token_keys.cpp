#include "binding/token_keys.h"

#include <algorithm>

#include "binding/escaped_text.h"
#include "binding/login_requests.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

constexpr std::size_t kMaxKeyCount = 128;
constexpr std::size_t kMinWordBytes = 5;
constexpr std::size_t kWordKeyBytes = 8;
constexpr std::size_t kMinBase64Bytes = 12;
constexpr std::size_t kBinaryKeyBytes = 4;
constexpr std::size_t kMaxBinaryReplyBytes = 48;
constexpr std::size_t kMaxBinaryRequestBytes = 96;

// Returns the text without escapes, followed by its Basic credentials.
Bytes decode_text(ByteView text) {
  Bytes decoded = may_have_escapes(text) ? unescape_text(text).text : Bytes(text);
  for (const ByteRange& range : find_basic_credentials(text))
    decoded += ' ' + transform_value(range.slice(text), ValueTransform::DecodeBase64).value_or("");
  return decoded;
}

// A service may repeat a command in upper case. A word with digits is an ID instead.
bool is_echo(ByteView bytes, ByteView input) {
  return input.find(bytes) != ByteView::npos ||
         (!input.empty() && std::ranges::any_of(bytes, is_upper_case) &&
          std::ranges::none_of(bytes, is_digit) &&
          input.find(to_lower_case(bytes)) != ByteView::npos);
}

std::vector<std::uint64_t> list_keys(ByteView message, std::size_t max_binary_bytes,
                                     ByteView excluded_text) {
  std::vector<std::uint64_t> keys;
  const auto add_key = [&](ByteView bytes) {
    if (keys.size() < kMaxKeyCount && !is_echo(bytes, excluded_text)) {
      keys.push_back(std::hash<ByteView>()(bytes));
    }
  };
  const Bytes text = decode_text(message.substr(0, kMaxKeyedBytes));
  for (const ByteRange& range : split_fields(text)) {
    const ByteView field = range.slice(text);
    if (field.size() < kMinWordBytes || !resembles_token(field)) continue;
    for (std::size_t offset = 0; offset < field.size(); ++offset) {
      const ByteView word = widen_range(field, {offset, offset}, is_word_byte).slice(field);
      offset += word.size();
      if (word.size() >= kMinWordBytes &&
          (field.size() >= kMinBase64Bytes || resembles_token(word))) {
        add_key(word.substr(word.size() - std::min(word.size(), kWordKeyBytes)));
      }
    }
  }
  if (!has_binary_header(message)) return keys;
  for (std::size_t end = kBinaryKeyBytes; end <= std::min(message.size(), max_binary_bytes);
       ++end) {
    const ByteView window = message.substr(end - kBinaryKeyBytes, kBinaryKeyBytes);
    if (std::ranges::count(window, '\0') <= 1) add_key(window);
  }
  return keys;
}

}  // namespace

std::vector<std::uint64_t> list_issued_keys(ByteView reply, ByteView earlier_input) {
  earlier_input.remove_prefix(earlier_input.size() -
                              std::min(earlier_input.size(), 2 * kMaxKeyedBytes));
  return list_keys(reply, kMaxBinaryReplyBytes, earlier_input);
}

std::vector<std::uint64_t> list_repeated_keys(ByteView request, bool includes_binary_keys) {
  return list_keys(request, includes_binary_keys ? kMaxBinaryRequestBytes : 0, {});
}

bool may_repeat_value(ByteView request, ByteView reply) {
  if (reply.empty()) return false;
  request = request.substr(0, kMaxSearchedReplyBytes);
  return has_binary_header(request) || has_binary_header(reply) ||
         std::ranges::any_of(split_fields(reply, kMaxKeyCount), [&](const ByteRange& range) {
           const ByteView field = range.slice(reply);
           return resembles_token(field) &&
                  (field.size() >= kMinBase64Bytes || field.ends_with('.') ||
                   request.find(field) != ByteView::npos);
         });
}

}  // namespace tocsin::binding
