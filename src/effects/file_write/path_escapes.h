#pragma once

#include <span>

#include "effects/input_text.h"

// Finds the input with which a client leaves a directory: parent references, or an absolute path.
namespace tocsin {

struct PathEscape {
  InputField field;             // The parent references, if any, and the path that follows them.
  std::size_t name_offset = 0;  // The length of those references in the field. 0 if it is absolute.
  std::size_t path_index = 0;   // Of the path that it names.
  std::size_t depth = 0;        // Of the directory to which the references lead.
  bool splits_word = false;     // The path continues the field's last word with more letters.
};

inline constexpr std::size_t kMaxEscapeCount = 8;

// Returns the escapes that name one of the normalised `paths`, or a part of one that a service may
// have completed. They do not overlap, and the longest come first. Input that would take too long
// to compare yields kMaxEscapeCount escapes that may name nothing. `messages` must outlive them.
[[nodiscard]] std::vector<PathEscape> find_path_escapes(std::span<const ByteView> messages,
                                                        std::span<const ByteView> paths);

[[nodiscard]] constexpr bool is_separator(char byte) { return byte == '/' || byte == '\\'; }
// Whether a protocol is unlikely to end a file name at this byte.
[[nodiscard]] bool is_name_byte(char byte);
// Whether the bytes before and at `index` are both letters.
[[nodiscard]] bool is_inside_word(ByteView text, std::size_t index);

}  // namespace tocsin
