#pragma once

#include <cstdint>
#include <map>

#include "common/bytes.h"
#include "common/time.h"

namespace tocsin {

// The known parts of a byte stream, as disjoint pieces. The first version of each byte stays.
class SegmentMap {
 public:
  struct Piece {
    Bytes bytes;
    TimePoint time;
  };
  using Pieces = std::map<std::int64_t, Piece>;  // By offset.

  // Adds the bytes that are not known yet. Returns false if any of the others differs.
  bool insert(std::int64_t offset, ByteView bytes, TimePoint time = {});
  // Erases the pieces that end at or before the offset.
  void erase_before(std::int64_t offset);

  [[nodiscard]] const Pieces& get_pieces() const { return pieces_; }
  // An estimate of the allocated memory.
  [[nodiscard]] std::size_t count_used_bytes() const {
    return byte_count_ + pieces_.size() * kPieceOverheadBytes;
  }

 private:
  static constexpr std::size_t kPieceOverheadBytes = 96;

  Pieces pieces_;
  std::size_t byte_count_ = 0;
};

}  // namespace tocsin
