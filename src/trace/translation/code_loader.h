#pragma once

#include <cstdint>

#include "platform/linux/process/vdso.h"
#include "trace/execution/trace_state.h"
#include "trace/translation/block_cache.h"

namespace tocsin {

// A block at one address.
struct LoadedBlock {
  const Block* block = nullptr;
  CodeLocation location;
  bool is_runtime_library = false;
  std::optional<VdsoFunction> vdso_function;  // Set if that function starts here.
};

// The region is empty if `address` is not executable.
[[nodiscard]] CodeRegion find_code_region(Trace& trace, BlockCache& cache, Process& process,
                                          std::uint64_t address);

using CodeBuffer = ShadowedBuffer<kMaxBlockBytes>;

// Fills `buffer` with the executable bytes from `address`, and returns them.
ByteView read_code(AddressSpace& memory, std::uint64_t address, CodeBuffer& buffer);

// Returns the block at `address`, which never starts an instruction on an input-derived byte. If
// the byte at `address` is one, reports a code execution violation. The block is empty then, and
// also if `address` is not executable.
[[nodiscard]] LoadedBlock load_block(TraceState& state, BlockCache& cache, Task& task,
                                     std::uint64_t address);

}  // namespace tocsin
