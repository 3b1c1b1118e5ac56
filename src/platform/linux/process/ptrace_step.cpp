#include "platform/linux/process/ptrace_step.h"

#include <cpuid.h>
#include <elf.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxExtendedStateBytes = 16384;
constexpr std::size_t kHalfRegisterSize = kVectorRegisterSize / 2;

// Calls visit(offset in the XSAVE area, offset in VectorRegisters) for each register half in
// `state`.
template <typename Visitor>
void visit_register_halves(const Bytes& state, Visitor visit) {
  constexpr std::array<std::size_t, 2> kHalfOffsets{160, 576};
  for (std::size_t index = 0; index < 2 * kVectorRegisterCount; ++index) {
    const std::size_t offset = kHalfOffsets[index % 2] + index / 2 * kHalfRegisterSize;
    if (offset < state.size()) visit(offset, index * kHalfRegisterSize);
  }
}

// The position of the ZMM_Hi256 component differs between processors. Returns 0 if there is none.
std::size_t find_upper_zmm_offset() {
  constexpr unsigned kExtendedStateLeaf = 0xd;
  constexpr unsigned kComponentIndex = 6;
  auto [size, offset, flags, reserved] = std::array<unsigned, 4>{};
  __get_cpuid_count(kExtendedStateLeaf, kComponentIndex, &size, &offset, &flags, &reserved);
  return offset;
}

bool transfer_ranges(decltype(&process_vm_readv) transfer, int task_id,
                     std::span<const TaskMemoryRange> ranges) {
  constexpr std::size_t kBatchSize = 256;
  std::array<iovec, kBatchSize> local;
  std::array<iovec, kBatchSize> remote;
  while (!ranges.empty()) {
    const std::size_t count = std::min(kBatchSize, ranges.size());
    ssize_t total_bytes = 0;
    for (std::size_t index = 0; index < count; ++index) {
      const auto& [address, bytes] = ranges[index];
      local[index] = {bytes.data(), bytes.size()};
      remote[index] = {reinterpret_cast<void*>(address), bytes.size()};
      total_bytes += std::ssize(bytes);
    }
    if (transfer(task_id, local.data(), count, remote.data(), count, 0) != total_bytes) {
      return false;
    }
    ranges = ranges.subspan(count);
  }
  return true;
}

}  // namespace

TrapCause read_trap_cause(int task_id) {
  // The kernel reports a stepped system call as TRAP_BRKPT, and int3 as SI_KERNEL.
  const int code = read_signal_info(task_id).code;
  if (code == TRAP_TRACE || code == TRAP_BRKPT) return TrapCause::StepCompleted;
  return code == SIGTRAP ? TrapCause::HandlerEntered : TrapCause::Other;
}

bool has_deliverable_signal(int task_id) {
  for (const std::uint32_t queue : {0U, std::uint32_t{PTRACE_PEEKSIGINFO_SHARED}}) {
    std::array<siginfo_t, 32> signals;
    __ptrace_peeksiginfo_args request{0, queue, signals.size()};
    const long count = ptrace(PTRACE_PEEKSIGINFO, task_id, &request, signals.data());
    if (count <= 0) continue;
    // PTRACE_GETSIGMASK would hide the temporary mask of sigsuspend, ppoll and their relatives.
    const std::uint64_t blocked_mask = read_signal_set(task_id, "SigBlk");
    const auto is_unblocked = [=](const siginfo_t& signal) {
      return (blocked_mask >> (signal.si_signo - 1) & 1) == 0;
    };
    if (std::any_of(signals.begin(), signals.begin() + count, is_unblocked)) return true;
  }
  return false;
}

bool has_pending_signal(int task_id, bool includes_process) {
  const auto has_signal = [task_id](std::uint32_t queue) {
    siginfo_t signal;
    __ptrace_peeksiginfo_args request{0, queue, 1};
    return ptrace(PTRACE_PEEKSIGINFO, task_id, &request, &signal) > 0;
  };
  return has_signal(0) || (includes_process && has_signal(PTRACE_PEEKSIGINFO_SHARED));
}

