#pragma once

#include <string>
#include <string_view>

// Host and site names in any script.
namespace tocsin {

// Returns normalisation form C. Invalid UTF-8 is returned unchanged, also by fold_text.
[[nodiscard]] std::string normalise_text(std::string_view text);

// Removes differences of letter case, accents, width and invisible characters.
[[nodiscard]] std::string fold_text(std::string_view text);

// Returns UTF-8 that cannot control a terminal: invalid bytes, and control and format characters,
// become \xNN. Unlike escape_bytes it keeps backslashes, so applying it twice changes nothing.
[[nodiscard]] std::string make_printable(std::string_view text);

// The number of terminal columns that printable text occupies.
[[nodiscard]] std::size_t measure_text_width(std::string_view text);

}  // namespace tocsin
