#pragma once

#include <cstdint>
#include <map>
#include <memory_resource>
#include <string>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "platform/linux/process/procfs.h"
#include "trace/translation/block.h"

namespace tocsin {

// Blocks by their offset in a mapping. A check usually finds the processor's caches cold, so the
// table uses open addressing, and keeps the entries of neighbouring blocks in one cache line.
class BlockIndex {
 public:
  // Returns nullptr if there is none.
  [[nodiscard]] const Block* find_block(std::uint64_t offset) const {
    return entries_[find_slot(offset)].block;
  }
  void add_block(std::uint64_t offset, const Block& block);

 private:
  struct Entry {
    std::uint64_t offset = 0;
    const Block* block = nullptr;  // Null if the slot is free.
  };

  [[nodiscard]] std::size_t find_slot(std::uint64_t offset) const;

  std::vector<Entry> entries_ = std::vector<Entry>(64);  // A power of two; at most half are used.
  std::size_t block_count_ = 0;
};

// Owns compiled blocks. Each is contiguous, and they lie in the order in which they first ran.
// A block stays valid until trim_blocks.
class BlockCache {
 public:
  // Compiles a block whose code is a prefix of `code`.
  const Block& add_block(ByteView code);
  // Like add_block, but keyed by the code. A hit is therefore valid at any address, in any process
  // and after any change to the code.
  const Block& find_or_compile(ByteView code);
  // Returns the index that all read-only mappings of this part of this file share. A hit in it
  // saves reading the code from the tracee.
  BlockIndex& get_block_index(const MemoryMapping& mapping) {
    return indexes_[{mapping.path, mapping.inode, mapping.file_offset}];
  }
  // Empties the cache if it holds more than max_block_count blocks.
  void trim_blocks(std::size_t max_block_count);

  [[nodiscard]] std::size_t size() const { return block_count_; }
  [[nodiscard]] std::uint64_t get_lifted_instruction_count() const {
    return lifted_instruction_count_;
  }

 private:
  std::pmr::monotonic_buffer_resource arena_{std::size_t{1} << 20};
  // By the first kMaxInstructionBytes of code.
  std::unordered_multimap<Bytes, const Block*> blocks_by_code_;
  std::map<std::tuple<std::string, std::uint64_t, std::uint64_t>, BlockIndex> indexes_;
  std::size_t block_count_ = 0;
  std::uint64_t lifted_instruction_count_ = 0;
};

}  // namespace tocsin
