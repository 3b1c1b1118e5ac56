#include "roster/unicode.h"

#include <utf8proc.h>

#include <cstdlib>
#include <memory>

#include "common/bytes.h"

namespace tocsin {
namespace {

const utf8proc_uint8_t* get_data(std::string_view text) {
  return reinterpret_cast<const utf8proc_uint8_t*>(text.data());
}

std::string map_text(std::string_view text, int options) {
  utf8proc_uint8_t* data = nullptr;
  const auto length =
      utf8proc_map(get_data(text), std::ssize(text), &data,
                   static_cast<utf8proc_option_t>(options | UTF8PROC_COMPOSE | UTF8PROC_STABLE));
  const std::unique_ptr<void, decltype(&std::free)> owner(data, std::free);
  return length < 0 ? std::string(text) : std::string(reinterpret_cast<const char*>(data), length);
}

// An invalid byte is visited as code point 0.
template <typename Visitor>
void visit_code_points(std::string_view text, Visitor visitor) {
  while (!text.empty()) {
    utf8proc_int32_t code_point = 0;
    const auto length = std::max<utf8proc_ssize_t>(
        1, utf8proc_iterate(get_data(text), std::ssize(text), &code_point));
    visitor(std::max(code_point, 0), text.substr(0, length));
    text.remove_prefix(length);
  }
}

}  // namespace

std::string normalise_text(std::string_view text) {
  return is_printable_ascii(text) ? std::string(text) : map_text(text, 0);
}

std::string fold_text(std::string_view text) {
  return map_text(text, UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_STRIPMARK | UTF8PROC_IGNORE |
                            UTF8PROC_LUMP);
}

std::string make_printable(std::string_view text) {
  std::string output;
  visit_code_points(text, [&](utf8proc_int32_t code_point, std::string_view bytes) {
    const utf8proc_category_t category = utf8proc_category(code_point);
    const bool is_control = category >= UTF8PROC_CATEGORY_ZL && category <= UTF8PROC_CATEGORY_CF;
    output += is_control ? escape_bytes(bytes) : std::string(bytes);
  });
  return output;
}

std::size_t measure_text_width(std::string_view text) {
  std::size_t width = 0;
  visit_code_points(text, [&](utf8proc_int32_t code_point, std::string_view /*bytes*/) {
    width += utf8proc_charwidth(code_point);
  });
  return width;
}

}  // namespace tocsin
