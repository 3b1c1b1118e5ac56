#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "common/session.h"
#include "filter/filter.h"
#include "trace/trace.h"

// From the trace of a session to a filter, or to knowledge about safe input. Pure functions.

namespace tocsin {

// `session` is proven to commit the violation (type, site), and `trace` is its trace. Never fails:
// the result is an exact match if the trace does not show the violation, and only screens if the
// path depends on time, randomness or the end of the input.
[[nodiscard]] Filter derive_filter(const Trace& trace, const Session& session, ViolationType type,
                                   std::string_view site);

// Returns equal values for two execve calls (path, arguments) that run the same programs.
using ExecSignatureFunction =
    std::function<Bytes(const std::string&, const std::vector<std::string>&)>;

// Returns the argument of FilterSet::add_safe_path, or std::nullopt if the trace shows nothing
// safe. Any trace may be passed, also one that ended at a limit: only requests that the service
// completed are used. The result does not depend on which bugs are known. Without
// get_exec_signature, input bytes that reach an execve must keep their values.
[[nodiscard]] std::optional<Bytes> derive_safe_path(
    const Trace& trace, const Session& session,
    const ExecSignatureFunction& get_exec_signature = {});

}  // namespace tocsin
