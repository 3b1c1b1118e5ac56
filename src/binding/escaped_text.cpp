#include "binding/escaped_text.h"

#include <algorithm>
#include <charconv>

namespace tocsin::binding {
namespace {

constexpr std::size_t kMaxCredentialCount = 16;

// Returns the byte and the length of the escape that starts `text`, or else its first byte and 1.
std::pair<char, std::size_t> decode_first_byte(ByteView text) {
  if (text.starts_with("\\/")) return {'/', 2};
  const std::size_t begin = text.front() == '%' ? 1 : text.starts_with("\\u00") ? 4 : 0;
  if (begin != 0 && begin + 2 <= text.size()) {
    const char* const end = text.data() + begin + 2;
    std::uint8_t byte = 0;
    if (std::from_chars(end - 2, end, byte, 16).ptr == end)
      return {static_cast<char>(byte), begin + 2};
  }
  return {text.front(), 1};
}

}  // namespace

bool may_have_escapes(ByteView text) {
  return text.find('%') != ByteView::npos || text.find('\\') != ByteView::npos;
}

UnescapedText unescape_text(ByteView text) {
  UnescapedText result;
  result.offsets.reserve(text.size() + 1);
  for (std::size_t offset = 0; offset < text.size();) {
    const auto [byte, length] = decode_first_byte(text.substr(offset));
    result.text += byte;
    result.offsets.push_back(static_cast<std::uint32_t>(offset));
    offset += length;
  }
  result.offsets.push_back(static_cast<std::uint32_t>(text.size()));
  return result;
}

std::vector<ByteRange> find_basic_credentials(ByteView request) {
  constexpr ByteView kScheme = "basic";
  const auto is_same_letter = [](char byte, char letter) { return (byte | 0x20) == letter; };
  const auto is_base64 = [](char byte) { return byte == '=' || is_field_byte(byte); };
  std::vector<ByteRange> ranges;
  for (std::size_t space = request.find(' ', kScheme.size());
       space != ByteView::npos && ranges.size() < kMaxCredentialCount;
       space = request.find(' ', space + 1)) {
    if (!std::ranges::equal(request.substr(space - kScheme.size(), kScheme.size()), kScheme,
                            is_same_letter))
      continue;
    const std::size_t begin = std::min(request.find_first_not_of(' ', space), request.size());
    const ByteRange range = widen_range(request, {begin, begin}, is_base64);
    if (range.size() > 0 && range.size() <= kMaxBoundValueBytes) ranges.push_back(range);
  }
  return ranges;
}

}  // namespace tocsin::binding
