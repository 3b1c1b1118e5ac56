#pragma once

#include <span>
#include <vector>

#include "common/violation.h"
#include "execution_filter/linux/code/module_image.h"
#include "execution_filter/program_origin.h"

namespace tocsin {

// Returns the text that the functions of these return addresses, and their direct callees, refer
// to: strings, cut at printf conversions, and the immediate operands into which compilers turn
// short ones. It decodes a bounded amount of code, innermost function first.
[[nodiscard]] std::vector<FunctionLiterals> list_string_literals(
    BuildImages& images, std::span<const CodeAddress> callers);

}  // namespace tocsin
