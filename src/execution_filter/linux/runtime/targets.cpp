// Checks indirect calls and jumps. The tracer classifies each new target, and the runtime remembers
// the ones that it has accepted.
#include <algorithm>

#include "execution_filter/linux/runtime/support.h"

namespace tocsin::runtime {
namespace {

constexpr std::uint64_t kPageBytes = sizeof(MarkedPage::marks);
constexpr std::uint64_t kMaxMarkedBytes = 1 << 20;

MarkedPage& get_marked_page(std::uint64_t page_address) {
  auto& table = runtime_state.marked_pages;
  if (MarkedPage* const page = find_or_add_value(table, page_address)) return *page;
  const std::size_t index =
      table.get_first_index(page_address) + ++runtime_state.code_version % table.kWayCount;
  table.keys[index] = page_address;
  for (volatile std::uint8_t& mark : table.values[index].marks) mark = 0;
  return table.values[index];
}

// Code that has never run is unknown, so a write to it cannot be skipped, only undone.
void restore_code(MarkedPage& page, std::uint64_t entry) {
  for (std::size_t index = entry % kPageBytes; index < kPageBytes; ++index, ++entry) {
    if (page.marks[index] != kData) continue;
    access_memory<std::uint8_t>(entry) = page.original_bytes[index];
    page.marks[index] = 0;
  }
}

bool verify_code(const Hook& hook, std::uint64_t entry) {
  MarkedPage* const page = find_value(runtime_state.marked_pages, entry & -kPageBytes);
  const std::uint64_t version = runtime_state.code_version;
  if (page == nullptr || (page->verified_entry == entry && page->verified_version == version)) {
    return false;
  }
  // Another function generated this code, so the marks say nothing about it.
  if (!hook.may_enter_unmarked_code && (page->marks[entry % kPageBytes] & kEmitted) == 0) {
    return false;
  }
  if (call_tracer(Request::VerifyCode, hook, entry)) {
    if (hook.may_enter_unmarked_code) restore_code(*page, entry);
    return true;
  }
  page->verified_entry = entry;
  page->verified_version = version;
  return false;
}

}  // namespace

bool mark_bytes(const Hook& hook, std::uint64_t begin, std::uint64_t end) {
  end = std::min(end, begin + kMaxMarkedBytes);
  MarkedPage* page = nullptr;
  for (std::uint64_t address = begin; address < end; ++address) {
    if (page == nullptr || address % kPageBytes == 0)
      page = &get_marked_page(address & -kPageBytes);
    std::uint8_t& mark = page->marks[address % kPageBytes];
    if ((mark & kExecuted) != 0) {
      if ((hook.steps & kProtectCode) != 0) {
        return call_tracer(Request::ReportHit, hook, kProtectCode);
      }
      __atomic_add_fetch(&runtime_state.code_version, 1, __ATOMIC_RELAXED);
    }
    if (mark != kData && (hook.steps & kProtectCode) != 0) {
      page->original_bytes[address % kPageBytes] = access_memory<std::uint8_t>(address);
    }
    mark = (hook.steps & kMarkData) != 0 ? kData : kEmitted;
  }
  return false;
}

void report_edge(const Context& context, const Hook& hook) {
  const std::uint64_t target = evaluate_operand(context, hook.target);
  // The product spreads the target over all bits, so no other valid address has the same key.
  const std::uint64_t key = (target * 0xbf58476d1ce4e5b9) ^ reinterpret_cast<std::uint64_t>(&hook);
  if (find_value(runtime_state.known_targets, key) != nullptr) return;
  call_tracer(Request::ReportEdge, hook, target);
  find_or_add_value(runtime_state.known_targets, key);
}

bool check_target(const Context& context, const Hook& hook) {
  const std::uint64_t target = evaluate_operand(context, hook.target);
  if ((hook.steps & kVerifyTarget) != 0 &&
      find_value(runtime_state.known_targets, target) == nullptr) {
    if (call_tracer(Request::VerifyTarget, hook, target)) return true;
    find_or_add_value(runtime_state.known_targets, target);
  }
  return (hook.steps & kVerifyCode) != 0 && verify_code(hook, target);
}

}  // namespace tocsin::runtime
