#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/effect.h"
#include "common/session.h"

// What native runs show about a proven violation. Plain data, valid after the replica is gone.
// Code addresses hold for every process of the build. Data addresses are those of one replica, and
// only their differences mean anything elsewhere.
namespace tocsin {

// An instruction, independent of address space layout randomisation.
struct CodeAddress {
  std::string module;        // The file's name. Empty if unknown or outside every file (JIT code).
  std::uint64_t offset = 0;  // From the file's lowest mapping.

  [[nodiscard]] bool is_known() const { return !module.empty(); }
  bool operator==(const CodeAddress&) const = default;
};

struct CallFrame {
  // The current instruction in the innermost frame, and the return address in the others.
  CodeAddress address;
  // The module offsets of the function, from its call frame information. Both 0 if it has none.
  std::uint64_t function_begin = 0;
  std::uint64_t function_end = 0;
  bool is_runtime_library = false;  // libc, libstdc++, libgcc, the loader or the vDSO.

  bool operator==(const CallFrame&) const = default;
};

// Innermost first. It ends at a corrupted frame, and after kMaxCallStackDepth frames.
using CallFrames = std::vector<CallFrame>;
inline constexpr std::size_t kMaxCallStackDepth = 32;

enum class SlotKind : std::uint8_t {
  ReturnAddress,
  SavedRegister,  // Or the stack protector's canary.
  CodePointer,    // The word in which injected code starts.
  HeapBoundary    // The word after the usable size of a heap allocation.
};

// The 8-byte word whose corruption was observed.
struct CorruptedSlot {
  SlotKind kind = SlotKind::ReturnAddress;
  std::uint64_t address = 0;
  // ReturnAddress and SavedRegister: the index in SlotWrite::call_stack of the frame that owns it.
  std::size_t owner_frame_index = 0;
  std::uint64_t allocation_address = 0;  // HeapBoundary: what malloc returned.

  bool operator==(const CorruptedSlot&) const = default;
};

// The store that corrupted a slot.
struct SlotWrite {
  CorruptedSlot slot;
  // A watchpoint reports a store after it has run, so the first frame's address is the instruction
  // that FOLLOWS the store, or the store itself if it has a `rep` prefix and is unfinished.
  CallFrames call_stack;
  bool is_system_call =
      false;  // The kernel stored it, as in read(); the first frame made the call.

  bool operator==(const SlotWrite&) const = default;
};

enum class BranchKind : std::uint8_t { Return, Call, Jump };

struct Violation {
  ViolationType type = ViolationType::ExecutionControl;
  // Execution control and code execution: the hijacked branch, or the one that entered the injected
  // code. A return to a canonical address faults at its target, so `branch` may be unknown; the
  // function is then the owner of write->slot.
  BranchKind branch_kind = BranchKind::Return;
  CodeAddress branch;
  // Function argument: the stack of the execve, or of the parent's vfork (system, posix_spawn).
  // Buffer overflow that the binary's own check reported: the stack of that report.
  // Hijacked call or jump, and code execution: the stack at the branch.
  CallFrames call_stack;
  // Absent for a function argument, for an overflow that the binary's own check reported, and if
  // the target or code was not written over anything that a watchpoint could observe.
  std::optional<SlotWrite> write;
  std::optional<EffectProfile> effect{};  // Set for an effect type, which needs no other member.

  bool operator==(const Violation&) const = default;
};

// These end the code location that identifies an overflow, whose variants differ in their type.
inline constexpr std::string_view kStackOverflowSuffix = "/stack";
inline constexpr std::string_view kHeapOverflowSuffix = "/heap";

// Returns a string such as "server+0x1234", or "anonymous" for an unknown module.
[[nodiscard]] std::string to_string(const CodeAddress& address);

}  // namespace tocsin
