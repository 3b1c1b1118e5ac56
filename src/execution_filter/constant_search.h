#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

// Searches a service's constants and configuration for the parts of a command.
namespace tocsin {

struct ConstantSection {
  std::string_view text;
  // Whether code refers to the byte at this index. May be empty.
  std::function<bool(std::size_t index)> is_referenced;
};

using ConstantSections = std::span<const ConstantSection>;

[[nodiscard]] bool is_alphanumeric(char character);
[[nodiscard]] bool is_path_separator(char character);

// Whether a section holds `word`, and not as part of a longer name.
[[nodiscard]] bool contains_word(ConstantSections sections, std::string_view word);

// Whether the service can append a name to `prefix`: it is a whole constant, a whole constant and a
// separator, or the start of a format or of a mkstemp template. A parent directory of a longer path
// is none. An environment variable counts only if the service names it, and if it is not one that
// every process has, such as HOME.
[[nodiscard]] bool contains_prefix(ConstantSections sections, std::string_view prefix);

enum class DirectorySource : std::uint8_t {
  None,     // Also for a directory of temporary files.
  Text,     // It holds a file that a constant or a configuration file names, perhaps one of data.
  Setting,  // It holds the executable, a listed file, or one that an argument or variable names. Or
            // it is the value of a variable such as HOME, which the service names.
};

// Returns how the service can compute `directory`, which ends with a separator.
[[nodiscard]] DirectorySource find_directory_source(ConstantSections sections,
                                                    std::string_view directory);

// Whether `text` is an environment variable that the service does not name, and that not every
// process has.
[[nodiscard]] bool is_unused_variable(ConstantSections sections, std::string_view text);

// Returns the NUL-terminated strings that contain '%'.
[[nodiscard]] std::vector<std::string_view> list_format_strings(ConstantSections sections);

}  // namespace tocsin
