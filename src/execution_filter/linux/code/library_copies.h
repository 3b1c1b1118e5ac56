#pragma once

#include <optional>
#include <string_view>

#include "execution_filter/linux/runtime/interface.h"

namespace tocsin {

// Returns what a call of the library function writes, in terms of its argument registers.
[[nodiscard]] std::optional<runtime::WriteRule> find_library_copy(std::string_view function_name);

}  // namespace tocsin
