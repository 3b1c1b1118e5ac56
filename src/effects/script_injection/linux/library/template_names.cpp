#include "effects/script_injection/linux/library/template_names.h"

#include <algorithm>

namespace tocsin::hooks {
namespace {

constexpr std::size_t kMaxViolationCount = 8;
constexpr std::size_t kMaxSitePartBytes = 120;

}  // namespace

bool is_identifier_byte(char byte) {
  return (byte >= 'a' && byte <= 'z') || (byte >= 'A' && byte <= 'Z') ||
         (byte >= '0' && byte <= '9') || byte == '_' || byte == '$' || (byte & 0x80) != 0;
}

void TemplateNames::add_literal(std::string_view text) {
  bool has_call = false;
  bool is_imported = false;
  for (std::size_t begin = 0, end = 0; begin < text.size(); begin = end + 1) {
    for (end = begin; end < text.size() && (is_identifier_byte(text[end]) || text[end] == '.');)
      ++end;
    const std::string_view name = text.substr(begin, end - begin);
    has_call |= !name.empty() && end < text.size() && (text[end] == '(' || text[end] == '[');
    if (has_call || is_imported || name.find('.') != std::string_view::npos) {
      names_.emplace(name);
      for (std::size_t offset = 0; (offset = name.find("._", offset)) != std::string_view::npos;) {
        ++offset;
        names_.emplace(name.substr(offset, name.find('.', offset) - offset));
      }
    }
    is_imported = name == "import" || (name == "from" && text.find(" import ") != text.npos);
    if (end + 1 < text.size() && text[end] == '\\') ++end;
  }
}

std::string join_chain(const NameChain& chain) {
  std::string text;
  for (const std::string& name : chain) text.append(text.empty() ? "" : ".").append(name);
  return text;
}

void Violations::add_name(const std::string& name) {
  if (names_.size() < kMaxViolationCount && std::ranges::count(names_, name) == 0)
    names_.push_back(name);
}

std::string format_site(std::string_view path, std::string_view detail) {
  std::string site(path.substr(path.rfind('/') + 1, kMaxSitePartBytes));
  site.append(":").append(detail.substr(0, kMaxSitePartBytes));
  std::ranges::replace_if(
      site, [](char byte) { return byte < ' ' || byte > '~' || byte == '\\'; }, '?');
  return site;
}

}  // namespace tocsin::hooks
