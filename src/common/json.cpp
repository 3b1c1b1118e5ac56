#include "common/json.h"

#include "common/bytes.h"

namespace tocsin {
namespace {

// The library's parser callback could check this, but takes quadratic time on arrays of objects.
Result<> check_size(std::string_view text) {
  std::ptrdiff_t depth = 0;
  std::size_t value_count = 0;
  bool is_in_string = false;
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      offset += character == '\\' ? 1 : 0;
    } else if (character == ']' || character == '}') {
      if (--depth == 0) break;  // The parser accepts nothing after the outermost value.
    } else if ((character == ',' || character == '[' || character == '{') &&
               ++value_count > kMaxJsonValueCount) {
      return make_error("JSON at offset={} exceeds max_value_count={}", offset, kMaxJsonValueCount);
    } else if ((character == '[' || character == '{') && ++depth > kMaxJsonDepth) {
      return make_error("JSON at offset={} exceeds max_depth={}", offset, kMaxJsonDepth);
    }
  }
  return {};
}

}  // namespace

Result<nlohmann::json> parse_json(std::string_view text) {
  TOCSIN_RETURN_IF_ERROR(check_size(text));
  try {
    return nlohmann::json::parse(text);
  } catch (const nlohmann::json::exception& error) {
    return make_error("{}", escape_bytes(error.what()));
  }
}

}  // namespace tocsin
