#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tocsin {

// Returns the non-empty parts of `text` between any of the characters in `separators`.
[[nodiscard]] std::vector<std::string> split_words(std::string_view text,
                                                   std::string_view separators);

}  // namespace tocsin
