#pragma once

#include "supervisor/service_monitor.h"

namespace tocsin {

// For settings.windows_service. It follows the service's tocsin-service-host through its restarts,
// and starts an enforced service after a crash. Destruction leaves the service running.
[[nodiscard]] std::unique_ptr<ServiceMonitor> create_hosted_monitor(asio::io_context& io_context,
                                                                    SupervisorSettings settings,
                                                                    LiveServiceHandlers handlers);

template <typename Handler, typename... Arguments>
void call_if_set(const Handler& handler, const Arguments&... arguments) {
  if (handler) handler(arguments...);
}

}  // namespace tocsin
