#include "platform/linux/process/watchpoints.h"

#include <sys/ptrace.h>

#include <csignal>
#include <cstddef>

namespace tocsin {
namespace {

constexpr std::size_t kStatusRegister = 6;
constexpr std::size_t kControlRegister = 7;
constexpr std::uint64_t kWriteOfEightBytes = 0b1001;  // The LEN and R/W fields of DR7.

std::size_t get_register_offset(std::size_t index) {
  return offsetof(user, u_debugreg) + index * sizeof(std::uint64_t);
}

Result<> write_debug_register(int task_id, std::size_t index, std::uint64_t value) {
  if (ptrace(PTRACE_POKEUSER, task_id, get_register_offset(index), value) == 0 || errno == ESRCH)
    return {};
  return make_system_error("cannot set debug register index={} to value={:#x}", index, value);
}

}  // namespace

Result<> set_write_watchpoints(int task_id, std::span<const std::uint64_t> addresses) {
  std::uint64_t control = 0;
  for (std::size_t index = 0; index < addresses.size() && index < kWatchpointCount; ++index) {
    TOCSIN_RETURN_IF_ERROR(write_debug_register(task_id, index, addresses[index]));
    control |= std::uint64_t{1} << (2 * index) | kWriteOfEightBytes << (16 + 4 * index);
  }
  return write_debug_register(task_id, kControlRegister, control);
}

void reserve_watchpoint(int task_id) { std::ignore = write_debug_register(task_id, 0, 0); }

Result<> set_hardware_breakpoints(int task_id, std::span<const std::uint64_t> addresses) {
  const std::size_t count = std::min(addresses.size(), kWatchpointCount);
  // The types change first, because the kernel refuses an unaligned address for a watchpoint.
  constexpr std::uint64_t kEnableBits = 0b0101'0101;
  TOCSIN_RETURN_IF_ERROR(write_debug_register(task_id, kControlRegister,
                                              kEnableBits >> 2 * (kWatchpointCount - count)));
  for (std::size_t index = 0; index < count; ++index)
    TOCSIN_RETURN_IF_ERROR(write_debug_register(task_id, index, addresses[index]));
  return {};
}

std::bitset<kWatchpointCount> read_watchpoint_hits(const TaskEvent& event) {
  if (event.kind != TaskEventKind::Signal || event.value != SIGTRAP ||
      read_signal_info(event.task_id).code != TRAP_HWBKPT) {
    return {};
  }
  return static_cast<std::uint64_t>(
      ptrace(PTRACE_PEEKUSER, event.task_id, get_register_offset(kStatusRegister), nullptr));
}

}  // namespace tocsin
