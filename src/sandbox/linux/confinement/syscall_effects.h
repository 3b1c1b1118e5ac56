#pragma once

#include "platform/linux/confinement/seccomp.h"
#include "platform/linux/process/watched_calls.h"

namespace tocsin {

// Stops each of kWriteCalls at the tracer.
inline void trace_write_calls(SeccompPolicy& policy) {
  for (const WriteCall& call : kWriteCalls) {
    if (call.flags_index < 0) policy.add_rule(kTraceSyscall, call.number);
    for (std::uint64_t flag = 1; call.flags_index >= 0 && flag <= kWriteFlags; flag <<= 1) {
      if ((flag & kWriteFlags) == 0) continue;
      policy.add_rule(
          kTraceSyscall, call.number,
          {{static_cast<unsigned>(call.flags_index), ArgumentCondition::Kind::AllBitsSet, flag}});
    }
  }
}

}  // namespace tocsin
