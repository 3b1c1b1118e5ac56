#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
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

// Commands of one word that stand for a redirection, and for a comment after one, which can hide
// the service's own. Every offset is that of the operator.
inline constexpr std::string_view kRedirectionMarker = "<>";
inline constexpr std::string_view kCommentMarker = "<#>";

[[nodiscard]] inline bool is_shell_marker(const SourceText& word) {
  return (word.text == kRedirectionMarker || word.text == kCommentMarker) &&
         word.offsets.front() == word.offsets.back();
}

// Returns the simple commands of a shell script, including those inside substitutions.
// Parameters are not expanded. Accepts any bytes, in time linear in their number.
[[nodiscard]] std::vector<ShellCommand> split_shell_commands(const SourceText& script,
                                                             ShellDialect dialect,
                                                             bool adds_markers = false);

}  // namespace tocsin
