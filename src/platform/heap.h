#pragma once

#include <cstddef>

namespace tocsin {

// Leaves byte_count resident bytes free at the top of the heap. From then on the allocator keeps up
// to max_free_bytes there, so that later allocations cause no page faults.
void retain_free_heap(std::size_t byte_count, std::size_t max_free_bytes);

// Makes all threads share one heap, so that a thread's first allocation maps no new one, and gives
// each large block its own mapping, so that the unused capacity of a vector is not resident.
void configure_compact_heap();

// Returns free heap memory to the kernel.
void release_free_heap();

}  // namespace tocsin
