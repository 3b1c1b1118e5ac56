#include "trace/system/spawn_signals.h"

#include <sys/syscall.h>

#include <csignal>

#include "trace/system/system_call_table.h"

namespace tocsin {

bool SpawnSignals::emulate_call(Task& task) {
  RegisterFile& registers = task.registers;
  const std::uint64_t signal_number = registers.get_word(kSyscallArgumentOffsets[0]);
  const std::uint64_t new_action = registers.get_word(kSyscallArgumentOffsets[1]);
  const std::uint64_t old_action = registers.get_word(kSyscallArgumentOffsets[2]);
  if (registers.get_word(kRaxOffset) != SYS_rt_sigaction || signal_number - 1 >= 64 ||
      signal_number == SIGKILL || signal_number == SIGSTOP) {
    return false;
  }
  if (!changed_signals_) {
    changed_signals_ = read_signal_set(task.id, "SigCgt") | read_signal_set(task.id, "SigIgn");
  }
  // The handler is the first field of an action, and SIG_DFL is 0.
  const std::uint64_t signal_bit = std::uint64_t{1} << (signal_number - 1);
  AddressSpace& memory = task.get_memory();
  if (new_action != 0 && memory.load_word(new_action) != 0) *changed_signals_ |= signal_bit;
  if ((*changed_signals_ & signal_bit) != 0) return false;

  ShadowedBuffer<kKernelSignalActionSize> default_action;
  if (old_action != 0 && !memory.store(old_action, default_action.at(0), kKernelSignalActionSize)) {
    return false;
  }
  registers.set_word(kRaxOffset, 0);
  registers.set_word(kRipOffset, registers.get_word(kRipOffset) + kSyscallInstruction.size());
  return true;
}

}  // namespace tocsin
