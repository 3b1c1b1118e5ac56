#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "trace/trace.h"

namespace tocsin {

// Only saved registers and alignment padding lie between a canary and the return address.
inline constexpr std::uint64_t kMaxCanaryDistance = 256;

// Where an event happened, in terms of the program that called the runtime libraries.
struct CodeContext {
  CodeLocation location;
  CodeLocation caller;
  std::uint64_t call_stack_hash = 0;
  // Identifies the innermost call that code outside the runtime libraries made: the current
  // function's activation, or the library call in progress.
  std::uint64_t activation_id = 0;
};

// The live call frames of one thread. Frames are discarded by stack pointer and not by matching
// returns, so longjmp and exceptions need no special case.
// Invariant: return slot addresses decrease from the outermost frame to the innermost.
class CallStack {
 public:
  // Returns an empty stack whose events are attributed to this stack's current callers.
  [[nodiscard]] CallStack make_child_stack() const;

  void push_frame(std::uint64_t return_slot, CodeLocation return_location,
                  bool is_from_runtime_library, std::uint64_t activation_id);
  void discard_frames_below(std::uint64_t stack_pointer) {
    while (frames_.back().return_slot < stack_pointer) frames_.pop_back();
  }
  // Notes a store of the stack protector's value to `address`, which is not below the stack
  // pointer.
  void note_canary_store(std::uint64_t address);

  // Returns the return address or canary that contains the byte at `address`.
  [[nodiscard]] std::optional<CorruptedObject> find_protected_object(std::uint64_t address) const;
  // False if no protected object overlaps [begin, end).
  [[nodiscard]] bool may_protect(std::uint64_t begin, std::uint64_t end) const;
  [[nodiscard]] CodeContext get_context(CodeLocation location, bool is_runtime_library) const;
  // Compares page offsets only, which do not depend on the load address of a module.
  [[nodiscard]] bool is_expected_return(std::uint64_t target_address) const {
    return ((frames_.back().return_offset ^ target_address) & 0xfff) == 0;
  }
  [[nodiscard]] bool is_called_from_runtime_library() const {
    return frames_.back().is_from_runtime_library;
  }

 private:
  struct Frame {
    std::uint64_t return_slot = ~std::uint64_t{0};
    std::uint64_t lowest_slot = ~std::uint64_t{0};  // The canary if there is one, else return_slot.
    std::array<CodeLocation, 3> callers{};  // Outside the runtime libraries; innermost first.
    std::uint64_t activation_id = 0;
    std::uint32_t return_offset = 0;
    bool is_from_runtime_library = false;
  };

  // Returns the innermost frame whose return address ends after `address`.
  [[nodiscard]] const Frame& find_frame(std::uint64_t address) const;

  std::vector<Frame> frames_{1};  // Outermost first, after a sentinel that is never discarded.
};

// The instruction that the tracer is processing.
struct ExecutionPoint {
  const CallStack* call_stack = nullptr;
  CodeLocation block_location;
  std::uint32_t instruction_offset = 0;  // From block_location.
  bool is_runtime_library = false;

  [[nodiscard]] CodeLocation get_location() const {
    return {block_location.module_index, block_location.offset + instruction_offset};
  }
  [[nodiscard]] CodeContext get_context() const {
    return call_stack->get_context(get_location(), is_runtime_library);
  }
};

}  // namespace tocsin
