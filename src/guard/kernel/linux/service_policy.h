#pragma once

#include "guard/inspection/session_inspector.h"
#include "guard/kernel/linux/port_table.h"
#include "network_hooks/linux/service_memory.h"

namespace tocsin {

// Makes the kernel decide as the context's gate and filters do. The kernel reads `policy`
// meanwhile, so restrictions are written before the deadlines that open the gate.
void write_service_policy(const InspectionContext& context, const PortTable& ports,
                          ServicePolicy& policy);

}  // namespace tocsin
