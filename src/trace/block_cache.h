#pragma once

#include <cstdint>
#include <unordered_map>

#include "trace/block.h"

namespace tocsin {

// Compiled blocks, keyed by their code. A hit is therefore valid at any address, in any process and
// after any change to the code.
class BlockCache {
 public:
  // Returns a block whose code is a prefix of `code`. It stays valid until trim_blocks.
  const Block& find_or_compile(ByteView code);
  // Empties the cache if it holds more than max_block_count blocks.
  void trim_blocks(std::size_t max_block_count);

  [[nodiscard]] std::size_t size() const { return blocks_.size(); }
  [[nodiscard]] std::uint64_t get_lifted_instruction_count() const {
    return lifted_instruction_count_;
  }

 private:
  std::unordered_multimap<Bytes, Block> blocks_;  // By the first kMaxInstructionBytes of code.
  std::uint64_t lifted_instruction_count_ = 0;
};

}  // namespace tocsin
