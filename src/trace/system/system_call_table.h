#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "platform/linux/process/ptrace.h"

// Which registers and memory each x86-64 Linux system call reads and writes.

namespace tocsin {

inline constexpr std::uint16_t kKernelSignalActionSize = 32;

struct BufferArgument {
  enum class Role : std::uint8_t { Path, Input, Output, Nondeterministic };
  static constexpr std::uint8_t kSingle = 6;
  static constexpr std::uint8_t kResult = 7;

  Role role = Role::Path;
  std::uint8_t address_index = 0;
  std::uint16_t element_size = 0;
  // The element count is this argument, or 1 for kSingle, or the call's result for kResult.
  std::uint8_t count_index = kSingle;
  std::uint8_t header_size = 0;  // The bytes before the counted elements.
};

// How a call that transfers data through the descriptor in argument 0 describes its buffers.
enum class TransferLayout : std::uint8_t {
  None,
  Buffer,    // Arguments 1 and 2 are an address and a length.
  Vector,    // Arguments 1 and 2 are an iovec array and its length.
  Message,   // Argument 1 is a msghdr.
  Messages,  // Arguments 1 and 2 are an mmsghdr array and its length.
};

struct SystemCallSignature {
  std::uint8_t argument_count = 6;
  std::vector<BufferArgument> buffers;  // Excludes the transferred data.
  TransferLayout layout = TransferLayout::None;
  bool is_receive = false;
  // False if the call writes only its listed outputs and received data, and is no point at which
  // the program expects the kernel's writes for other threads.
  bool has_unlisted_effects = true;
  std::uint8_t flags_index = 0;  // The argument with the MSG_ flags of a receive; 0 if none.
};

[[nodiscard]] bool is_linger_change(const SystemCall& call);

// An unlisted call has six arguments and no buffers. Bytes that it changes still become concrete,
// when their page is read again.
[[nodiscard]] const SystemCallSignature& get_system_call_signature(std::uint64_t number);

}  // namespace tocsin
