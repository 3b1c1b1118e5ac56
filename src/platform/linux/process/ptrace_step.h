#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <span>

#include "platform/linux/process/ptrace.h"

// The ptrace operations that let an interpreter hand single instructions to a tracee. As in
// ptrace.h, a tracee that no longer exists is ignored.
namespace tocsin {

inline constexpr std::size_t kVectorRegisterCount = 16;
inline constexpr std::size_t kVectorRegisterSize = 32;
using VectorRegisters = std::array<std::uint8_t, kVectorRegisterCount * kVectorRegisterSize>;

// A step ends after one instruction, which may be a whole system call, or at the first instruction
// of a signal handler.
enum class TrapCause : std::uint8_t { StepCompleted, HandlerEntered, Other };
// Requires a Signal event with SIGTRAP.
[[nodiscard]] TrapCause read_trap_cause(int task_id);

// Whether a signal is queued for the task or its process, and the task does not block it.
[[nodiscard]] bool has_deliverable_signal(int task_id);

// Whether any signal is queued for the task or, with includes_process, for its process.
[[nodiscard]] bool has_pending_signal(int task_id, bool includes_process);
// Bit n - 1 stands for signal n. These ignore the temporary mask of ppoll and its relatives.
[[nodiscard]] std::uint64_t read_signal_mask(int task_id);
void write_signal_mask(int task_id, std::uint64_t mask);

// ymm0 to ymm15. Without AVX, their upper halves read as 0 and are not written.
[[nodiscard]] VectorRegisters read_vector_registers(int task_id);
// Also clears bits 256 to 511 of each register in cleared_registers.
void write_vector_registers(int task_id, const VectorRegisters& vectors,
                            std::bitset<kVectorRegisterCount> cleared_registers);

// The whole XSAVE area: x87, MXCSR, vector and mask registers. Without XSAVE, its legacy prefix.
[[nodiscard]] Bytes read_extended_state(int task_id);
[[nodiscard]] bool write_extended_state(int task_id, Bytes state);

struct TaskMemoryRange {
  std::uint64_t address = 0;
  std::span<std::uint8_t> bytes;
};

// These respect page protection, and return false unless every byte was transferred.
[[nodiscard]] bool read_task_range(int task_id, TaskMemoryRange range);
[[nodiscard]] bool read_task_ranges(int task_id, std::span<const TaskMemoryRange> ranges);
[[nodiscard]] bool write_task_ranges(int task_id, std::span<const TaskMemoryRange> ranges);
[[nodiscard]] bool write_task_memory(int task_id, std::uint64_t address, Bytes content);

}  // namespace tocsin
