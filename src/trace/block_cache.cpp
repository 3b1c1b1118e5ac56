#include "trace/block_cache.h"

#include "trace/block_compiler.h"

namespace tocsin {

const Block& BlockCache::find_or_compile(ByteView code) {
  Bytes key(code.substr(0, kMaxInstructionBytes));
  for (auto [entry, end] = blocks_.equal_range(key); entry != end; ++entry) {
    if (code.starts_with(entry->second.code)) return entry->second;
  }
  const Block& block = blocks_.emplace(std::move(key), compile_block(code))->second;
  lifted_instruction_count_ += block.instruction_count;
  return block;
}

void BlockCache::trim_blocks(std::size_t max_block_count) {
  if (blocks_.size() <= max_block_count) return;
  indexes_.clear();
  blocks_.clear();
}

}  // namespace tocsin
