#pragma once

#include "guard/inspection/session_inspector.h"
#include "guard/kernel/linux/port_table.h"
#include "network_hooks/linux/service_memory.h"

namespace tocsin {

// Makes the kernel decide as the context's gate and filters do. The kernel reads `policy`
// meanwhile, so restrictions are written before the deadlines that open the gate.
void write_service_policy(const InspectionContext& context, const PortTable& ports,
                          ServicePolicy& policy);

// Whether the service has stopped listening, and its processes still run the reported build.
[[nodiscard]] inline bool is_service_draining(const InspectionContext& context) {
  return !context.backend && context.gate.build_flag && context.gate.build_flag->is_set();
}

}  // namespace tocsin
