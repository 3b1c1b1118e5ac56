// A library that screening replicas preload. glibc does not split a free chunk that is 16 bytes too
// large, so an allocation's usable size depends on the heap's history. Here it is always the
// smallest that glibc could return, so a write that overflows in the live service overflows in the
// replica. The chunks remain glibc's own: free, malloc_usable_size and heap checks work unchanged.
#include <algorithm>
#include <cerrno>
#include <cstddef>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
extern "C" {
void* __libc_malloc(std::size_t size);
void* __libc_calloc(std::size_t count, std::size_t element_size);
void* __libc_realloc(void* allocation, std::size_t size);
void* __libc_memalign(std::size_t alignment, std::size_t size);
void __libc_free(void* allocation);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)

namespace {

constexpr std::size_t kWordBytes = 8;
constexpr std::size_t kChunkAlignment = 16;
// Shrinking by this much always splits a chunk, and never moves it.
constexpr std::size_t kMinChunkBytes = 32;
constexpr std::size_t kMappedFlag = 2;

std::size_t get_min_chunk_bytes(std::size_t size) {
  return std::max(kMinChunkBytes, (size + kWordBytes + kChunkAlignment - 1) & -kChunkAlignment);
}

std::size_t get_splittable_size(std::size_t size) {
  return get_min_chunk_bytes(size) + kMinChunkBytes - kWordBytes;
}

bool has_surplus(const void* allocation, std::size_t size) {
  if (allocation == nullptr) return false;
  const std::size_t size_word = static_cast<const std::size_t*>(allocation)[-1];
  return (size_word & kMappedFlag) == 0 &&
         (size_word & -kChunkAlignment) > get_min_chunk_bytes(size);
}

// realloc would free the allocation for size=0.
void* shrink_allocation(void* allocation, std::size_t size) {
  return __libc_realloc(allocation, std::max<std::size_t>(size, 1));
}

void* remove_surplus(void* allocation, std::size_t size) {
  if (!has_surplus(allocation, size)) return allocation;
  void* const grown = __libc_realloc(allocation, get_splittable_size(size));
  return grown == nullptr ? allocation : shrink_allocation(grown, size);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

void* malloc(std::size_t size) noexcept { return remove_surplus(__libc_malloc(size), size); }

void* calloc(std::size_t count, std::size_t element_size) noexcept {
  return remove_surplus(__libc_calloc(count, element_size), count * element_size);
}

void* realloc(void* allocation, std::size_t size) noexcept {
  return remove_surplus(__libc_realloc(allocation, size), size);
}

void* memalign(std::size_t alignment, std::size_t size) noexcept {
  void* const allocation = __libc_memalign(alignment, size);
  if (!has_surplus(allocation, size)) return allocation;
  void* const larger = __libc_memalign(alignment, get_splittable_size(size));
  if (larger == nullptr) return allocation;
  __libc_free(allocation);
  return shrink_allocation(larger, size);
}

void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  return memalign(alignment, size);
}

int posix_memalign(void** result, std::size_t alignment, std::size_t size) noexcept {
  if (alignment < sizeof(void*) || (alignment & (alignment - 1)) != 0) return EINVAL;
  void* const allocation = memalign(alignment, size);
  if (allocation == nullptr) return ENOMEM;
  *result = allocation;
  return 0;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
