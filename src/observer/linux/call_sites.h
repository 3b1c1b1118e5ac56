#pragma once

#include <cstdint>
#include <vector>

#include "common/bytes.h"

namespace tocsin {

inline constexpr std::size_t kJumpBytes = 5;

// The instructions just before a `syscall` that may make one of the watched calls. They have room
// for a jump, no branch enters them after the first, and they can run at any address.
struct CallSite {
  std::uint64_t offset = 0;
  Bytes instructions;
};

// Finds them in x86-64 code without symbols or call frame information, which Go programs lack.
[[nodiscard]] std::vector<CallSite> find_call_sites(ByteView code);

}  // namespace tocsin
