#pragma once

#include <functional>
#include <optional>

#include "sandbox/branch_analysis.h"
#include "sandbox/linux/binary/module_map.h"
#include "sandbox/replay_outcome.h"

// Interprets signal-delivery stops. Replays and the live service's crash monitor share this code.
namespace tocsin {

struct Fault {
  int signal_number = 0;
  bool is_from_instruction = false;  // False for a signal that a process sent, as abort() does.
  Registers registers{};
  std::optional<BadControlTransfer> transfer;
  std::uint64_t instruction_address = 0;
  std::string
      code_location;  // Of the branch if `transfer` is set, otherwise of instruction_address.
  bool is_null_dereference = false;
};

// For a SIGSEGV that an instruction raised. The result has no code_location.
[[nodiscard]] std::optional<BadControlTransfer> find_bad_transfer(const MemoryReader& read_memory,
                                                                  const Registers& values,
                                                                  int signal_code,
                                                                  std::uint64_t fault_address);

// True for the signals that an instruction or abort() raises.
[[nodiscard]] bool is_fault_signal(int number);

// Returns std::nullopt unless the event delivers a fault signal.
[[nodiscard]] std::optional<Fault> analyze_fault(
    const TaskEvent& event, const std::function<ModuleMap(int task_id)>& read_modules =
                                [](int task_id) { return ModuleMap(task_id); });

}  // namespace tocsin
