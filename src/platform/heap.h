#pragma once

#include <cstddef>

namespace tocsin {

// Makes at least byte_count bytes of free heap memory resident, and keeps the allocator from
// returning that much to the kernel, so that later allocations cause no page faults.
void retain_free_heap(std::size_t byte_count);

// Returns free heap memory to the kernel.
void release_free_heap();

}  // namespace tocsin
