#pragma once

#include "platform/file_descriptor.h"

namespace tocsin {

// Runs the command of the settings that the agent sends on `channel`, and restarts it whenever it
// ends. Returns once the service has stopped, after the channel's end, SIGTERM, SIGINT or SIGQUIT.
void run_supervisor(FileDescriptor channel);

}  // namespace tocsin
