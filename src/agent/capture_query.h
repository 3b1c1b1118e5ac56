#pragma once

#include "agent/host_context.h"

namespace tocsin {

// GuardClient::get_recent_sessions for an attached service. Its capture outlasts the guard, so the
// query waits for a guard that restarts. The handler does not run once `owner` has expired.
void query_kernel_capture(const HostContext& context, std::string service,
                          std::weak_ptr<void> owner,
                          std::function<void(std::vector<ObservedSession>)> handler);

}  // namespace tocsin
