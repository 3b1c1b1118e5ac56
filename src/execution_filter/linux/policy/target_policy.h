#pragma once

#include "execution_filter/linux/code/module_image.h"
#include "sandbox/linux/binary/module_map.h"

// Decides whether a correct program can transfer control to an address. Each rule accepts every
// target that compilers and loaders produce, so a refusal shows corrupted memory. Nothing is
// learned from traffic.
namespace tocsin {

// An indirect call or jump may go to an aligned entry of generated code, and to code whose address
// its module takes or exports. An export of libc counts only if another loaded module names it. A
// jump may also stay in its function.
[[nodiscard]] bool is_valid_branch_target(int task_id, const ModuleMap& modules,
                                          BuildImages& images, const std::string& module,
                                          const runtime::Hook& branch, std::uint64_t target);

// For a frame of `function` that is older than its check: the address follows a call, or is one at
// which the kernel, a coroutine library or a code generator lets a function return.
[[nodiscard]] bool is_valid_return_address(int task_id, const ModuleMap& modules,
                                           BuildImages& images, const CodeAddress& function,
                                           std::uint64_t address);

}  // namespace tocsin
