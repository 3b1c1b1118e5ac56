#include "sandbox/linux/binary/allocator_discovery.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <span>

#include "sandbox/pages.h"

namespace tocsin {
namespace {

constexpr std::uint64_t kWordBytes = 8;
constexpr std::uint64_t kLeafBytes = kWordBytes << kRadixLeafBits;
constexpr std::uint64_t kMinRootBytes = std::uint64_t{1} << 20;
// These bound the work for a program with a large .bss of its own.
constexpr std::uint64_t kMaxSearchedBytes = std::uint64_t{4} << 20;
constexpr std::size_t kMaxLeafCandidateCount = 64;

struct MemoryPart {
  std::uint64_t address = 0;
  Bytes content;
};

std::vector<MemoryPart> read_populated_parts(int task_id, AddressRange range,
                                             std::uint64_t max_bytes) {
  range = {range.start & -kPageSize, round_up_to_page(range.end)};
  std::vector<MemoryPart> parts;
  for (const auto [start, end] : list_populated_ranges(task_id, {&range, 1})) {
    if (max_bytes == 0) break;
    const std::uint64_t byte_count = std::min(end - start, max_bytes);
    parts.push_back({start, read_task_memory(task_id, start, byte_count)});
    max_bytes -= byte_count;
  }
  return parts;
}

template <typename Integer>
Integer load_value(ByteView content, std::size_t offset) {
  Integer value = 0;
  std::memcpy(&value, content.data() + offset, sizeof(value));
  return value;
}

// Both allocators have the same classes from 64 to 128 bytes. Returns the address of the first
// entry, which is 8 for jemalloc and 0 for tcmalloc.
template <typename Integer>
std::optional<std::uint64_t> find_size_table(std::span<const MemoryPart> parts,
                                             Integer first_size) {
  constexpr std::array<Integer, 5> kSizes = {64, 80, 96, 112, 128};
  const ByteView pattern(reinterpret_cast<const char*>(kSizes.data()), sizeof(kSizes));
  for (const auto& [address, content] : parts) {
    for (std::size_t match = 0; (match = content.find(pattern, match)) != Bytes::npos; ++match) {
      Integer size = kSizes.front();
      for (std::size_t offset = match; offset >= sizeof(Integer);) {
        offset -= sizeof(Integer);
        const auto smaller_size = load_value<Integer>(content, offset);
        if (smaller_size >= std::exchange(size, smaller_size)) break;
        if (size == first_size) return address + offset;
      }
    }
  }
  return std::nullopt;
}

// Returns the address of the pages that one of the leaf's entries describes, if it is a leaf.
std::optional<std::uint64_t> find_described_address(int task_id, AllocatorKind kind,
                                                    std::uint64_t leaf) {
  constexpr std::size_t kMaxEntryCount = 8;
  const CachedMemory read_word(task_id);
  std::size_t entry_count = 0;
  for (const auto& [address, content] :
       read_populated_parts(task_id, {leaf, leaf + kLeafBytes}, kMaxSearchedBytes)) {
    for (std::size_t offset = 0; offset + kWordBytes <= content.size(); offset += kWordBytes) {
      const auto entry = load_value<std::uint64_t>(content, offset);
      if (entry == 0 || address + offset < leaf) continue;
      const std::uint64_t pages = read_pages_address(kind, entry, read_word);
      const std::uint64_t index = (pages >> get_page_shift(kind)) % (1U << kRadixLeafBits);
      if (pages != 0 && leaf + index * kWordBytes == address + offset) return pages;
      if (++entry_count == kMaxEntryCount) return std::nullopt;
    }
  }
  return std::nullopt;
}

// The root is a large, nearly empty array of pointers to leaves.
std::optional<std::uint64_t> find_root(int task_id, const ModuleMap& modules, AllocatorKind kind,
                                       AddressRange data, std::span<const MemoryPart> parts) {
  const Bytes zeros(8 * kWordBytes, '\0');
  std::size_t candidate_count = 0;
  for (const auto& [address, content] : parts) {
    for (std::size_t offset = 0; offset + kWordBytes <= content.size(); offset += kWordBytes) {
      const auto leaf = load_value<std::uint64_t>(content, offset);
      if (leaf == 0 || leaf % kWordBytes != 0 || leaf - data.start < data.end - data.start)
        continue;
      const MemoryMapping* const mapping = modules.find_mapping(leaf);
      if (mapping == nullptr || !mapping->is_writable || mapping->end - leaf < kLeafBytes ||
          !zeros.starts_with(ByteView(content).substr(offset + kWordBytes, zeros.size())))
        continue;
      if (++candidate_count > kMaxLeafCandidateCount) return std::nullopt;
      const auto pages = find_described_address(task_id, kind, leaf);
      if (!pages) continue;
      const std::uint64_t root =
          address + offset - kWordBytes * (*pages >> (get_page_shift(kind) + kRadixLeafBits));
      if (root >= data.start && root < data.end) return root;
    }
  }
  return std::nullopt;
}

// Returns the writable data of the program and of each library that is named after an allocator.
std::vector<AddressRange> list_data_ranges(int task_id, const ModuleMap& modules) {
  const std::vector<MemoryMapping>& mappings = modules.get_mappings();
  std::vector<AddressRange> ranges;
  bool is_program = true;
  for (auto data = mappings.begin(); data != mappings.end() && data + 1 != mappings.end(); ++data) {
    if (!data->is_writable || data->inode == 0) continue;
    const MemoryMapping& zeroed_data = data[1];
    const bool may_be_allocator = std::exchange(is_program, false) ||
                                  data->path.find("jemalloc") != std::string::npos ||
                                  data->path.find("tcmalloc") != std::string::npos;
    if (!may_be_allocator || zeroed_data.inode != 0 || zeroed_data.start != data->end ||
        zeroed_data.end - zeroed_data.start < kMinRootBytes)
      continue;
    // Without address randomisation, the program's data and its heap are one mapping.
    const std::uint64_t end =
        zeroed_data.path == "[heap]" ? read_heap_start(task_id) : zeroed_data.end;
    if (end >= data->end + kMinRootBytes) ranges.push_back({data->start, end});
  }
  return ranges;
}

// musl keeps only descriptors there. Each page starts with a secret, a link and their number.
std::optional<std::uint64_t> find_musl_descriptors(int task_id, const ModuleMap& modules) {
  constexpr std::uint64_t kDescriptorsPerPage = 101;
  for (const MemoryMapping& mapping : modules.get_mappings()) {
    if (mapping.path != "[heap]" || !mapping.is_writable) continue;
    const auto header = read_task_value<std::array<std::uint64_t, 3>>(task_id, mapping.start);
    if (header && (*header)[0] != 0 && (*header)[2] == kDescriptorsPerPage) return mapping.start;
  }
  return std::nullopt;
}

}  // namespace

AllocatorLayout discover_allocator(int task_id, const ModuleMap& modules) {
  for (const AddressRange data : list_data_ranges(task_id, modules)) {
    const std::vector<MemoryPart> parts = read_populated_parts(task_id, data, kMaxSearchedBytes);
    for (const auto& [kind, table] :
         {std::pair(AllocatorKind::Jemalloc, find_size_table<std::uint64_t>(parts, 8)),
          std::pair(AllocatorKind::Tcmalloc, find_size_table<std::uint32_t>(parts, 0))}) {
      if (const auto root = table ? find_root(task_id, modules, kind, data, parts) : std::nullopt)
        return {*root, *table, kind};
    }
  }
  if (const auto descriptors = find_musl_descriptors(task_id, modules))
    return {.root = *descriptors, .kind = AllocatorKind::Musl};
  return {};
}

std::uint64_t CachedMemory::operator()(std::uint64_t address) const {
  const auto [page, is_new] = pages_.try_emplace(address & -kPageSize);
  if (is_new) page->second = read_task_memory(task_id_, page->first, kPageSize);
  const std::size_t offset = address % kPageSize;
  return offset + kWordBytes <= page->second.size()
             ? load_value<std::uint64_t>(page->second, offset)
             : 0;
}

}  // namespace tocsin
