#pragma once

#include "execution_filter/linux/runtime/interface.h"

// What the runtime's source files share.
namespace tocsin::runtime {

extern "C" [[gnu::visibility("hidden")]] State runtime_state;

inline constexpr std::uint64_t kNoLimit = UINT64_MAX;

// A fault makes the tracer abandon the check.
template <typename Value = std::uint64_t>
volatile Value& access_memory(std::uint64_t address) {
  // NOLINTNEXTLINE(clang-analyzer-core.uninitialized.UndefReturn)
  return *reinterpret_cast<volatile Value*>(address);
}

inline std::uint64_t evaluate_operand(const Context& context, const Operand& operand) {
  const std::uint64_t address = context.registers[operand.base] +
                                context.registers[operand.index] * operand.scale +
                                operand.displacement;
  return operand.is_indirect ? access_memory(address) + 0 : address;
}

inline void watch_range(std::uint64_t begin, std::uint64_t end) {
  for (std::uint64_t line = (begin >> kLineShift) - 1; line <= end >> kLineShift; ++line) {
    bool& is_watched = runtime_state.watched_lines[static_cast<std::uint16_t>(line)];
    if (!is_watched) is_watched = true;
  }
}

// Returns true if the instruction must be skipped.
inline bool call_tracer(Request request, const Hook& hook, std::uint64_t value) {
  if (__atomic_load_n(&runtime_state.is_disabled, __ATOMIC_RELAXED)) return false;
  std::uint64_t result = 0;
  asm volatile("int3"
               : "+a"(result)
               : "D"(std::uint64_t{static_cast<std::uint8_t>(request)}),
                 "S"(std::uint64_t{hook.function_id}), "d"(hook.offset), "c"(value)
               : "memory");
  return result != 0;
}

template <typename Value, std::size_t SetCount>
Value* find_value(Table<Value, SetCount>& table, std::uint64_t key) {
  const std::size_t first_index = table.get_first_index(key);
  for (std::size_t index = first_index; key != 0 && index < first_index + table.kWayCount;
       ++index) {
    if (__atomic_load_n(&table.keys[index], __ATOMIC_RELAXED) == key) return &table.values[index];
  }
  return nullptr;
}

// Returns null if the key's set is full. A new entry has the value that its predecessor left.
template <typename Value, std::size_t SetCount>
Value* find_or_add_value(Table<Value, SetCount>& table, std::uint64_t key) {
  if (Value* const value = find_value(table, key)) return value;
  const std::size_t first_index = table.get_first_index(key);
  for (std::size_t index = first_index; key != 0 && index < first_index + table.kWayCount;
       ++index) {
    if (table.keys[index] == 0 && __sync_bool_compare_and_swap(&table.keys[index], 0, key)) {
      return &table.values[index];
    }
  }
  return nullptr;
}

template <typename Value, std::size_t SetCount>
void remove_value(Table<Value, SetCount>& table, const Value& value) {
  __atomic_store_n(&table.keys[&value - table.values.data()], 0, __ATOMIC_RELEASE);
}

// frames.cpp
ActiveFrame locate_frame(const Context& context, const Hook& hook);
void record_frame(const Context& context, const Hook& hook);
void verify_frame(const Context& context, const Hook& hook, ThreadRecord& thread);
void release_frame(const Context& context, ThreadRecord& thread);
void save_stack(const Context& context, const Hook& hook);
void restore_stack(Context& context, const Hook& hook);
// Both return the end of the object that contains `begin`, or kNoLimit if it is not before `end`.
std::uint64_t find_frame_limit(const ActiveFrame& frame, std::uint64_t begin, std::uint64_t end);
// heap.cpp
std::uint64_t find_allocation_limit(const Hook& hook, ThreadRecord& thread, std::uint64_t begin,
                                    std::uint64_t end);
void record_base(const Context& context, const Hook& hook, ThreadRecord& thread);
// Whether `pointer` starts an allocation, and `address` is not inside it.
bool leaves_allocation(const Hook& hook, std::uint64_t pointer, std::uint64_t address);
// Returns the mapping or heap that contains `address`, or zeros.
Region get_region(const Hook& hook, std::uint64_t address);

// writes.cpp and targets.cpp. They return true if the instruction must be skipped.
bool check_write(Context& context, const Hook& hook, ThreadRecord& thread);
void verify_input(Context& context, ThreadRecord& thread);
bool mark_bytes(const Hook& hook, std::uint64_t begin, std::uint64_t end);
void report_edge(const Context& context, const Hook& hook);
bool check_target(const Context& context, const Hook& hook);

}  // namespace tocsin::runtime
