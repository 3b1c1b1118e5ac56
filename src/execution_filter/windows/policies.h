#pragma once

#include "sandbox/windows/debug/target_process.h"

// Decides what a correct program can do. Each rule accepts everything that compilers and loaders
// produce, so a refusal shows a violation. Nothing is learned from traffic.
namespace tocsin {

// An indirect call or jump may go to an aligned entry of generated code, or to code whose address
// its module takes or exports. A jump may also stay in its function.
[[nodiscard]] bool is_valid_branch_target(const TargetProcess& process,
                                          const BadControlTransfer& branch);

// The address follows a call, or is in generated code.
[[nodiscard]] bool is_valid_return_address(const TargetProcess& process, std::uint64_t address);

}  // namespace tocsin
