#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <unordered_map>

#include "platform/nondeterminism.h"
#include "trace/address_space.h"
#include "trace/block.h"
#include "trace/call_stack.h"
#include "trace/register_file.h"

// The interpreter's view of the replica's processes and threads.

namespace tocsin {

// A block at one address.
struct LoadedBlock {
  const Block* block = nullptr;
  CodeLocation location;
  bool is_runtime_library = false;
  std::optional<VdsoFunction> vdso_function;  // Set if that function starts here.
};

// What the tasks of one address space share.
struct Process {
  AddressSpace memory;
  std::unordered_map<std::uint64_t, LoadedBlock> blocks;  // By address; read-only code only.

  // Call after the mappings of a range have changed.
  void invalidate_mappings(std::uint64_t address, std::uint64_t size) {
    memory.invalidate_mappings(address, size);
    std::erase_if(blocks, [=](const auto& entry) {
      return entry.first + kMaxBlockBytes - address < size + kMaxBlockBytes;
    });
  }
};

struct ControlTransfer {
  BranchKind kind = BranchKind::Jump;
  CodeLocation location;  // Of the branch instruction.
  std::uint64_t target_address = 0;
  std::uint64_t stack_pointer = 0;  // After the transfer.
};

struct Task {
  int id = 0;
  std::shared_ptr<Process> process;
  RegisterFile registers;
  CallStack call_stack;
  ControlTransfer last_transfer;
  RegisterFile registers_at_xsave;

  [[nodiscard]] AddressSpace& get_memory() const { return process->memory; }
};

}  // namespace tocsin
