#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "trace/translation/block.h"

namespace tocsin {

// Appends micro-operations to a block and allocates their temporaries and constants.
// When the frame is full, allocation returns an arbitrary valid offset
// and is_frame_full() becomes true; the caller then discards the instruction.
class BlockBuilder {
 public:
  explicit BlockBuilder(Block& block) : block_(block) {}

  [[nodiscard]] bool is_frame_full() const { return is_frame_full_; }
  FrameOffset allocate_temporary(std::size_t size);
  FrameOffset add_constant(std::uint64_t bits, bool is_relative = false);
  // Returns std::nullopt unless `offset` is within a constant that is not relative.
  [[nodiscard]] std::optional<std::uint64_t> get_constant(FrameOffset offset, unsigned width) const;

  // The operation belongs to the instruction that follows block.code.
  void emit(MicroOperation operation);
  // Sets the destination to a new temporary, and returns it.
  FrameOffset emit_value(MicroOperation operation, std::size_t result_size = 8);
  void emit_move(std::size_t destination, std::size_t source, std::size_t size);
  // Folds constant operands.
  FrameOffset emit_binary(Operation operation, unsigned width, FrameOffset left, FrameOffset right);
  FrameOffset emit_conversion(Operation operation, FrameOffset source, unsigned source_width,
                              unsigned result_width);
  // `parts` lists the least significant part first.
  FrameOffset emit_concatenation(std::span<const FrameOffset> parts, std::size_t part_size);

 private:
  [[nodiscard]] const Block::Constant* find_constant(FrameOffset offset) const;

  Block& block_;
  std::size_t next_temporary_ = kTemporariesOffset;
  bool is_frame_full_ = false;
};

}  // namespace tocsin
