#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace tocsin {

// Text in which each character keeps its offset in the original source.
struct SourceText {
  std::string text;
  std::vector<std::size_t> offsets;  // Same size as text.

  void append(char character, std::size_t offset) {
    text.push_back(character);
    offsets.push_back(offset);
  }
};

// The words of one simple command after quote removal, without reserved words, leading
// assignments and redirections. Never empty.
using ShellCommand = std::vector<SourceText>;

// Deeper substitutions are read as if they were at this depth.
inline constexpr std::size_t kMaxShellNestingDepth = 32;

enum class ShellDialect : std::uint8_t { Posix, Bash };

// Returns the simple commands of a shell script, including those inside substitutions.
// Parameters are not expanded. Accepts any bytes, in time linear in their number.
[[nodiscard]] std::vector<ShellCommand> split_shell_commands(const SourceText& script,
                                                             ShellDialect dialect);

}  // namespace tocsin
