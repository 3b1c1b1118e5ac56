#include "execution_filter/constant_search.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <filesystem>

namespace tocsin {
namespace {

using std::string_view;

// Any program can put files into these directories or below them.
constexpr std::array<string_view, 8> kSessionVariables = {
    "HOME", "OLDPWD", "PWD", "TEMP", "TMP", "TMPDIR", "USERPROFILE", "XDG_RUNTIME_DIR"};

bool is_name_character(char character) {
  return is_alphanumeric(character) || string_view("_-.+").find(character) != string_view::npos;
}

// Other bytes next to a match show that it is binary data.
bool is_delimiter(char character) {
  return character == '\0' || character == '\n' || character == '\t' || character == '\r' ||
         (character >= ' ' && character <= '~' && !is_name_character(character));
}

bool is_path_delimiter(char character) {
  return is_delimiter(character) && !is_path_separator(character);
}

// The linker stores a string as the tail of a longer one if it can.
bool is_merged_tail(const ConstantSection& section, std::size_t index, string_view word) {
  return section.is_referenced && word.size() > 1 && section.is_referenced(index);
}

// Whether accepts_match(index, following_text) holds for an occurrence of `word`.
template <typename Predicate>
bool has_match(string_view text, string_view word, Predicate accepts_match) {
  for (std::size_t index = text.find(word); index != string_view::npos && !word.empty();
       index = text.find(word, index + 1)) {
    if (accepts_match(index, text.substr(index + word.size()))) return true;
  }
  return false;
}

// Returns NAME for the text NAME=VALUE, or an empty string.
string_view get_variable_name(string_view text) {
  const string_view name =
      text.substr(0, text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_"));
  const bool is_variable =
      text.substr(name.size()).starts_with('=') && text.find('\n') == string_view::npos;
  return is_variable ? name : string_view();
}

bool can_configure_directory(ConstantSections sections, const ConstantSection& section) {
  const string_view name = get_variable_name(section.text);
  if (name.empty()) return true;
  if (std::ranges::count(kSessionVariables, name) != 0) return false;
  // Some programs compose the names of their variables, as from "APP_" and a key.
  const string_view family = name.substr(0, name.find('_') + 1);
  return std::ranges::any_of(sections, [&](const ConstantSection& other) {
    return &other != &section &&
           (contains_word({&other, 1}, name) || contains_word({&other, 1}, family));
  });
}

// Whether a path or name starts with `start`, and accepts_rest holds for the text that follows.
template <typename Predicate>
bool contains_path_start(ConstantSections sections, string_view start, Predicate accepts_rest) {
  return std::ranges::any_of(sections, [&](const ConstantSection& section) {
    const auto accepts_match = [&](std::size_t index, string_view rest) {
      const string_view preceding = section.text.substr(0, index);
      return accepts_rest(rest) &&
             (index == 0 || is_path_delimiter(preceding.back()) || preceding.ends_with("%s") ||
              is_merged_tail(section, index, start));
    };
    return has_match(section.text, start, accepts_match) &&
           can_configure_directory(sections, section);
  });
}

}  // namespace

bool is_alphanumeric(char character) { return std::isalnum(static_cast<unsigned char>(character)); }

bool is_path_separator(char character) {
  return character == '/' || character == std::filesystem::path::preferred_separator;
}

bool contains_word(ConstantSections sections, string_view word) {
  return std::ranges::any_of(sections, [&](const ConstantSection& section) {
    return has_match(section.text, word, [&](std::size_t index, string_view rest) {
      return (rest.empty() || is_delimiter(rest.front())) &&
             (index == 0 || is_delimiter(section.text[index - 1]) ||
              !is_name_character(word.front()) || is_merged_tail(section, index, word));
    });
  });
}

bool contains_prefix(ConstantSections sections, string_view prefix) {
  if (prefix.size() < 2) return false;
  const auto is_path_end = [](string_view rest) {
    return rest.empty() || is_path_delimiter(rest.front());
  };
  if (is_alphanumeric(prefix.back())) {
    return std::ranges::any_of(prefix, is_path_separator) &&
           contains_path_start(sections, prefix, [](string_view rest) {
             return rest.starts_with('%') || rest.starts_with("XXXXXX");
           });
  }
  const string_view directory = prefix.substr(0, prefix.size() - 1);
  return contains_path_start(
             sections, prefix,
             [&](string_view rest) { return is_path_end(rest) || rest.starts_with("XXXXXX"); }) ||
         (is_path_separator(prefix.back()) && directory.size() > 1 &&
          std::ranges::any_of(directory, is_alphanumeric) &&
          contains_path_start(sections, directory, is_path_end));
}

std::vector<string_view> list_format_strings(ConstantSections sections) {
  std::vector<string_view> formats;
  for (const ConstantSection& section : sections) {
    string_view text = section.text;
    for (std::size_t index = 0; (index = text.find('%')) != string_view::npos;) {
      const std::size_t begin = text.rfind('\0', index) + 1;
      const std::size_t end = text.find('\0', index);
      if (end == string_view::npos) break;
      formats.push_back(text.substr(begin, end - begin));
      text.remove_prefix(end);
    }
  }
  return formats;
}

}  // namespace tocsin
