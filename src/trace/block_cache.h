#pragma once

#include <cstdint>
#include <map>
#include <tuple>
#include <unordered_map>

#include "platform/procfs.h"
#include "trace/block.h"

namespace tocsin {

// Blocks by their offset in a mapping.
using BlockIndex = std::unordered_map<std::uint64_t, const Block*>;

// Compiled blocks, keyed by their code. A hit is therefore valid at any address, in any process and
// after any change to the code.
class BlockCache {
 public:
  // Returns a block whose code is a prefix of `code`. It stays valid until trim_blocks.
  const Block& find_or_compile(ByteView code);
  // Returns the index that all read-only mappings of this part of this file share. A hit in it
  // saves reading the code from the tracee.
  BlockIndex& get_block_index(const MemoryMapping& mapping) {
    return indexes_[{mapping.path, mapping.inode, mapping.file_offset}];
  }
  // Empties the cache if it holds more than max_block_count blocks.
  void trim_blocks(std::size_t max_block_count);

  [[nodiscard]] std::size_t size() const { return blocks_.size(); }
  [[nodiscard]] std::uint64_t get_lifted_instruction_count() const {
    return lifted_instruction_count_;
  }

 private:
  std::unordered_multimap<Bytes, Block> blocks_;  // By the first kMaxInstructionBytes of code.
  std::map<std::tuple<std::string, std::uint64_t, std::uint64_t>, BlockIndex> indexes_;
  std::uint64_t lifted_instruction_count_ = 0;
};

}  // namespace tocsin
