#pragma once

#include <cstdint>
#include <optional>

#include "sandbox/linux/binary/module_map.h"
#include "sandbox/slot_watch.h"

// Finds overflows of glibc's heap. The word after the usable size of an allocation is the size
// field of the next chunk, so the allocator has a red zone of its own, and the service runs
// unmodified. Allocations that glibc maps separately (128 KiB or more) are not covered. For other
// allocators, see boundary_search.h.
namespace tocsin {

// Follows the chunks of each arena of a process whose tasks are all stopped or blocked. Returns the
// size fields around the first break in a chain.
// It examines the first max_chunk_count chunks of each region.
[[nodiscard]] std::optional<SlotWatch> find_heap_damage(int task_id, const ModuleMap& modules,
                                                        std::size_t max_chunk_count = SIZE_MAX);

// The same for any known allocator. `input` is that of the replay.
[[nodiscard]] std::vector<SlotWatch> list_heap_damage(int task_id, ByteView input,
                                                      std::size_t max_chunk_count = SIZE_MAX);

[[nodiscard]] bool can_be_size_field(std::uint64_t word);

// Returns the allocation whose usable size ends at size_field_address, if there is one.
[[nodiscard]] std::optional<std::uint64_t> find_allocation_before(int task_id,
                                                                  const ModuleMap& modules,
                                                                  std::uint64_t size_field_address);

}  // namespace tocsin
