// The format is section 4.1 of https://www.sqlite.org/fileformat2.html.
#include "store/log_inspection.h"

#include <cstdint>
#include <optional>
#include <utility>

namespace tocsin {
namespace {

constexpr std::size_t kHeaderBytes = 32;
constexpr std::size_t kFrameHeaderBytes = 24;

using Checksum = std::pair<std::uint32_t, std::uint32_t>;

std::uint32_t load_word(ByteView data, std::size_t offset) {
  return load_big_endian<std::uint32_t>(data.substr(offset, 4));
}

Checksum load_checksum(ByteView header) {
  return {load_word(header, header.size() - 8), load_word(header, header.size() - 4)};
}

Checksum extend_checksum(Checksum sum, ByteView data, bool is_big_endian) {
  const auto load_value = [&](std::size_t offset) {
    return is_big_endian ? load_word(data, offset) : __builtin_bswap32(load_word(data, offset));
  };
  for (std::size_t offset = 0; offset + 8 <= data.size(); offset += 8) {
    sum.first += load_value(offset) + sum.second;
    sum.second += load_value(offset + 4) + sum.first;
  }
  return sum;
}

}  // namespace

bool has_damaged_commit(ByteView log) {
  if (log.size() <= kHeaderBytes) return false;
  const ByteView header = log.substr(0, kHeaderBytes);
  const bool is_big_endian = load_word(header, 0) % 2 == 1;
  Checksum previous_checksum = load_checksum(header);
  if (extend_checksum({}, header.substr(0, 24), is_big_endian) != previous_checksum) return true;

  const std::size_t frame_bytes = kFrameHeaderBytes + load_word(header, 8);
  bool has_invalid_frame = false;
  // The first valid commit frame after an invalid one. Copies of it pad the commit to a sector.
  std::optional<ByteView> lost_commit;
  for (log.remove_prefix(kHeaderBytes); log.size() >= frame_bytes; log.remove_prefix(frame_bytes)) {
    const ByteView position = log.substr(0, 8);  // The page number, and the size after a commit.
    const ByteView page = log.substr(kFrameHeaderBytes, frame_bytes - kFrameHeaderBytes);
    const Checksum checksum = extend_checksum(
        extend_checksum(previous_checksum, position, is_big_endian), page, is_big_endian);
    previous_checksum = load_checksum(log.substr(0, kFrameHeaderBytes));
    if (log.substr(8, 8) != header.substr(16, 8) || checksum != previous_checksum) {
      has_invalid_frame = true;
    } else if (lost_commit) {
      if (position != *lost_commit) return true;
    } else if (has_invalid_frame && load_word(position, 4) != 0) {
      lost_commit = position;
    }
  }
  return false;
}

}  // namespace tocsin
