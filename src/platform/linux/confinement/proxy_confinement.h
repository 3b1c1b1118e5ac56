#pragma once

#include "common/result.h"

namespace tocsin {

// Limits this process to IP and sock_diag sockets, memory and the descriptors that it already has.
// Opening a file or a Unix socket, running a program and signalling another process fail with
// EPERM.
[[nodiscard]] Result<> confine_proxy_process();

}  // namespace tocsin
