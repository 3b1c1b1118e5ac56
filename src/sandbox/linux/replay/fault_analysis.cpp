#include "sandbox/linux/replay/fault_analysis.h"

#include <csignal>

namespace tocsin {
namespace {

constexpr std::uint64_t kMinMappedAddress = 65536;  // The default of vm.mmap_min_addr.

}  // namespace

std::optional<BadControlTransfer> find_bad_transfer(const MemoryReader& read_memory,
                                                    const Registers& values, int signal_code,
                                                    std::uint64_t fault_address) {
  const BranchRegisters registers{
      {values.rax, values.rcx, values.rdx, values.rbx, values.rsp, values.rbp, values.rsi,
       values.rdi, values.r8, values.r9, values.r10, values.r11, values.r12, values.r13, values.r14,
       values.r15},
      values.rip,
      values.fs_base,
      values.gs_base};
  if (signal_code == SI_KERNEL) return find_noncanonical_transfer(read_memory, registers);
  if (fault_address != registers.rip) return std::nullopt;
  return reconstruct_transfer(read_memory, registers);
}

bool is_fault_signal(int number) {
  return number == SIGSEGV || number == SIGBUS || number == SIGILL || number == SIGFPE ||
         number == SIGTRAP || number == SIGSYS || number == SIGABRT;
}

std::optional<Fault> analyze_fault(const TaskEvent& event,
                                   const std::function<ModuleMap(int task_id)>& read_modules) {
  if (event.kind != TaskEventKind::Signal || !is_fault_signal(event.value)) return std::nullopt;
  const auto registers = read_registers(event.task_id);
  if (!registers) return std::nullopt;
  const SignalInfo info = read_signal_info(event.task_id);
  Fault fault{event.value, info.code > 0, *registers};
  const bool is_breakpoint = event.value == SIGTRAP && info.code == SI_KERNEL;
  fault.instruction_address = registers->rip - (is_breakpoint ? 1 : 0);
  if (event.value == SIGSEGV && fault.is_from_instruction) {
    fault.transfer = find_bad_transfer(std::bind_front(read_task_memory, event.task_id), *registers,
                                       info.code, info.address);
    fault.is_null_dereference = info.code != SI_KERNEL && info.address < kMinMappedAddress;
  }
  if (!fault.transfer) {
    fault.code_location =
        read_modules(event.task_id).describe_code_location(fault.instruction_address);
  } else if (fault.transfer->branch_address != 0) {
    fault.code_location =
        read_modules(event.task_id).describe_code_location(fault.transfer->branch_address);
    fault.transfer->code_location = fault.code_location;
  }
  return fault;
}

}  // namespace tocsin
