#pragma once

#include <vector>

#include "derivation/derivation.h"

namespace tocsin {

// An input-derived byte of an execve, and the values that it may take without changing which
// programs run. The other bytes of the call may vary within their sets at the same time.
struct ExecByte {
  ExpressionId expression{};
  ByteSet values;
};

[[nodiscard]] std::vector<ExecByte> restrict_exec_bytes(const TracedExec& call,
                                                        const ExecSignatureFunction& get_signature);

}  // namespace tocsin
