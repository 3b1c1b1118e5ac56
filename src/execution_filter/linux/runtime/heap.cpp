// Finds the end of the allocation that contains an address. allocator_layout.h does that for
// allocators with slots, and this file for glibc's. There each chunk starts
// with a size word at an address of 8 modulo 16, and its usable bytes end at the next size word.
// Other threads change the heap meanwhile, and clients control much of its content, so an overflow
// is reported only if two walks from the heap's first chunk agree on it.
#include "execution_filter/linux/runtime/support.h"

namespace tocsin::runtime {
namespace {

constexpr std::uint64_t kWordBytes = 8;
constexpr std::uint64_t kChunkAlignment = 16;
constexpr std::uint64_t kMaxUnclassifiedBytes = 64;
// A walk takes time in proportion to the heap. Past this distance it starts from an anchor.
constexpr std::uint64_t kMaxExactWalkBytes = 1 << 20;
constexpr std::uint64_t kAnchorSpacing = 1 << 16;

std::uint64_t read_chunk_size(std::uint64_t size_word) { return access_memory(size_word) & ~7ULL; }

// The size word after an allocation has PREV_INUSE, and not IS_MMAPPED. So a range without such a
// value lies inside one allocation, which decides most writes without a walk.
bool may_contain_size_word(std::uint64_t begin, std::uint64_t end) {
  constexpr std::uint64_t kFixedBits = 0xffff'ff00'0000'000b;
  for (std::uint64_t word = (begin & -kChunkAlignment) + kWordBytes; word < end;
       word += kChunkAlignment) {
    const std::uint64_t value = access_memory(word);
    if ((value & kFixedBits) == 1 && value > kChunkAlignment) return true;
  }
  return false;
}

Region find_region(std::uint64_t address) {
  for (std::size_t index = 0; index < runtime_state.region_count; ++index) {
    const Region region = runtime_state.regions[index];
    if (region.begin <= address && address < region.end) return region;
  }
  return {};
}

Region load_region(const Hook& hook, std::uint64_t address) {
  call_tracer(Request::DescribeRegion, hook, address);
  return find_region(address);
}

// Returns the size word of the chunk that contains `address`, or 0 if the walk fails.
std::uint64_t walk_chunks(const Region& heap, std::uint64_t size_word, std::uint64_t address) {
  while (size_word != 0 && size_word <= address) {
    const std::uint64_t size = read_chunk_size(size_word);
    if (size == 0 || size % kChunkAlignment != 0 || size > heap.end + kWordBytes - size_word) break;
    if (address - size_word < size) return size_word;
    size_word += size;
  }
  return 0;
}

std::uint64_t walk_from_anchor(const Region& heap, std::uint64_t address) {
  if (address - heap.begin <= kMaxExactWalkBytes) {
    return walk_chunks(heap, heap.first_size_word, address);
  }
  auto& anchors = runtime_state.heap_anchors;
  HeapAnchor& shared_anchor = anchors[address / kAnchorSpacing % anchors.size()];
  HeapAnchor anchor = shared_anchor;
  if (heap.begin <= anchor.size_word && anchor.size_word <= address &&
      read_chunk_size(anchor.size_word) == anchor.size) {
    if (const std::uint64_t chunk = walk_chunks(heap, anchor.size_word, address)) return chunk;
  }
  anchor.size_word = walk_chunks(heap, heap.first_size_word, address & -kAnchorSpacing);
  if (anchor.size_word != 0) shared_anchor = {anchor.size_word, read_chunk_size(anchor.size_word)};
  return walk_chunks(heap, anchor.size_word, address);
}

// An overflow that has reached a size word belongs to the allocation before it.
std::uint64_t get_limit(std::uint64_t size_word, std::uint64_t address) {
  if (size_word == 0) return 0;
  return address < size_word + kWordBytes ? size_word : size_word + read_chunk_size(size_word);
}

bool has_slot_allocator(const Hook& hook, std::uint64_t address) {
  if (runtime_state.region_count == 0) load_region(hook, address);
  return runtime_state.allocator.kind != AllocatorKind::Other;
}

Allocation find_slot(const Hook& hook, std::uint64_t address) {
  const AllocatorLayout& allocator = runtime_state.allocator;
  Region mapping{};
  if (allocator.kind == AllocatorKind::Musl && (mapping = get_region(hook, address)).end == 0)
    return {};
  return find_allocation(allocator, address, mapping.begin,
                         [](std::uint64_t word) -> std::uint64_t { return access_memory(word); });
}

}  // namespace

Region get_region(const Hook& hook, std::uint64_t address) {
  const Region region = find_region(address);
  return region.end != 0 ? region : load_region(hook, address);
}

void record_base(const Context& context, const Hook& hook, ThreadRecord& thread) {
  const auto first = static_cast<std::int64_t>(context.registers[hook.addend]);
  const auto second = static_cast<std::int64_t>(evaluate_operand(context, hook.target));
  const bool is_unbiased = first > second ? hook.is_addend_unbiased : hook.is_target_unbiased;
  thread.base_pointer = !is_unbiased ? 0 : first > second ? first : second;
}

// Only what malloc has returned counts: a compiler may bias any other pointer out of its object.
bool leaves_allocation(const Hook& hook, std::uint64_t pointer, std::uint64_t address) {
  if (pointer == 0 || pointer % kChunkAlignment != 0) return false;
  if (has_slot_allocator(hook, pointer)) {
    const Allocation slot = find_slot(hook, pointer);
    return slot.begin == pointer && (address < pointer || address > slot.end);
  }
  const Region heap = get_region(hook, pointer);
  const std::uint64_t size_word = pointer - kWordBytes;
  if (heap.first_size_word == 0 || size_word < heap.first_size_word) return false;
  const std::uint64_t size = read_chunk_size(size_word);
  if (size == 0 || size % kChunkAlignment != 0 || size > heap.end + kWordBytes - size_word ||
      (pointer <= address && address <= size_word + size))
    return false;
  return walk_from_anchor(heap, pointer) == size_word &&
         walk_chunks(heap, heap.first_size_word, pointer) == size_word;
}

std::uint64_t find_allocation_limit(const Hook& hook, ThreadRecord& thread, std::uint64_t begin,
                                    std::uint64_t end) {
  if (has_slot_allocator(hook, begin)) {
    const std::uint64_t limit = find_slot(hook, begin).end;
    return limit != 0 && end > limit ? limit : kNoLimit;
  }
  if (end - begin <= kMaxUnclassifiedBytes && !may_contain_size_word(begin, end)) return kNoLimit;
  if (thread.allocation_begin <= begin && end <= thread.allocation_end &&
      access_memory(thread.allocation_begin - kWordBytes) == thread.allocation_header) {
    return kNoLimit;
  }
  Region heap = get_region(hook, begin);
  if (heap.first_size_word == 0 || (end <= heap.end && !may_contain_size_word(begin, end))) {
    return kNoLimit;
  }
  std::uint64_t size_word = walk_from_anchor(heap, begin);
  std::uint64_t previous_limit = 0;
  for (int walk_count = 0; walk_count < 6; ++walk_count) {
    const std::uint64_t limit = get_limit(size_word, begin);
    if (end <= limit) {
      thread.allocation_begin = size_word + kWordBytes;
      thread.allocation_end = limit;
      thread.allocation_header = access_memory(size_word);
      break;
    }
    if (limit == 0) heap = load_region(hook, begin);  // It may have grown.
    if (limit != 0 && limit == previous_limit) return limit;
    if (walk_count > 0) previous_limit = limit;
    size_word = walk_chunks(heap, heap.first_size_word, begin);
  }
  return kNoLimit;
}

}  // namespace tocsin::runtime
