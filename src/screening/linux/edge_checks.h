#pragma once

#include "sandbox/linux/spec/replica_spec.h"
#include "screening/screener_setup.h"

namespace tocsin {

// No execution filter fits a hijack in code without call frame information. A replica instead
// reports each edge that a return or an indirect branch takes in such code, and only input with a
// new edge needs the verifier. Sets settings.edge_filter, if that shows all its unchecked bugs.
void select_edge_checks(const ReplicaSpec& spec, ScreenerSettings& settings);

}  // namespace tocsin
