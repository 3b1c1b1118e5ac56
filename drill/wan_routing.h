#pragma once

#include "drill/plan.h"
#include "platform/file_descriptor.h"

namespace tocsin::drill {

// Routes peer packets between the sites of the drill's private network into a TUN device with an
// MTU of 1,500, and returns its non-blocking descriptor. A packet that is written back reaches its
// destination. Call enter_private_network first.
[[nodiscard]] Result<FileDescriptor> divert_wan_packets(const DrillPlan& plan);

}  // namespace tocsin::drill
