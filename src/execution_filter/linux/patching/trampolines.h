#pragma once

#include "execution_filter/linux/patching/function_plan.h"

// Generates the code of one patched fragment. No I/O.
//
// A window starts with a five-byte jump, and a thread may be about to run any instruction that it
// covers: it was preempted there, or a jump table or an exception leads there. So all four bytes of
// the jump's displacement are opcodes that trap, as is the rest of the window, and the tracer moves
// such a thread to the same instruction in the trampoline. All windows of a fragment have the same
// displacement, and so land in a mirror of the fragment, from where they jump to their trampolines.
//
// A moved call pushes its original return address, so exceptions and backtraces are unaffected.
namespace tocsin {

// From the return address of a hook's call of the runtime to the moved instruction.
inline constexpr std::uint64_t kSkipPathBytes = 7;

// int3, and opcodes that are invalid in 64-bit mode.
inline constexpr ByteView kTrapOpcodes =
    "\xcc\xce\xea\x9a\x61\x60\x3f\x37\x2f\x27\x1f\x1e\x17\x16\x0e\x07\x06";

struct PatchAddresses {
  std::uint64_t module_base = 0;
  std::int32_t mirror_displacement = 0;  // Each of its bytes is one of kTrapOpcodes.
  std::uint64_t runtime_address = 0;
};

struct FragmentPatch {
  // The mirror, the trampolines and their data.
  std::uint64_t code_address = 0;
  Bytes code;
  std::map<std::uint64_t, Bytes> windows;  // What to write at each address of the fragment.
  // From the address of each instruction in a window to its hook in the trampoline, and from its
  // copy in the trampoline back.
  std::map<std::uint64_t, std::uint64_t> trampoline_addresses;
  std::map<std::uint64_t, std::uint64_t> original_addresses;
};

// Whether `code` is what FragmentPatch::windows has for some window.
[[nodiscard]] bool is_patched_window(ByteView code);

// The length of the code does not depend on `addresses`. Fails if an operand is out of reach.
[[nodiscard]] Result<FragmentPatch> assemble_patch(const FunctionPlan& plan,
                                                   const FragmentPlan& fragment,
                                                   const PatchAddresses& addresses);

}  // namespace tocsin