std::uint64_t read_signal_mask(int task_id) {
  std::uint64_t mask = 0;
  ptrace(PTRACE_GETSIGMASK, task_id, sizeof(mask), &mask);
  return mask;
}

void write_signal_mask(int task_id, std::uint64_t mask) {
  ptrace(PTRACE_SETSIGMASK, task_id, sizeof(mask), &mask);
}

VectorRegisters read_vector_registers(int task_id) {
  VectorRegisters vectors{};
  const Bytes state = read_extended_state(task_id);
  visit_register_halves(state, [&](std::size_t state_offset, std::size_t offset) {
    std::memcpy(&vectors[offset], &state[state_offset], kHalfRegisterSize);
  });
  return vectors;
}

void write_vector_registers(int task_id, const VectorRegisters& vectors,
                            std::bitset<kVectorRegisterCount> cleared_registers) {
  Bytes state = read_extended_state(task_id);
  visit_register_halves(state, [&](std::size_t state_offset, std::size_t offset) {
    std::memcpy(&state[state_offset], &vectors[offset], kHalfRegisterSize);
  });
  static const std::size_t upper_offset = find_upper_zmm_offset();
  for (std::size_t index = 0; index < kVectorRegisterCount; ++index) {
    const std::size_t offset = upper_offset + index * kVectorRegisterSize;
    if (upper_offset != 0 && cleared_registers[index] &&
        offset + kVectorRegisterSize <= state.size()) {
      std::memset(&state[offset], 0, kVectorRegisterSize);
    }
  }
  // A component is restored only if its bit is set in XSTATE_BV. The kernel reports XCR0.
  constexpr std::size_t kEnabledComponentsOffset = 464;
  constexpr std::size_t kPresentComponentsOffset = 512;
  constexpr char kSseAndAvxComponents = 0x6;
  if (state.size() > kPresentComponentsOffset) {
    char& present = state[kPresentComponentsOffset];
    present = static_cast<char>(present | (state[kEnabledComponentsOffset] & kSseAndAvxComponents));
  }
  std::ignore = write_extended_state(task_id, std::move(state));
}

Bytes read_extended_state(int task_id) {
  std::array<char, kMaxExtendedStateBytes> buffer;
  iovec extent{buffer.data(), buffer.size()};
  for (const long register_set : {NT_X86_XSTATE, NT_PRFPREG}) {
    if (ptrace(PTRACE_GETREGSET, task_id, register_set, &extent) == 0) {
      return {buffer.data(), extent.iov_len};
    }
  }
  return {};
}

bool write_extended_state(int task_id, Bytes state) {
  const long register_set = state.size() == sizeof(user_fpregs_struct) ? NT_PRFPREG : NT_X86_XSTATE;
  iovec extent{state.data(), state.size()};
  return ptrace(PTRACE_SETREGSET, task_id, register_set, &extent) == 0;
}

bool read_task_range(int task_id, TaskMemoryRange range) {
  const iovec local{range.bytes.data(), range.bytes.size()};
  const iovec remote{reinterpret_cast<void*>(range.address), range.bytes.size()};
  return process_vm_readv(task_id, &local, 1, &remote, 1, 0) == std::ssize(range.bytes);
}

bool read_task_ranges(int task_id, std::span<const TaskMemoryRange> ranges) {
  return transfer_ranges(process_vm_readv, task_id, ranges);
}

bool write_task_ranges(int task_id, std::span<const TaskMemoryRange> ranges) {
  return transfer_ranges(process_vm_writev, task_id, ranges);
}

bool write_task_memory(int task_id, std::uint64_t address, Bytes content) {
  const TaskMemoryRange range{address,
                              {reinterpret_cast<std::uint8_t*>(content.data()), content.size()}};
  return write_task_ranges(task_id, {&range, 1});
}

}  // namespace tocsin
