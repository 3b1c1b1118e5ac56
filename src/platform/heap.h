#pragma once

namespace tocsin {

// Makes all threads share one heap, so that a thread's first allocation maps no new one, and gives
// each large block its own mapping, so that the unused capacity of a vector is not resident.
void configure_compact_heap();

// Returns free heap memory to the kernel.
void release_free_heap();

}  // namespace tocsin
