#pragma once

#include "common/bytes.h"
#include "trace/translation/block.h"

namespace tocsin {

// Compiles the instructions at the start of `code`, through the first branch or system call. It
// stops before an instruction that is incomplete or not modelled. Accepts any bytes, up to
// kMaxBlockBytes.
[[nodiscard]] Block compile_block(ByteView code);

}  // namespace tocsin
