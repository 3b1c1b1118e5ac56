#pragma once

#include "common/result.h"

namespace tocsin {

// On Linux, limits this process to IP and sock_diag sockets, memory and the descriptors that it
// already has. Opening a file or a Unix socket, running a program and signalling another process
// fail with EPERM. On Windows the process loses its privileges, cannot create another, and runs at
// low integrity.
[[nodiscard]] Result<> confine_proxy_process();

}  // namespace tocsin
