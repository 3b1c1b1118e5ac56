#pragma once

#include <cstddef>

namespace tocsin {

// Makes at least byte_count bytes of free heap memory resident, and keeps the allocator from
// returning less than max_free_bytes to the kernel, so that later allocations cause no page faults.
void retain_free_heap(std::size_t byte_count, std::size_t max_free_bytes);

// Returns free heap memory to the kernel.
void release_free_heap();

}  // namespace tocsin
