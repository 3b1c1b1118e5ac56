#include "platform/heap.h"

#include <malloc.h>

#include <cstring>
#include <memory>

namespace tocsin {

void retain_free_heap(std::size_t byte_count, std::size_t max_free_bytes) {
  // Freeing the block trims the heap to M_TOP_PAD.
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(2 * byte_count));
  mallopt(M_TOP_PAD, static_cast<int>(byte_count));
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(byte_count));
  explicit_bzero(std::make_unique_for_overwrite<char[]>(byte_count).get(), byte_count);
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(max_free_bytes));
}

void configure_compact_heap() {
  mallopt(M_ARENA_MAX, 1);
  // Setting either threshold stops glibc from raising both after a large block is freed.
  mallopt(M_MMAP_THRESHOLD, 512 << 10);
  mallopt(M_TRIM_THRESHOLD, 2 << 20);
}

void release_free_heap() { malloc_trim(0); }

}  // namespace tocsin
