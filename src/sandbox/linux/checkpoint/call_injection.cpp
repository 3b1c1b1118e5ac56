#include "sandbox/linux/checkpoint/call_injection.h"

#include <csignal>
#include <tuple>

#include "platform/linux/process/ptrace_step.h"

namespace tocsin {

std::optional<std::uint64_t> CallInjector::run_call(const SystemCall& call) {
  constexpr int kMaxStopCount = 64;
  Registers registers = registers_;
  registers.rax = call.number;
  std::tie(registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9) =
      std::tuple_cat(call.arguments);
  // A signal, an interrupt or the end of the call in which the task was stopped may come first.
  bool has_started = false;
  for (int stop_count = 0; stop_count < kMaxStopCount; ++stop_count) {
    if (!has_started) write_registers(task_id_, registers);
    resume_task(task_id_, ResumeMode::Step);
    auto event = tasks_.wait_for_event();
    while (event && event->kind == TaskEventKind::Syscall &&
           blocked_task_ids_.erase(event->task_id) != 0)
      event = tasks_.wait_for_event();
    if (!event || event->task_id != task_id_ || event->is_termination()) break;
    const Registers result = read_registers(task_id_).value_or(registers);
    has_started = result.rip != registers.rip;
    if (has_started && event->kind == TaskEventKind::Signal && event->value == SIGTRAP) {
      return static_cast<std::int64_t>(result.rax) >= 0 ? std::optional(result.rax) : std::nullopt;
    }
  }
  return std::nullopt;
}

std::uint64_t CallInjector::get_data_address(std::size_t byte_count) const {
  constexpr std::uint64_t kRedZoneBytes = 128;
  return (registers_.rsp - kRedZoneBytes - byte_count) & -std::uint64_t{16};
}

std::uint64_t CallInjector::place_data(Bytes data) const {
  const TaskMemoryRange range{get_data_address(data.size()),
                              {reinterpret_cast<std::uint8_t*>(data.data()), data.size()}};
  return write_task_ranges(task_id_, {&range, 1}) ? range.address : 0;
}

}  // namespace tocsin
