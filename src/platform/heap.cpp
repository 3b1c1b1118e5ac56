#include "platform/heap.h"

#include <malloc.h>

#include <cstring>
#include <memory>

namespace tocsin {

void retain_free_heap(std::size_t byte_count, std::size_t max_free_bytes) {
  const int threshold = static_cast<int>(max_free_bytes);
  mallopt(M_MMAP_THRESHOLD, threshold);
  mallopt(M_TRIM_THRESHOLD, threshold);
  const auto block = std::make_unique_for_overwrite<char[]>(byte_count);
  explicit_bzero(block.get(), byte_count);
}

void release_free_heap() { malloc_trim(0); }

}  // namespace tocsin
