#pragma once

#include <span>
#include <vector>

#include "common/violation.h"
#include "execution_filter/linux/code/module_image.h"
#include "execution_filter/program_origin.h"

namespace tocsin {

// Returns the text that functions refer to: strings, cut at printf conversions, and the immediate
// operands into which compilers turn short ones. The functions are those of the return addresses,
// their direct callees, and any in their modules that supplies the start of `script`. Of the
// constructors of globals, only operators count. It decodes a bounded amount of code.
[[nodiscard]] std::vector<FunctionLiterals> list_string_literals(
    BuildImages& images, std::span<const CodeAddress> callers, std::string_view script);

}  // namespace tocsin
