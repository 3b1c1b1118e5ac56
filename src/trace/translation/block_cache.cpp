#include "trace/translation/block_cache.h"

#include <algorithm>
#include <utility>

#include "common/hash.h"
#include "trace/translation/block_compiler.h"

namespace tocsin {

std::size_t BlockIndex::find_slot(std::uint64_t offset) const {
  const std::size_t slot_mask = entries_.size() - 1;
  std::size_t slot = (hash_values(0, offset / 64) * 4 + offset / 16 % 4) & slot_mask;
  while (entries_[slot].block != nullptr && entries_[slot].offset != offset) {
    slot = (slot + 1) & slot_mask;
  }
  return slot;
}

void BlockIndex::add_block(std::uint64_t offset, const Block& block) {
  if (2 * ++block_count_ > entries_.size()) {
    for (const Entry& entry : std::exchange(entries_, std::vector<Entry>(2 * entries_.size()))) {
      if (entry.block != nullptr) entries_[find_slot(entry.offset)] = entry;
    }
  }
  entries_[find_slot(offset)] = {offset, &block};
}

const Block& BlockCache::add_block(ByteView code) {
  const Block block = compile_block(code);
  ++block_count_;
  lifted_instruction_count_ += block.instruction_count;
  // The arena owns all memory of the copy, which therefore needs no destruction.
  return *new (arena_.allocate(sizeof(Block), alignof(Block))) Block{
      {block.code, &arena_}, {block.constants, &arena_}, {block.operations, &arena_},  block.exit,
      block.next_address,    block.instruction_count,    block.last_instruction_offset};
}

const Block& BlockCache::find_or_compile(ByteView code) {
  Bytes key(code.substr(0, kMaxInstructionBytes));
  for (auto [entry, end] = blocks_by_code_.equal_range(key); entry != end; ++entry) {
    if (code.starts_with(entry->second->code)) return *entry->second;
  }
  return *blocks_by_code_.emplace(std::move(key), &add_block(code))->second;
}

void BlockCache::trim_blocks(std::size_t max_block_count) {
  if (block_count_ <= max_block_count) return;
  indexes_.clear();
  blocks_by_code_.clear();
  arena_.release();
  block_count_ = 0;
}

}  // namespace tocsin
