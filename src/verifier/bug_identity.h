#pragma once

#include <optional>
#include <set>
#include <vector>

#include "common/digest.h"
#include "sandbox/slot_watch.h"
#include "verifier/verdict.h"

// Names the bug behind a violation, so that its variants share one alert and one filter.
//
// - Overflow of a stack frame: the frame's call that wrote, or its function if it wrote itself.
// - Overflow of a heap allocation: the same, for the innermost frame outside system libraries.
// - Hijacked call, jump or code: the branch.
// - Hardening check: the call.
// - Function argument: the call, and its function's caller unless no other is possible.
//
// Two violations share an identity only if one execution filter covers both. So the return that a
// stack overflow hijacks, the store instruction and the violation's type, which all depend on the
// input's length and content, are left out, and an overflow inside one object is named by its use.
namespace tocsin {

class ReplayBackend;

using KnownBugs = std::set<Bug>;

struct BugIdentity {
  Bug bug;
  std::vector<BugId> alias_ids;  // Those that another host or version may give it.
};

// `use` has the proven type and the instruction that used the input. A violation that a known bug
// covers gets that bug's identity, which version 0.3.0 took from the hijacked return, and
// version 0.4.0 from a critical call alone.
[[nodiscard]] BugIdentity identify_bug(const Bug& use, const Violation& violation,
                                       const std::optional<ObservedWrite>& write,
                                       const KnownBugs& known_bugs, ReplayBackend& backend);

}  // namespace tocsin
