#include "execution_filter/linux/patching/runtime_state.h"

#include <algorithm>
#include <map>
#include <set>

#include "execution_filter/linux/code/instruction.h"
#include "platform/linux/process/ptrace_step.h"
#include "sandbox/linux/binary/allocator_discovery.h"
#include "sandbox/linux/binary/heap_regions.h"
#include "sandbox/pages.h"

namespace tocsin {
namespace {

using runtime::State;

constexpr std::size_t kMaxFollowedInstructionCount = 4096;

template <typename Value>
void write_value(int task_id, std::uint64_t address, Value value) {
  const TaskMemoryRange range{address, {reinterpret_cast<std::uint8_t*>(&value), sizeof(value)}};
  std::ignore = write_task_ranges(task_id, {&range, 1});
}

runtime::Region describe_region(int task_id, const ModuleMap& modules, std::uint64_t address) {
  const MemoryMapping* const mapping = modules.find_mapping(address);
  if (mapping == nullptr) return {};
  runtime::Region region{mapping->start, mapping->end, 0};
  for (const HeapRegion& heap : list_heap_regions(task_id, modules)) {
    if (heap.end <= address) {
      region.begin = std::max(region.begin, heap.end);
    } else if (address < heap.first_chunk) {
      region.end = std::min(region.end, heap.first_chunk);
    } else {
      return {heap.first_chunk, heap.end, heap.first_chunk + sizeof(std::uint64_t)};
    }
  }
  return mapping->is_writable ? region : runtime::Region{};
}

}  // namespace

template <typename Table>
std::optional<std::uint64_t> RuntimeState::find_value(std::size_t table_offset,
                                                      std::uint64_t key) const {
  const std::size_t first_index = Table::get_first_index(key);
  for (std::size_t index = first_index; index < first_index + Table::kWayCount; ++index) {
    if (read_task_word(task_id_, address_ + table_offset + index * sizeof(key)) == key) {
      return address_ + table_offset + offsetof(Table, values) + index * sizeof(Table::values[0]);
    }
  }
  return std::nullopt;
}

void RuntimeState::end_skipped_writes() const {
  const std::uint64_t address = address_ + offsetof(State, skip_generation);
  if (const auto generation = read_task_word(task_id_, address))
    write_value(task_id_, address, *generation + 1);
}

void RuntimeState::add_region(std::uint64_t address) const {
  const ModuleMap modules(task_id_);
  const std::uint64_t allocator_address = address_ + offsetof(State, allocator);
  if (read_task_word(task_id_, allocator_address) == 0) {
    // Other threads read the layout once its kind is set.
    const AllocatorLayout allocator = discover_allocator(task_id_, modules);
    write_value(task_id_, allocator_address, AllocatorLayout{allocator.root, allocator.size_table});
    write_value(task_id_, allocator_address + offsetof(AllocatorLayout, kind), allocator.kind);
  }
  const runtime::Region region = describe_region(task_id_, modules, address);
  const std::uint64_t table_address = address_ + offsetof(State, regions);
  const auto regions = read_task_value<decltype(State::regions)>(task_id_, table_address);
  if (!regions || region.end == 0) return;
  // The region replaces an earlier description of its memory, or else a free or an arbitrary entry.
  std::size_t index = std::ranges::find_if(*regions,
                                           [&](const runtime::Region& entry) {
                                             return entry.end == 0 || (entry.begin < region.end &&
                                                                       region.begin < entry.end);
                                           }) -
                      regions->begin();
  if (index == regions->size()) index = address / kPageSize % regions->size();
  write_value(task_id_, table_address + index * sizeof(region), region);
  if (regions->at(index).end == 0) {
    write_value(task_id_, address_ + offsetof(State, region_count), index + 1);
  }
}

bool RuntimeState::verify_generated_code(std::uint64_t entry) const {
  std::map<std::uint64_t, std::pair<std::uint64_t, PageBytes>> marks_by_page;
  const auto get_mark = [&](std::uint64_t address) -> std::uint8_t& {
    const auto [page, is_new] = marks_by_page.try_emplace(address & -kPageSize);
    auto& [marks_address, marks] = page->second;
    if (is_new) {
      marks_address =
          find_value<decltype(State::marked_pages)>(offsetof(State, marked_pages), page->first)
              .value_or(0);
      marks = read_task_value<PageBytes>(task_id_, marks_address).value_or(PageBytes{});
    }
    return marks.at(address % kPageSize);
  };
  std::set<std::uint64_t> visited_addresses;
  for (std::vector<std::uint64_t> pending = {entry};
       !pending.empty() && visited_addresses.size() < kMaxFollowedInstructionCount;) {
    const std::uint64_t address = pending.back();
    pending.pop_back();
    if (!visited_addresses.insert(address).second) continue;
    if ((get_mark(address) & runtime::kData) != 0) return false;
    const Bytes code = read_task_memory(task_id_, address, kMaxInstructionBytes);
    const std::optional<Instruction> instruction = decode_instruction(code, address);
    if (!instruction) continue;
    for (std::uint64_t byte = address; byte < instruction->get_end(); ++byte) {
      if (get_mark(byte) != runtime::kData) get_mark(byte) |= runtime::kExecuted;
    }
    const bool is_call = instruction->flow == ControlFlow::Call;
    if (is_call || instruction->falls_through()) pending.push_back(instruction->get_end());
    if (!is_call && instruction->direct_target) pending.push_back(*instruction->direct_target);
  }
  for (const auto& [page, marks] : marks_by_page) write_value(task_id_, marks.first, marks.second);
  return true;
}

bool RuntimeState::is_return_address_changed(std::uint32_t function_id,
                                             std::uint64_t return_slot) const {
  // A realigned frame stores the address of its slot, so an overflow can replace that too.
  if (return_slot != 0 && !read_task_word(task_id_, return_slot)) return true;
  const auto record = read_task_value<runtime::FrameRecord>(
      task_id_,
      find_value<decltype(State::frames)>(offsetof(State, frames), return_slot).value_or(0));
  return record && record->function_id == function_id &&
         record->return_address != read_task_word(task_id_, return_slot);
}

}  // namespace tocsin
