// The part of runtime::Hook that the kernel checks implement. Both C and C++.
#pragma once

#include <linux/types.h>

enum { kMaxUprobeCount = 16 };

// Registers are given as offsets into pt_regs.
struct UprobeHook {
  __u8 records_frame, verifies_frame, limits_copy;
  __u8 frame_register, destination_register, count_register;
  __s32 frame_displacement, first_saved_offset;
};
