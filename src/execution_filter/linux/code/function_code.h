#pragma once

#include <vector>

#include "execution_filter/linux/code/instruction.h"
#include "execution_filter/linux/code/module_image.h"

namespace tocsin {

inline constexpr std::uint64_t kMaxFunctionBytes = 256 << 10;

// Consecutive instructions: those of one frame description entry, and the padding after them.
using CodeFragment = std::vector<Instruction>;

// Returns the parts of .text that no frame description entry covers. Each takes the place of one
// function, for reporting edges only: nothing shows where its functions start, or their frames.
[[nodiscard]] std::vector<FrameTable::FunctionRange> list_undescribed_ranges(
    const ModuleImage& image);
[[nodiscard]] bool has_frame_information(const ModuleImage& image, std::uint64_t offset);

// Decodes from the start of the entry that contains `offset`, so every instruction is a real one.
// Compilers for x86-64 put no data between functions, so that also holds in an undescribed range.
[[nodiscard]] Result<CodeFragment> decode_fragment(const ModuleImage& image, std::uint64_t offset);
// Returns that fragment, followed by those to which the compiler moved its rarely run blocks.
[[nodiscard]] Result<std::vector<CodeFragment>> decode_function(const ModuleImage& image,
                                                                std::uint64_t offset);
// The value of ExecutionCheck::code_hash. It is stored, so the algorithm must not change.
[[nodiscard]] std::uint64_t hash_function_code(const ModuleImage& image, std::uint64_t offset);

// Whether the stack pointer is at the return address, as at a function's entry and exits.
[[nodiscard]] bool is_frameless(const runtime::FrameRule& rule);
// Returns the name of the imported function that a call or jump reaches, or an empty string.
[[nodiscard]] std::string_view find_imported_callee(const ModuleImage& image,
                                                    const Instruction& instruction);
// Returns the functions of the same module that the one at `offset` calls directly.
[[nodiscard]] std::vector<FrameTable::FunctionRange> list_local_callees(const ModuleImage& image,
                                                                        std::uint64_t offset);
// Returns the jumps by which the function at `offset`, or one that it reaches by such jumps, leaves
// for a library or through a pointer. No stack shows these functions afterwards.
[[nodiscard]] std::vector<Instruction> list_tail_calls(const ModuleImage& image,
                                                       std::uint64_t offset);

// Returns the entry of the function at `offset`, also from its .cold fragment, or 0.
[[nodiscard]] std::uint64_t find_function_entry(const ModuleImage& image, std::uint64_t offset);

// Whether it calls or tail-calls through a pointer other than an import's.
[[nodiscard]] bool is_pointer_call(const ModuleImage& image, const Instruction& instruction);

// Returns the nearest instruction before `index` that writes the general register, or null.
[[nodiscard]] const Instruction* find_last_assignment(const CodeFragment& code, std::size_t index,
                                                      runtime::Register destination);

}  // namespace tocsin
