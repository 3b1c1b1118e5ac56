#include "sandbox/linux/corruption/heap_walk.h"

#include "sandbox/linux/binary/allocator_discovery.h"
#include "sandbox/linux/binary/heap_regions.h"
#include "sandbox/linux/corruption/boundary_search.h"
#include "sandbox/pages.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kMinChunkBytes = 32;
constexpr std::uint64_t kFlagBits = 7;
constexpr std::uint64_t kMappedFlag = 2;
// Two of these end a region that the allocator could not extend.
constexpr std::uint64_t kFencepostBytes = 16;

// Reads words at ascending addresses with few system calls.
class WordReader {
 public:
  explicit WordReader(int task_id) : task_id_(task_id) {}

  std::uint64_t read_word(std::uint64_t address) {
    if (address - window_start_ >= window_.size()) {
      window_start_ = address;
      window_ = read_task_memory(task_id_, address, 4 * kPageSize - address % kPageSize);
    }
    std::uint64_t word = 0;
    window_.copy(reinterpret_cast<char*>(&word), sizeof(word), address - window_start_);
    return word;
  }

 private:
  int task_id_;
  std::uint64_t window_start_ = 0;
  Bytes window_;
};

struct ChainPosition {
  std::uint64_t previous_chunk = 0;  // 0 at the first chunk.
  std::uint64_t chunk = 0;
  bool is_broken = false;
};

// Stops at the last chunk, at an invalid size field, or at the first chunk from stop_address on.
ChainPosition follow_chunks(int task_id, const HeapRegion& region, std::uint64_t stop_address,
                            std::size_t max_chunk_count = SIZE_MAX) {
  WordReader reader(task_id);
  ChainPosition position{.chunk = region.first_chunk};
  for (std::size_t count = 0; count < max_chunk_count && position.chunk < stop_address; ++count) {
    const std::uint64_t field = reader.read_word(position.chunk + kSlotBytes);
    const std::uint64_t size = field & ~kFlagBits;
    if (size == kFencepostBytes) break;
    position.is_broken = size < kMinChunkBytes || size % kChunkAlignment != 0 ||
                         size > region.end - position.chunk ||
                         (field & (kMappedFlag | kThreadArenaFlag) & ~region.arena_flag) != 0;
    if (position.is_broken || position.chunk + size == region.end) break;
    position = {position.chunk, position.chunk + size};
  }
  return position;
}

}  // namespace

bool can_be_size_field(std::uint64_t word) {
  const std::uint64_t size = word & ~kFlagBits;
  return size >= kFencepostBytes && size % kChunkAlignment == 0 && size < kMappableEnd;
}

std::optional<SlotWatch> find_heap_damage(int task_id, const ModuleMap& modules,
                                          std::size_t max_chunk_count) {
  for (const HeapRegion& region : list_heap_regions(task_id, modules)) {
    const auto [previous_chunk, chunk, is_broken] =
        follow_chunks(task_id, region, region.end, max_chunk_count);
    // A region whose first chunk is invalid belongs to another allocator.
    if (!is_broken || previous_chunk == 0) continue;
    // A size that is wrong but plausible breaks the chain one step later.
    return SlotWatch{SlotWatch::Region::Heap,
                     {previous_chunk, previous_chunk + kSlotBytes, chunk, chunk + kSlotBytes}};
  }
  return std::nullopt;
}

std::vector<SlotWatch> list_heap_damage(int task_id, ByteView input, std::size_t max_chunk_count) {
  const ModuleMap modules(task_id);
  if (auto damage = find_heap_damage(task_id, modules, max_chunk_count))
    return {std::move(*damage)};
  const AllocatorLayout allocator = discover_allocator(task_id, modules);
  if (allocator.kind == AllocatorKind::Other) return {};
  return find_crossed_boundaries(task_id, modules, allocator, input);
}

std::optional<std::uint64_t> find_allocation_before(int task_id, const ModuleMap& modules,
                                                    std::uint64_t size_field_address) {
  const std::uint64_t chunk = size_field_address - kSlotBytes;
  for (const HeapRegion& region : list_heap_regions(task_id, modules)) {
    if (chunk <= region.first_chunk || chunk >= region.end) continue;
    const ChainPosition position = follow_chunks(task_id, region, chunk);
    if (position.chunk == chunk) return position.previous_chunk + kChunkAlignment;
  }
  return std::nullopt;
}

}  // namespace tocsin
