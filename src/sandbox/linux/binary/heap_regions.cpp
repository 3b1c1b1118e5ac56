#include "sandbox/linux/binary/heap_regions.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "sandbox/pages.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kThreadHeapAlignment = std::uint64_t{64} << 20;
constexpr std::uint64_t kArenaStateBytes = 0x898;  // struct malloc_state, since glibc 2.27.
constexpr std::uint64_t kHeapHeaderBytes = 0x30;   // struct heap_info, since glibc 2.35.
constexpr std::uint64_t kThreadCacheSizeField = 0x291;

// The word indices of fields in struct malloc_state.
constexpr std::size_t kTopIndex = 0x60 / 8;
constexpr std::size_t kLastBinIndex = 0x850 / 8;
constexpr std::size_t kSystemBytesIndex = 0x888 / 8;
constexpr std::uint64_t kMaxArenaSearchBytes = std::uint64_t{1} << 20;

// The program can move the break too, so only the allocator's state tells which part is its own.
// Returns std::nullopt unless the top chunk is intact.
std::optional<HeapRegion> read_main_arena(int task_id, const MemoryMapping& data,
                                          std::uint64_t heap_start, std::uint64_t heap_end) {
  const Bytes bytes =
      read_task_memory(task_id, data.start, std::min(data.end - data.start, kMaxArenaSearchBytes));
  std::vector<std::uint64_t> words(bytes.size() / 8);
  std::memcpy(words.data(), bytes.data(), words.size() * 8);
  for (std::size_t index = 0; index + kSystemBytesIndex < words.size(); ++index) {
    // The last bin is never used, so its two links point to itself.
    const std::uint64_t last_bin = data.start + (index + kLastBinIndex - 2) * 8;
    const std::uint64_t top = words[index + kTopIndex];
    if (words[index + kLastBinIndex] != last_bin || words[index + kLastBinIndex + 1] != last_bin ||
        top < heap_start || top >= heap_end)
      continue;
    const std::uint64_t top_bytes = read_task_word(task_id, top + 8).value_or(0) & -kChunkAlignment;
    const std::uint64_t end = top + top_bytes;
    const std::uint64_t start = end - words[index + kSystemBytesIndex];
    if (top_bytes == 0 || top_bytes > heap_end - top || end % kPageSize != 0 ||
        start < heap_start || start > top)
      continue;
    return HeapRegion{(start + kChunkAlignment - 1) & -kChunkAlignment, end};
  }
  return std::nullopt;
}

// A static executable keeps its thread-local storage before the first chunk.
HeapRegion locate_main_region(int task_id, const ModuleMap& modules, const MemoryMapping& mapping) {
  const std::uint64_t start = (read_heap_start(task_id) + kChunkAlignment - 1) & -kChunkAlignment;
  const auto& mappings = modules.get_mappings();
  const bool is_static = std::ranges::none_of(
      mappings, [](const auto& entry) { return entry.path.find("/libc.so") != std::string::npos; });
  for (const MemoryMapping& data : mappings) {
    if (!data.is_writable || data.inode == 0 || data.is_shared ||
        (!is_static && !modules.is_runtime_library(data.start)))
      continue;
    if (const auto region = read_main_arena(task_id, data, start - kChunkAlignment, mapping.end))
      return *region;
  }
  for (std::uint64_t chunk = start; chunk < start + 2 * kPageSize; chunk += kChunkAlignment) {
    if (read_task_word(task_id, chunk + sizeof(std::uint64_t)) == kThreadCacheSizeField)
      return {chunk, mapping.end};
  }
  return {start, mapping.end};
}

std::optional<HeapRegion> locate_thread_region(int task_id, std::uint64_t start,
                                               std::uint64_t mapping_end) {
  const auto [arena, previous_heap, used_bytes, accessible_bytes] =
      read_task_value<std::array<std::uint64_t, 4>>(task_id, start)
          .value_or(std::array<std::uint64_t, 4>{});
  if (arena == 0 || arena % kThreadHeapAlignment > kHeapHeaderBytes || used_bytes == 0 ||
      used_bytes > accessible_bytes || accessible_bytes > mapping_end - start) {
    return std::nullopt;
  }
  const std::uint64_t header_end =
      previous_heap == 0 ? arena + kArenaStateBytes : start + arena % kThreadHeapAlignment;
  return HeapRegion{(header_end + kChunkAlignment - 1) & -kChunkAlignment, start + used_bytes,
                    kThreadArenaFlag};
}

}  // namespace

std::vector<HeapRegion> list_heap_regions(int task_id, const ModuleMap& modules) {
  std::vector<HeapRegion> regions;
  for (const MemoryMapping& mapping : modules.get_mappings()) {
    if (mapping.path == "[heap]") {
      // The heap may consist of several mappings.
      std::erase_if(regions, [](const HeapRegion& region) { return region.arena_flag == 0; });
      regions.push_back(locate_main_region(task_id, modules, mapping));
    }
    if (!mapping.path.empty() || !mapping.is_writable) continue;
    // The kernel merges a heap with a writable mapping just below it.
    const std::uint64_t start = (mapping.end - 1) & -kThreadHeapAlignment;
    if (start < mapping.start) continue;
    if (const auto region = locate_thread_region(task_id, start, mapping.end))
      regions.push_back(*region);
  }
  return regions;
}

}  // namespace tocsin
