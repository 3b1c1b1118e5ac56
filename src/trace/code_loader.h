#pragma once

#include <cstdint>

#include "trace/block_cache.h"
#include "trace/trace_state.h"

namespace tocsin {

using CodeBuffer = ShadowedBuffer<kMaxBlockBytes>;

// Fills `buffer` with the executable bytes from `address`, and returns them.
ByteView read_code(AddressSpace& memory, std::uint64_t address, CodeBuffer& buffer);

// Returns the block at `address`, which never starts an instruction on an input-derived byte. If
// the byte at `address` is one, reports a code execution violation. The block is empty then, and
// also if `address` is not executable.
[[nodiscard]] LoadedBlock load_block(TraceState& state, BlockCache& cache, Task& task,
                                     std::uint64_t address);

}  // namespace tocsin
