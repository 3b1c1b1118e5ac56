#pragma once

#include "supervisor/linux/protocol.h"
#include "supervisor/live_service.h"

namespace tocsin {

// Calls the event's handler, which may destroy the owner of `shared_handlers`.
inline void dispatch_event(const std::shared_ptr<const LiveServiceHandlers>& shared_handlers,
                           const ServiceEvent& event) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization)
  const std::shared_ptr<const LiveServiceHandlers> handlers = shared_handlers;
  const auto call_handler = [](const auto& handler, const auto* argument) {
    if (handler && argument) handler(*argument);
  };
  const auto* stop = std::get_if<ServiceStop>(&event);
  call_handler(handlers->on_ready, std::get_if<RunningService>(&event));
  call_handler(handlers->on_crash, std::get_if<ServiceCrash>(&event));
  call_handler(handlers->on_exec, std::get_if<ServiceExec>(&event));
  call_handler(handlers->on_effect, std::get_if<Effect>(&event));
  if (stop)
    call_handler(stop->is_partial ? handlers->on_partial_stop : handlers->on_stopped,
                 &stop->reason);
  call_handler(handlers->on_filter_hit, std::get_if<ExecutionFilterHit>(&event));
  call_handler(handlers->on_exec_query, std::get_if<ExecQuery>(&event));
  if (handlers->on_filter_report && std::holds_alternative<FilterReport>(event))
    handlers->on_filter_report();
}

}  // namespace tocsin
