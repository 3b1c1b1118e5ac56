#pragma once

extern "C" {
#include <valgrind/libvex_guest_amd64.h>
}

#include <cstddef>
#include <cstdint>

#include "platform/linux/process/ptrace.h"
#include "platform/linux/process/ptrace_step.h"
#include "trace/symbolic/value.h"

namespace tocsin {

// Byte offsets into libVEX's register layout. General registers are in encoding order.
inline constexpr std::size_t kRegisterFileSize = sizeof(VexGuestAMD64State);
inline constexpr std::size_t kRaxOffset = offsetof(VexGuestAMD64State, guest_RAX);
inline constexpr std::size_t kRcxOffset = offsetof(VexGuestAMD64State, guest_RCX);
inline constexpr std::size_t kRspOffset = offsetof(VexGuestAMD64State, guest_RSP);
inline constexpr std::size_t kR11Offset = offsetof(VexGuestAMD64State, guest_R11);
inline constexpr std::size_t kRipOffset = offsetof(VexGuestAMD64State, guest_RIP);
inline constexpr std::size_t kFsBaseOffset = offsetof(VexGuestAMD64State, guest_FS_CONST);
inline constexpr std::size_t kGsBaseOffset = offsetof(VexGuestAMD64State, guest_GS_CONST);
inline constexpr std::size_t kVectorOffset = offsetof(VexGuestAMD64State, guest_YMM0);
// One byte for each vector register, in libVEX's x87 registers, which are not interpreted. It is
// set once an interpreted VEX instruction has written the register, and so cleared its bits above
// 255.
inline constexpr std::size_t kClearedUpperBitsOffset = offsetof(VexGuestAMD64State, guest_FPREG);
// The arithmetic flags are four words: the last operation that set them, and its three operands.
inline constexpr std::size_t kFlagsThunkOffset = offsetof(VexGuestAMD64State, guest_CC_OP);
inline constexpr std::size_t kFlagsThunkSize = 32;
inline constexpr std::array<std::size_t, 6> kSyscallArgumentOffsets{
    offsetof(VexGuestAMD64State, guest_RDI), offsetof(VexGuestAMD64State, guest_RSI),
    offsetof(VexGuestAMD64State, guest_RDX), offsetof(VexGuestAMD64State, guest_R10),
    offsetof(VexGuestAMD64State, guest_R8),  offsetof(VexGuestAMD64State, guest_R9)};

// The registers of an interpreted thread. The x87, MMX, MXCSR and AVX-512 state is not here: it
// stays in the tracee, where the instructions that use it run.
// The import_ functions make a byte concrete if they change it.
struct RegisterFile : ShadowedBuffer<kRegisterFileSize> {
  [[nodiscard]] std::uint64_t get_word(std::size_t offset) const;
  void set_word(std::size_t offset, std::uint64_t word) { at(offset).store_concrete(word, 8); }

  [[nodiscard]] std::uint64_t get_flags() const;
  void set_flags(std::uint64_t flags);

  // Imports the general registers, the segment bases and the instruction pointer, but no flags.
  void import_registers(const Registers& registers);
  // Also exports the flags. Leaves the fields that only the kernel sets.
  void export_registers(Registers& registers) const;
  void import_vectors(const VectorRegisters& vectors);
  [[nodiscard]] VectorRegisters export_vectors() const;
  // Returns the registers whose upper bits the tracee still has to clear, and forgets them.
  [[nodiscard]] std::bitset<kVectorRegisterCount> take_cleared_registers();
};

}  // namespace tocsin
