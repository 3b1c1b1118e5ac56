// The system calls that the effect monitor and the live checks watch, and the monitor's rate
// limits. The kernel programs, the seccomp filters and the call traps share them. Both C and C++.
#pragma once

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)
// A call that creates or changes a file. The indices are those of its arguments, or -1.
struct WriteCall {
  int number;
  int directory_index;
  int path_index;
  int flags_index;  // Then it is watched only with one of kWriteFlags.
};

enum { kWriteCallCount = 16, kWriteFlags = 01103 };  // O_WRONLY, O_RDWR, O_CREAT and O_TRUNC
static const struct WriteCall kWriteCalls[kWriteCallCount] = {
    {257, 0, 1, 2},    // openat
    {2, -1, 0, 1},     // open
    {85, -1, 0, -1},   // creat
    {437, 0, 1, -1},   // openat2, whose flags are in memory
    {76, -1, 0, -1},   // truncate
    {82, -1, 1, -1},   // rename
    {264, 2, 3, -1},   // renameat
    {316, 2, 3, -1},   // renameat2
    {86, -1, 1, -1},   // link
    {265, 2, 3, -1},   // linkat
    {88, -1, 1, -1},   // symlink
    {266, 1, 2, -1},   // symlinkat
    {83, -1, 0, -1},   // mkdir
    {258, 0, 1, -1},   // mkdirat
    {133, -1, 0, -1},  // mknod
    {259, 0, 1, -1},   // mknodat
};

// An effect is reported only within all three limits. A directory in which a service writes all the
// time so costs one event in 5 s, and does not hide a write elsewhere.
enum EffectScope { kSubjectScope, kDirectoryScope, kServiceScope };
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)

// A token bucket, whose state is the time at which it is full.
static inline int take_effect_token(__u64* full_time_ns, __u64 time_ns, enum EffectScope scope) {
  const __u64 interval_ms = scope == kSubjectScope ? 10000 : scope == kDirectoryScope ? 5000 : 20;
  const __u64 capacity = scope == kSubjectScope ? 1 : scope == kDirectoryScope ? 16 : 128;
  const __u64 next_time_ns =
      (*full_time_ns > time_ns ? *full_time_ns : time_ns) + interval_ms * 1000000;
  if (next_time_ns > time_ns + capacity * interval_ms * 1000000) return 0;
  *full_time_ns = next_time_ns;
  return 1;
}
