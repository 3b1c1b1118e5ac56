// Unpredictable 64-bit handles. The latest HANDLE_COUNT are valid. Thread-safe.
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>

enum { HANDLE_COUNT = 1 << 18 };

// A handle is stored at the index handle % HANDLE_COUNT.
static uint64_t handle_table[HANDLE_COUNT];

// The result has at most bit_count (19..64) significant bits and is never 0.
static inline uint64_t issue_handle(unsigned bit_count) {
  static unsigned issued_count;
  const unsigned index = __atomic_fetch_add(&issued_count, 1, __ATOMIC_RELAXED) % HANDLE_COUNT;
  uint64_t handle = 0;
  arc4random_buf(&handle, sizeof handle);
  handle = ((handle >> (64 - bit_count)) / HANDLE_COUNT | 1) * HANDLE_COUNT + index;
  __atomic_store_n(&handle_table[index], handle, __ATOMIC_RELEASE);
  return handle;
}

static inline bool is_valid_handle(uint64_t handle) {
  return handle != 0 &&
         __atomic_load_n(&handle_table[handle % HANDLE_COUNT], __ATOMIC_ACQUIRE) == handle;
}
