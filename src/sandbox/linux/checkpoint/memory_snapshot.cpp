#include "sandbox/linux/checkpoint/memory_snapshot.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

#include "platform/linux/process/ptrace_step.h"
#include "sandbox/pages.h"

namespace tocsin {
namespace {

// Zeroing a page costs about a tenth of discarding it and faulting it in again.
constexpr std::size_t kMaxZeroPageCount = 256;

bool is_zero_filled(const MemoryMapping& mapping) {
  return mapping.inode == 0 && !mapping.is_shared;
}

std::vector<AddressRange> list_populated_anonymous_ranges(int process_id,
                                                          const ModuleMap& modules) {
  // One scan covers the stacks of a thread pool with their guard pages.
  constexpr std::uint64_t kMaxGapBytes = 64 << 10;
  const auto is_included = [](const MemoryMapping& mapping) {
    return mapping.is_writable && is_zero_filled(mapping);
  };
  std::vector<AddressRange> spans;
  for (const MemoryMapping& mapping : modules.get_mappings()) {
    if (!is_included(mapping)) continue;
    if (spans.empty() || mapping.start - spans.back().end > kMaxGapBytes)
      spans.push_back({mapping.start});
    spans.back().end = mapping.end;
  }
  std::vector<AddressRange> ranges;
  for (const auto [start, end] : list_populated_ranges(process_id, spans)) {
    for (auto mapping =
             std::ranges::upper_bound(modules.get_mappings(), start, {}, &MemoryMapping::end);
         mapping != modules.get_mappings().end() && mapping->start < end; ++mapping) {
      if (is_included(*mapping))
        ranges.push_back({std::max(start, mapping->start), std::min(end, mapping->end)});
    }
  }
  return ranges;
}

}  // namespace

std::optional<MemorySnapshot> MemorySnapshot::create(int process_id, std::uint64_t max_bytes) {
  MemorySnapshot snapshot(process_id);
  std::vector<AddressRange> ranges = list_populated_anonymous_ranges(process_id, snapshot.modules_);
  for (const MemoryMapping& mapping : snapshot.modules_.get_mappings()) {
    if (mapping.is_writable && !is_zero_filled(mapping))
      ranges.push_back({mapping.start, mapping.end});
  }
  for (const auto [start, end] : ranges) snapshot.size_bytes_ += end - start;
  if (ranges.empty() || snapshot.size_bytes_ > max_bytes) return std::nullopt;
  for (const auto [start, end] : ranges) {
    const Bytes& content = snapshot.ranges_by_address_[start] =
        read_task_memory(process_id, start, end - start);
    if (content.size() != end - start) return std::nullopt;
  }
  snapshot.fault_count_ = read_page_fault_count(process_id);
  return snapshot;
}

bool MemorySnapshot::overlaps_mapping(std::uint64_t address, std::uint64_t size) const {
  const auto mapping =
      std::ranges::upper_bound(modules_.get_mappings(), address, {}, &MemoryMapping::end);
  return mapping != modules_.get_mappings().end() &&
         (mapping->start <= address || mapping->start - address < size);
}

bool MemorySnapshot::is_saved(std::uint64_t address) const {
  auto range = ranges_by_address_.upper_bound(address);
  if (range == ranges_by_address_.begin()) return false;
  --range;
  return address - range->first < range->second.size();
}

bool MemorySnapshot::take_new_faults() {
  const std::uint64_t fault_count = read_page_fault_count(process_id_);
  return std::exchange(fault_count_, fault_count) != fault_count;
}

std::vector<SystemCall> MemorySnapshot::plan_removals() {
  std::vector<SystemCall> calls;
  plan_unmapping(calls);
  plan_zeroing(calls);
  return calls;
}

// One call clears each gap between the initial mappings that is no longer empty.
void MemorySnapshot::plan_unmapping(std::vector<SystemCall>& calls) const {
  const MemorySnapshot current(process_id_);
  std::uint64_t gap_start = 0;
  for (const MemoryMapping& mapping : modules_.get_mappings()) {
    if (mapping.start >= kMappableEnd) break;
    if (gap_start < mapping.start &&
        current.overlaps_mapping(gap_start, mapping.start - gap_start)) {
      calls.push_back({SYS_munmap, {gap_start, mapping.start - gap_start}});
    }
    gap_start = mapping.end;
  }
  if (gap_start < kMappableEnd && current.overlaps_mapping(gap_start, kMappableEnd - gap_start)) {
    calls.push_back({SYS_munmap, {gap_start, kMappableEnd - gap_start}});
  }
}

void MemorySnapshot::plan_zeroing(std::vector<SystemCall>& calls) {
  zero_pages_.clear();
  for (const auto [start, end] : list_populated_anonymous_ranges(process_id_, modules_)) {
    for (std::uint64_t page = start; page < end; page += kPageSize) {
      if (!is_saved(page)) zero_pages_.push_back(page);
    }
  }
  if (zero_pages_.size() <= kMaxZeroPageCount) return;
  for (const std::uint64_t page : std::exchange(zero_pages_, {})) {
    if (calls.empty() || calls.back().number != SYS_madvise ||
        calls.back().arguments[0] + calls.back().arguments[1] != page) {
      calls.push_back({SYS_madvise, {page, 0, MADV_DONTNEED}});
    }
    calls.back().arguments[1] += kPageSize;
  }
}

bool MemorySnapshot::restore_pages() {
  PageBytes zeros{};
  std::vector<TaskMemoryRange> ranges;
  ranges.reserve(ranges_by_address_.size() + zero_pages_.size());
  for (auto& [address, content] : ranges_by_address_) {
    ranges.push_back({address, {reinterpret_cast<std::uint8_t*>(content.data()), content.size()}});
  }
  for (const std::uint64_t page : zero_pages_) ranges.push_back({page, zeros});
  return write_task_ranges(process_id_, ranges);
}

}  // namespace tocsin
