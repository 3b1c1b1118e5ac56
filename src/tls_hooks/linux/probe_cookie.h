// What tls_hooks.bpf.c must know about the probed library. Both C and C++.
#pragma once

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)
enum { kProbeArgumentCount = 4 };

// The attach cookie of a probe.
struct ProbeCookie {
  __u8 register_offsets[kProbeArgumentCount];  // In pt_regs, of each argument at the probe.
  // In the library's structure for a connection.
  __u16 client_random_offset;
  __u16 server_random_offset : 15;
  __u16 is_openssl : 1;
};
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
