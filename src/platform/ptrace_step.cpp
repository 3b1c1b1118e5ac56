#include "platform/ptrace_step.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "platform/procfs.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxExtendedStateBytes = 16384;
constexpr std::size_t kHalfRegisterSize = kVectorRegisterSize / 2;

// A tracee's extended state in the standard XSAVE format, which the kernel accepts only whole.
class ExtendedState {
 public:
  explicit ExtendedState(int task_id) : task_id_(task_id) {
    if (ptrace(PTRACE_GETREGSET, task_id_, register_set_, &extent_) == 0) return;
    register_set_ = NT_PRFPREG;  // The processor has no XSAVE; this set is the legacy prefix.
    if (ptrace(PTRACE_GETREGSET, task_id_, register_set_, &extent_) != 0) extent_.iov_len = 0;
  }

  // Calls visit(saved_half, offset in VectorRegisters) for each register half that exists.
  template <typename Visitor>
  void visit_halves(Visitor visit) {
    constexpr std::array<std::size_t, 2> kHalfOffsets{160, 576};
    for (std::size_t index = 0; index < 2 * kVectorRegisterCount; ++index) {
      const std::size_t offset = kHalfOffsets[index % 2] + index / 2 * kHalfRegisterSize;
      if (offset < extent_.iov_len) visit(&bytes_[offset], index * kHalfRegisterSize);
    }
  }

  void write_state() {
    // A component is restored only if its bit is set in XSTATE_BV. The kernel reports XCR0.
    constexpr std::size_t kEnabledComponentsOffset = 464;
    constexpr std::size_t kPresentComponentsOffset = 512;
    constexpr std::uint8_t kSseAndAvxComponents = 0x6;
    bytes_[kPresentComponentsOffset] |= bytes_[kEnabledComponentsOffset] & kSseAndAvxComponents;
    ptrace(PTRACE_SETREGSET, task_id_, register_set_, &extent_);
  }

 private:
  int task_id_;
  long register_set_ = NT_X86_XSTATE;
  std::array<std::uint8_t, kMaxExtendedStateBytes> bytes_{};
  iovec extent_{bytes_.data(), bytes_.size()};
};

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

VectorRegisters read_vector_registers(int task_id) {
  VectorRegisters vectors{};
  ExtendedState(task_id).visit_halves([&](const std::uint8_t* saved_half, std::size_t offset) {
    std::memcpy(&vectors[offset], saved_half, kHalfRegisterSize);
  });
  return vectors;
}

void write_vector_registers(int task_id, const VectorRegisters& vectors) {
  ExtendedState state(task_id);
  state.visit_halves([&](std::uint8_t* saved_half, std::size_t offset) {
    std::memcpy(saved_half, &vectors[offset], kHalfRegisterSize);
  });
  state.write_state();
}

Bytes read_extended_state(int task_id) {
  Bytes state(kMaxExtendedStateBytes, '\0');
  iovec extent{state.data(), state.size()};
  state.resize(ptrace(PTRACE_GETREGSET, task_id, long{NT_X86_XSTATE}, &extent) == 0 ? extent.iov_len
                                                                                    : 0);
  return state;
}

bool write_extended_state(int task_id, Bytes state) {
  iovec extent{state.data(), state.size()};
  return ptrace(PTRACE_SETREGSET, task_id, long{NT_X86_XSTATE}, &extent) == 0;
}

bool read_task_range(int task_id, TaskMemoryRange range) {
  const iovec local{range.bytes.data(), range.bytes.size()};
  const iovec remote{reinterpret_cast<void*>(range.address), range.bytes.size()};
  return process_vm_readv(task_id, &local, 1, &remote, 1, 0) == std::ssize(range.bytes);
}

bool write_task_ranges(int task_id, std::span<const TaskMemoryRange> ranges) {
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
    if (process_vm_writev(task_id, local.data(), count, remote.data(), count, 0) != total_bytes) {
      return false;
    }
    ranges = ranges.subspan(count);
  }
  return true;
}

}  // namespace tocsin
