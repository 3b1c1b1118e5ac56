#pragma once

#include <string>
#include <vector>

namespace tocsin {

// The operator's additions to the critical-call policy of one service.
struct CallPolicySettings {
  // Program paths and shell command words that clients may choose by design. Compared exactly.
  std::vector<std::string> allowed_programs;

  bool operator==(const CallPolicySettings&) const = default;
};

}  // namespace tocsin
