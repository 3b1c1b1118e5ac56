#pragma once

#include <array>
#include <cstdint>

// Finds the allocation that contains an address, from the allocator's own metadata. These
// allocators divide pages into slots of one size, and unlike glibc's keep their metadata where an
// overflow does not reach it. The code is freestanding: a tracer runs it on a stopped task, and an
// execution filter inside the service. `read_word` returns the aligned word at an address.
namespace tocsin {

enum class AllocatorKind : std::uint8_t {
  Other,
  Jemalloc,  // Version 5, with 4 KiB pages.
  Tcmalloc,  // That of gperftools 2, with 8 KiB pages.
  Musl,      // Version 1.2.1 or later.
};

struct AllocatorLayout {
  // The root of the radix tree from pages to their descriptors. For musl, the program break's
  // start.
  std::uint64_t root = 0;
  std::uint64_t size_table = 0;  // The slot size of each class.
  AllocatorKind kind = AllocatorKind::Other;
};

// All zero for an address outside the heap. A free slot counts like an allocation.
struct Allocation {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;       // Of the usable size.
  std::uint64_t slot_end = 0;  // Only musl has bytes between the two ends.
};

// Both trees have two levels.
inline constexpr unsigned kRadixLeafBits = 18;
inline constexpr unsigned kRadixAddressBits = 47;

[[nodiscard]] constexpr unsigned get_page_shift(AllocatorKind kind) {
  return kind == AllocatorKind::Tcmalloc ? 13 : 12;
}

// An entry of jemalloc's tree has the class in its top 16 bits, and flags in its low bits.
[[nodiscard]] constexpr std::uint64_t get_descriptor_address(std::uint64_t entry) {
  return entry & 0xffff'ffff'ffc0;
}

// Returns the address of the pages that an entry of the tree describes.
template <typename Reader>
[[nodiscard]] std::uint64_t read_pages_address(AllocatorKind kind, std::uint64_t entry,
                                               const Reader& read_word) {
  return kind == AllocatorKind::Tcmalloc ? read_word(entry) << get_page_shift(kind)
                                         : read_word(get_descriptor_address(entry) + 8);
}

[[nodiscard]] constexpr Allocation locate_slot(std::uint64_t begin, std::uint64_t end,
                                               std::uint64_t slot_bytes, std::uint64_t address) {
  if (slot_bytes == 0 || address < begin || address >= end) return {};
  const std::uint64_t slot = address - (address - begin) % slot_bytes;
  return {slot, slot + slot_bytes, slot + slot_bytes};
}

template <typename Reader>
[[nodiscard]] Allocation find_jemalloc_slot(const AllocatorLayout& layout, std::uint64_t entry,
                                            std::uint64_t address, const Reader& read_word) {
  constexpr std::uint64_t kMaxClassIndex = 160;  // Free pages have one beyond the last.
  constexpr std::uint64_t kPageBytes = 4096;
  const std::uint64_t class_index = entry >> 48;
  if (class_index > kMaxClassIndex || get_descriptor_address(entry) == 0) return {};
  const std::uint64_t size = read_word(layout.size_table + 8 * class_index);
  const std::uint64_t begin = read_pages_address(layout.kind, entry, read_word);
  const bool is_slab = (entry & 1) != 0;
  const std::uint64_t slab_bytes = read_word(get_descriptor_address(entry) + 16) & -kPageBytes;
  return locate_slot(begin, begin + (is_slab ? slab_bytes : size), size, address);
}

template <typename Reader>
[[nodiscard]] Allocation find_tcmalloc_slot(const AllocatorLayout& layout, std::uint64_t span,
                                            std::uint64_t address, const Reader& read_word) {
  // A reference count of 16 bits, the class in 8, and 2 bits that are zero while the span is in
  // use.
  const std::uint64_t state = read_word(span + 40);
  if ((state >> 24 & 3) != 0) return {};
  const std::uint64_t begin = read_pages_address(layout.kind, span, read_word);
  const std::uint64_t span_bytes = read_word(span + 8) << get_page_shift(layout.kind);
  const std::uint64_t class_index = state >> 16 & 0xff;
  const std::uint64_t field = layout.size_table + 4 * class_index;
  const auto size = static_cast<std::uint32_t>(read_word(field & ~7ULL) >> 8 * (field % 8));
  return locate_slot(begin, begin + span_bytes, class_index == 0 ? span_bytes : size, address);
}

// Only the first and the last page of a large allocation have a valid entry.
template <typename Reader>
[[nodiscard]] Allocation find_radix_slot(const AllocatorLayout& layout, std::uint64_t address,
                                         const Reader& read_word) {
  constexpr std::uint64_t kMaxPageDistance = 256;
  if (address >> kRadixAddressBits != 0) return {};
  const std::uint64_t last_page = address >> get_page_shift(layout.kind);
  for (std::uint64_t page = last_page; page > 0 && last_page - page < kMaxPageDistance; --page) {
    const std::uint64_t leaf = read_word(layout.root + 8 * (page >> kRadixLeafBits));
    if (leaf == 0) break;
    const std::uint64_t entry = read_word(leaf + 8 * (page % (1U << kRadixLeafBits)));
    if (entry == 0) continue;
    const Allocation allocation = layout.kind == AllocatorKind::Jemalloc
                                      ? find_jemalloc_slot(layout, entry, address, read_word)
                                      : find_tcmalloc_slot(layout, entry, address, read_word);
    if (allocation.end != 0) return allocation;
  }
  return {};
}

// The last four bytes before a slot, or before an allocation further inside it, are a header: a
// zero, five bits of index and three of unused bytes, and an offset in 16 bits.
template <typename Reader>
[[nodiscard]] Allocation narrow_musl_slot(Allocation slot, const Reader& read_word) {
  constexpr std::uint64_t kMinStoredCount = 5;  // From here on, the slot's end holds the count.
  constexpr std::uint64_t kOffsetMark = 7;
  slot.end -= 4;
  std::uint64_t header = read_word(slot.begin - 8);
  if ((header >> 45 & 7) == kOffsetMark && 16 * (header >> 48) < slot.end - slot.begin) {
    slot.begin += 16 * (header >> 48);
    header = read_word(slot.begin - 8);
  }
  std::uint64_t unused_bytes = header >> 45 & 7;
  if (unused_bytes > kMinStoredCount) return slot;
  if (unused_bytes == kMinStoredCount) unused_bytes = read_word(slot.slot_end - 8) & UINT32_MAX;
  if (unused_bytes <= slot.end - slot.begin) slot.end -= unused_bytes;
  return slot;
}

// A group of slots starts with a pointer to its descriptor, which points back. It lies in a slot
// smaller than a page, or starts a page.
template <typename Reader>
[[nodiscard]] Allocation find_musl_slot(const AllocatorLayout& layout, std::uint64_t address,
                                        std::uint64_t mapping_begin, const Reader& read_word) {
  constexpr std::uint64_t kUnitBytes = 16;
  constexpr std::uint64_t kPageBytes = 4096;
  constexpr std::uint64_t kMaxDescriptorBytes = std::uint64_t{256} << 20;
  constexpr std::uint64_t kMaxGroupBytes = std::uint64_t{1} << 20;
  constexpr std::array<std::uint16_t, 48> kUnitCounts = {
      1,   2,   3,   4,    5,    6,    7,    8,    9,    10,   12,   15,   18,   20,   25,   31,
      36,  42,  50,  63,   72,   84,   102,  127,  146,  170,  204,  255,  292,  340,  409,  511,
      584, 682, 818, 1023, 1169, 1364, 1637, 2047, 2340, 2730, 3276, 4095, 4680, 5460, 6552, 8191};
  for (std::uint64_t group = address & -kUnitBytes;
       group >= mapping_begin && address - group < kMaxGroupBytes;
       group = address - group < kPageBytes ? group - kUnitBytes : (group - 1) & -kPageBytes) {
    const std::uint64_t descriptor = read_word(group);
    if (descriptor - layout.root >= kMaxDescriptorBytes || descriptor % 8 != 0 ||
        read_word(descriptor + 16) != group)
      continue;
    // The last slot's index in 5 bits, a flag, the class in 6 bits, and the pages of its own
    // mapping.
    const std::uint64_t state = read_word(descriptor + 32);
    const std::uint64_t slot_count = (state & 31) + 1;
    const std::uint64_t class_index = state >> 6 & 63;
    std::uint64_t size =
        class_index < kUnitCounts.size() ? kUnitBytes * kUnitCounts[class_index] : 0;
    if (slot_count == 1 && state >> 12 != 0) size = (state >> 12) * kPageBytes - kUnitBytes;
    const std::uint64_t begin = group + kUnitBytes;
    const Allocation slot = locate_slot(begin, begin + slot_count * size, size, address);
    if (slot.end != 0) return narrow_musl_slot(slot, read_word);
  }
  return {};
}

// mapping_begin is the start of the mapping that holds `address`. Only musl needs it.
template <typename Reader>
[[nodiscard]] Allocation find_allocation(const AllocatorLayout& layout, std::uint64_t address,
                                         std::uint64_t mapping_begin, const Reader& read_word) {
  if (layout.kind == AllocatorKind::Other) return {};
  return layout.kind == AllocatorKind::Musl
             ? find_musl_slot(layout, address, mapping_begin, read_word)
             : find_radix_slot(layout, address, read_word);
}

}  // namespace tocsin
