#include "execution_filter/constant_search.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <filesystem>

namespace tocsin {
namespace {

using std::string_view;

// Every process has these. Any program can put files into the first kind, or below the second.
constexpr std::array<string_view, 4> kTemporaryVariables = {"TEMP", "TMP", "TMPDIR",
                                                            "XDG_RUNTIME_DIR"};
constexpr std::array<string_view, 4> kUserVariables = {"HOME", "OLDPWD", "PWD", "USERPROFILE"};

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

bool is_session_variable(string_view name) {
  return std::ranges::count(kTemporaryVariables, name) != 0 ||
         std::ranges::count(kUserVariables, name) != 0;
}

bool is_variable_named(ConstantSections sections, string_view variable) {
  const string_view name = get_variable_name(variable);
  // Some programs compose the names of their variables, as from "APP_" and a key.
  const string_view family = name.substr(0, name.find('_') + 1);
  return std::ranges::any_of(sections, [&](const ConstantSection& other) {
    return other.text != variable &&
           (contains_word({&other, 1}, name) || contains_word({&other, 1}, family));
  });
}

bool can_configure_directory(ConstantSections sections, const ConstantSection& section) {
  return !is_session_variable(get_variable_name(section.text)) &&
         !is_unused_variable(sections, section.text);
}

// Returns the variable among `names` whose value is `directory`, or null.
const ConstantSection* find_directory_variable(ConstantSections sections,
                                               std::span<const string_view> names,
                                               string_view directory) {
  const auto trim_separators = [](string_view path) {
    while (!path.empty() && is_path_separator(path.back())) path.remove_suffix(1);
    return path;
  };
  for (const ConstantSection& section : sections) {
    const string_view name = get_variable_name(section.text);
    if (std::ranges::count(names, name) != 0 &&
        trim_separators(section.text.substr(name.size() + 1)) == trim_separators(directory))
      return &section;
  }
  return nullptr;
}

// Whether a path or name starts with `start`, and accepts_rest holds for the text that follows.
template <typename Predicate>
bool has_path_start(ConstantSections sections, const ConstantSection& section, string_view start,
                    Predicate accepts_rest) {
  const auto accepts_match = [&](std::size_t index, string_view rest) {
    const string_view preceding = section.text.substr(0, index);
    return accepts_rest(rest) &&
           (index == 0 || is_path_delimiter(preceding.back()) || preceding.ends_with("%s") ||
            is_merged_tail(section, index, start));
  };
  return has_match(section.text, start, accepts_match) &&
         can_configure_directory(sections, section);
}

template <typename Predicate>
bool contains_path_start(ConstantSections sections, string_view start, Predicate accepts_rest) {
  return std::ranges::any_of(sections, [&](const ConstantSection& section) {
    return has_path_start(sections, section, start, accepts_rest);
  });
}

}  // namespace

bool is_alphanumeric(char character) { return std::isalnum(static_cast<unsigned char>(character)); }

bool is_path_separator(char character) {
  constexpr std::array<char, 2> kSeparators = {'/', std::filesystem::path::preferred_separator};
  return std::ranges::count(kSeparators, character) != 0;
}

bool is_unused_variable(ConstantSections sections, string_view text) {
  const string_view name = get_variable_name(text);
  return !name.empty() && !is_session_variable(name) && !is_variable_named(sections, text);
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

DirectorySource find_directory_source(ConstantSections sections, string_view directory) {
  DirectorySource source = DirectorySource::None;
  if (find_directory_variable(sections, kTemporaryVariables, directory) != nullptr) return source;
  for (const string_view& name : kUserVariables) {
    const ConstantSection* const variable =
        find_directory_variable(sections, {&name, 1}, directory);
    if (variable != nullptr && is_variable_named(sections, variable->text))
      return DirectorySource::Setting;
  }
  const auto is_file_name = [](string_view rest) {
    const auto end = std::ranges::find_if_not(rest, is_name_character) - rest.begin();
    return end != 0 && (rest.substr(end).empty() || is_path_delimiter(rest[end]));
  };
  for (const ConstantSection& section : sections) {
    if (!has_path_start(sections, section, directory, is_file_name)) continue;
    if (section.text.find_first_of(string_view("\n\0", 2)) == string_view::npos)
      return DirectorySource::Setting;
    source = DirectorySource::Text;
  }
  return source;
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
