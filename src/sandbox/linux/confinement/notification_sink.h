#pragma once

#include <string>
#include <vector>

#include "platform/file_descriptor.h"

// The service manager's end of sd_notify(3) in a sandbox. A service may exit if a send fails.
namespace tocsin {

[[nodiscard]] bool has_notification_variable(const std::vector<std::string>& environment);
// Points NOTIFY_SOCKET, if it is set, to the sink.
void redirect_notifications(std::vector<std::string>& environment);
// Call it for each replica, because the socket's file is in the scratch space. If that lacks
// /dev/shm, the result is invalid, and only a service that checks its sends fails.
[[nodiscard]] FileDescriptor bind_notification_sink();
// Also closes the descriptors in the messages, which ends a BARRIER=1.
void discard_notifications(int sink);
// For the sandbox's owner: true once the sink has received READY=1 from the current replica.
[[nodiscard]] bool has_announced_readiness(int init_process_id);

}  // namespace tocsin
