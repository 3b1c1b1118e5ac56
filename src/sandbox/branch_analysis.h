#pragma once

#include <array>
#include <functional>

#include "sandbox/replay_outcome.h"

// Finds the branch that caused a fault, from a thread's registers and memory.
namespace tocsin {

struct BranchRegisters {
  std::array<std::uint64_t, 16> general{};  // In the order of their encoding: rax, rcx, rdx, rbx...
  std::uint64_t rip = 0;
  std::uint64_t fs_base = 0;
  std::uint64_t gs_base = 0;

  [[nodiscard]] std::uint64_t& get_stack_pointer() { return general[4]; }
};

// The result ends at the first unreadable byte.
using MemoryReader = std::function<Bytes(std::uint64_t address, std::size_t length)>;

struct IndirectBranch {
  BadControlTransfer transfer;
  std::uint64_t next_address = 0;
};

// Computes what the instruction at registers.rip would do, if it is an indirect branch.
[[nodiscard]] std::optional<IndirectBranch> evaluate_branch(const MemoryReader& read_memory,
                                                            BranchRegisters registers);

// For a branch that has completed, so that registers.rip is its target.
[[nodiscard]] BadControlTransfer reconstruct_transfer(const MemoryReader& read_memory,
                                                      BranchRegisters registers);

// For a general-protection fault.
[[nodiscard]] std::optional<BadControlTransfer> find_noncanonical_transfer(
    const MemoryReader& read_memory, const BranchRegisters& registers);

}  // namespace tocsin
