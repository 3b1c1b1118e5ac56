#pragma once

#include "effects/script_injection/linux/library/python_purity.h"

namespace tocsin::hooks {

// One call of eval or exec, before its first instruction.
struct PythonEvaluation {
  Object code;
  Object globals;
  Object locals;
  Object caller;  // The frame that makes the call.
};

// Returns the names by which the code reaches ambient authority. A name is no violation if the
// caller has put it into a namespace for this call, if the caller's own literals hold it, or if its
// value is pure. After a violation come the code's last names, of which it may call one.
[[nodiscard]] std::vector<std::string> list_python_violations(const PythonEvaluation& evaluation);

}  // namespace tocsin::hooks
