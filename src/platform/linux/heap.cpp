#include "platform/heap.h"

#include <malloc.h>

namespace tocsin {

void configure_compact_heap() {
  mallopt(M_ARENA_MAX, 1);
  // Setting either threshold stops glibc from raising both after a large block is freed.
  mallopt(M_MMAP_THRESHOLD, 512 << 10);
  mallopt(M_TRIM_THRESHOLD, 2 << 20);
}

void release_free_heap() { malloc_trim(0); }

}  // namespace tocsin
