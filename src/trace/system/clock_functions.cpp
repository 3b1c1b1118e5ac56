#include "trace/system/clock_functions.h"

namespace tocsin {
namespace {

Value make_nondeterministic(std::int64_t word) {
  return {static_cast<std::uint64_t>(word), kNondeterministicSymbol, 64};
}

bool store_words(AddressSpace& memory, std::uint64_t address, std::initializer_list<Value> words) {
  ShadowedBuffer<16> buffer;
  std::size_t size = 0;
  for (const Value word : words)
    ValueBuilder::store(buffer.at(std::exchange(size, size + 8)), word);
  return memory.store(address, buffer.at(0), size);
}

}  // namespace

bool emulate_clock_function(TraceState& state, AddressSpace& memory, ShadowedPointer registers,
                            VdsoFunction function) {
  const auto get_argument = [&](std::size_t index) {
    return state.pin_call_argument(registers, index);
  };
  const auto store_optional = [&](std::size_t argument_index, std::initializer_list<Value> words) {
    const std::uint64_t address = get_argument(argument_index);
    return address == 0 || store_words(memory, address, words);
  };
  const auto time = read_clock(
      function == VdsoFunction::ClockGetTime ? static_cast<int>(get_argument(0)) : CLOCK_REALTIME);
  if (!time) return false;
  const Value seconds = make_nondeterministic(time->tv_sec);
  const Value zero = make_concrete(0, 64);
  bool is_stored = false;
  switch (function) {
    case VdsoFunction::ClockGetTime:
      is_stored =
          store_words(memory, get_argument(1), {seconds, make_nondeterministic(time->tv_nsec)});
      break;
    case VdsoFunction::GetTimeOfDay:  // The obsolete time zone is UTC.
      is_stored = store_optional(0, {seconds, make_nondeterministic(time->tv_nsec / 1000)}) &&
                  store_optional(1, {zero});
      break;
    case VdsoFunction::Time:
      is_stored = store_optional(0, {seconds});
      break;
  }
  if (!is_stored) return false;
  ValueBuilder::store(registers + kRaxOffset, function == VdsoFunction::Time ? seconds : zero);
  return true;
}

}  // namespace tocsin
