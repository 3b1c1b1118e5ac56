#pragma once

#include <cstdint>
#include <vector>

#include "common/violation.h"

// One native run shows which memory is damaged, and a second one, with watchpoints on it, shows the
// write. Replicas of one build have the same layout, so the addresses carry over.
namespace tocsin {

inline constexpr std::uint64_t kSlotBytes = 8;

struct SlotWatch {
  enum class Region : std::uint8_t {
    Stack,   // Return addresses and saved registers.
    Canary,  // The words that may hold a frame's stack protector.
    Heap,
    Code,  // The last write counts, whatever it overwrites.
  };

  Region region = Region::Stack;
  // At most four aligned words, in ascending order. A write counts as contiguous only if the word
  // below its slot is watched too. For the heap, every second one is the size field of a chunk.
  std::vector<std::uint64_t> addresses;
  // Stack: that of the thread that had the addresses. Another thread of a pool may serve the next
  // run, and has the same frames at the same distance from its own thread pointer.
  std::uint64_t thread_pointer = 0;
  // Also observes read() and its relatives, at the cost of two stops for every system call.
  bool includes_system_calls = false;
  bool is_guess = false;           // The run crashed near these words, but shows no damage to them.
  std::uint64_t code_address = 0;  // Code: the first injected byte.
  // Stack and Canary: up to four functions that may own the slot. If there are any, a task's watch
  // starts when it enters one, which skips the stores of a parser or a handshake to the same words.
  std::vector<std::uint64_t> owner_entries;
  // The addresses count from the stack pointer at the owner's entry, because the crash has lost it.
  bool is_relative_to_entry = false;
  // Heap: the addresses are the last word of one slot and the first of the next. See
  // BoundaryWatcher.
  bool is_slot_boundary = false;
};

[[nodiscard]] inline SlotWatch make_return_slot_watch(std::uint64_t slot,
                                                      std::uint64_t thread_pointer) {
  slot -= slot % kSlotBytes;
  return {SlotWatch::Region::Stack, {slot - kSlotBytes, slot}, thread_pointer};
}

// A store over a return address, a saved register or the end of a heap allocation.
struct ObservedWrite {
  SlotWrite write;
  bool is_contiguous = false;              // It continues a store to the word below.
  std::vector<CodeAddress> owner_returns;  // Stack: the `ret` instructions of the slot's function.
};

}  // namespace tocsin
