#include "sandbox/linux/corruption/boundary_search.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <unordered_map>

#include "sandbox/linux/binary/allocator_discovery.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxBoundaryCount = 3;
constexpr std::uint64_t kMaxSearchedBytes = std::uint64_t{32} << 20;
constexpr std::uint64_t kWindowBytes = std::uint64_t{256} << 10;
// The program or the allocator may have reused the start of the next slot since.
constexpr std::size_t kComparedWordCount = 4;
// tcmalloc links free slots through their first word, which in a smaller one is also the last.
constexpr std::uint64_t kMinSlotBytes = 16;

// Tells whether two words continue the input, or padding.
class ContinuationTest {
 public:
  explicit ContinuationTest(ByteView input) : input_(input) {
    for (std::size_t offset = 0; offset + kSlotBytes < input.size(); ++offset) {
      const std::uint64_t word = load_word(offset);
      offsets_by_word_.try_emplace(word, offset);
      may_be_input_[hash_word(word)] = true;
    }
  }

  // `words` starts with the last two words of a slot. Returns 0 if no later one continues them, 2
  // if they are input, and otherwise 1.
  [[nodiscard]] int rate_boundary(std::span<const std::uint64_t> words) const {
    const std::uint64_t last = words[1];
    // A pointer or a small number has a zero byte at its top, and so has the end of a string.
    if (last >> 56 == 0 || last == UINT64_MAX) return 0;
    const auto entry =
        may_be_input_[hash_word(last)] ? offsets_by_word_.find(last) : offsets_by_word_.end();
    const bool is_input = entry != offsets_by_word_.end();
    for (std::size_t index = 2; index < words.size(); ++index) {
      // The overflow may end within the first word.
      const std::uint64_t mask = index == 2 ? UINT16_MAX : UINT64_MAX;
      if (is_input &&
          ((load_word(entry->second + (index - 1) * kSlotBytes) ^ words[index]) & mask) == 0 &&
          (words[index] & mask) != 0)
        return 2;
      if (words[0] == last && ((words[index] ^ last) & mask) == 0) return is_input ? 2 : 1;
    }
    return 0;
  }

 private:
  static constexpr int kHashBits = 18;

  static std::size_t hash_word(std::uint64_t word) {
    return word * 0x9e3779b97f4a7c15 >> (64 - kHashBits);
  }

  [[nodiscard]] std::uint64_t load_word(std::size_t offset) const {
    std::uint64_t word = 0;
    if (offset < input_.size()) input_.copy(reinterpret_cast<char*>(&word), sizeof(word), offset);
    return word;
  }

  ByteView input_;
  std::unordered_map<std::uint64_t, std::size_t> offsets_by_word_;
  std::vector<bool> may_be_input_ = std::vector<bool>(std::size_t{1} << kHashBits);
};

std::vector<AddressRange> list_heap_ranges(int task_id, const ModuleMap& modules,
                                           AllocatorKind kind) {
  std::vector<AddressRange> ranges;
  for (const MemoryMapping& mapping : modules.get_mappings()) {
    // musl's loader gives the unused ends of each module's data to the allocator.
    if (mapping.is_writable && !mapping.is_shared && mapping.path != "[stack]" &&
        (mapping.inode == 0 || kind == AllocatorKind::Musl))
      ranges.push_back({mapping.start, mapping.end});
  }
  return list_populated_ranges(task_id, ranges);
}

std::uint64_t get_next_query_address(const Allocation& slot, std::uint64_t address) {
  // Padding outside the heap would otherwise cost a query for each word.
  constexpr std::uint64_t kSkippedBytes = 256;
  return slot.end != 0 ? slot.slot_end : (address & -kSkippedBytes) + kSkippedBytes;
}

}  // namespace

std::vector<SlotWatch> find_crossed_boundaries(int task_id, const ModuleMap& modules,
                                               const AllocatorLayout& allocator, ByteView input) {
  const ContinuationTest test(input);
  const CachedMemory read_word(task_id);
  std::vector<std::pair<int, std::uint64_t>> rated_boundaries;
  std::uint64_t searched_bytes = 0;
  std::uint64_t slot_end = 0;  // No boundary lies between the last query and this address.
  std::uint64_t crossed_boundary = 0;
  std::vector<std::uint64_t> words;
  for (const auto [start, end] : list_heap_ranges(task_id, modules, allocator.kind)) {
    for (std::uint64_t window = start; window < end && searched_bytes < kMaxSearchedBytes;
         window += kWindowBytes) {
      const Bytes content = read_task_memory(
          task_id, window,
          std::min(end - window, kWindowBytes + (kComparedWordCount + 1) * kSlotBytes));
      searched_bytes += content.size();
      words.resize(content.size() / kSlotBytes);
      std::memcpy(words.data(), content.data(), words.size() * kSlotBytes);
      for (std::size_t index = 0; index + 2 < words.size() && index < kWindowBytes / kSlotBytes;
           ++index) {
        const std::uint64_t address = window + (index + 2) * kSlotBytes;
        if (address < slot_end) continue;
        const int rating = test.rate_boundary(std::span(words).subspan(
            index, std::min(words.size() - index, 2 + kComparedWordCount)));
        const MemoryMapping* const mapping =
            rating == 0 ? nullptr : modules.find_mapping(address - 1);
        if (mapping == nullptr) continue;
        const Allocation slot = find_allocation(allocator, address - 1, mapping->start, read_word);
        slot_end = get_next_query_address(slot, address);
        if (slot.slot_end != address || address - slot.begin < kMinSlotBytes) continue;
        // A long overflow also crosses the ends of the following slots.
        if (std::exchange(crossed_boundary, address) != slot.begin)
          rated_boundaries.emplace_back(rating, address);
      }
    }
  }
  std::ranges::stable_sort(rated_boundaries, std::greater(), &std::pair<int, std::uint64_t>::first);
  rated_boundaries.resize(std::min(rated_boundaries.size(), kMaxBoundaryCount));
  std::vector<SlotWatch> watches;
  watches.reserve(rated_boundaries.size());
  for (const auto& [rating, address] : rated_boundaries) {
    watches.push_back({.region = SlotWatch::Region::Heap,
                       .addresses = {address - kSlotBytes, address},
                       .is_slot_boundary = true});
  }
  return watches;
}

}  // namespace tocsin
