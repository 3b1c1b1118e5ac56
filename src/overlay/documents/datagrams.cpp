#include "overlay/documents/datagrams.h"

#include <bit>

namespace tocsin::overlay::documents {

Bytes encode_datagram(const Datagram& datagram) { return encode_variant(datagram, kFirstType); }

Result<Datagram> decode_datagram(ByteView payload) {
  return decode_variant<Datagram>(payload, kFirstType);
}

std::vector<Chunk> make_chunks(const ChunkRequest& request, ByteView update) {
  if (update.size() < sizeof(Chunk::update_tag)) return {Chunk{request.kind}};
  const auto tag =
      load_big_endian<std::uint64_t>(update.substr(update.size() - sizeof(Chunk::update_tag)));
  std::vector<Chunk> chunks;
  for (std::uint32_t bit = 0; bit < kWindowChunkCount; ++bit) {
    const std::size_t offset = (std::size_t{request.first_index} + bit) * kChunkBytes;
    if ((request.chunk_mask >> bit & 1) == 0 || offset >= update.size()) continue;
    chunks.push_back({request.kind, tag, static_cast<std::uint32_t>(update.size()),
                      request.first_index + bit, Bytes(update.substr(offset, kChunkBytes))});
  }
  return chunks;
}

ChunkRequest UpdateAssembler::make_request() const {
  return {static_cast<std::uint8_t>(kind_), base_, first_index_,
          static_cast<std::uint16_t>(~received_mask_)};
}

UpdateAssembler::Progress UpdateAssembler::add_chunk(const Chunk& chunk) {
  if (chunk.kind != static_cast<std::uint8_t>(kind_)) return Progress::None;
  if (chunk.total_bytes == 0 || chunk.total_bytes > kMaxDocumentBytes) return Progress::Refused;
  if (chunk.update_tag != update_tag_ || chunk.total_bytes != total_bytes_) {
    const bool was_in_first_window = first_index_ == 0;
    *this = {kind_, base_};
    update_tag_ = chunk.update_tag;
    total_bytes_ = chunk.total_bytes;
    if (!was_in_first_window) return Progress::Window;
  }
  const std::size_t offset = std::size_t{chunk.index} * kChunkBytes;
  const std::uint32_t bit = chunk.index - first_index_;
  if (bit >= kWindowChunkCount || (received_mask_ >> bit & 1) != 0 || offset >= total_bytes_ ||
      chunk.data.size() != std::min(kChunkBytes, total_bytes_ - offset)) {
    return Progress::None;
  }
  const std::size_t window_offset = std::size_t{first_index_} * kChunkBytes;
  update_.resize(
      std::min<std::size_t>(total_bytes_, window_offset + kWindowChunkCount * kChunkBytes));
  chunk.data.copy(update_.data() + offset, chunk.data.size());
  received_mask_ |= 1U << bit;
  if (window_offset + std::popcount(received_mask_) * kChunkBytes < update_.size())
    return Progress::Chunk;
  if (update_.size() == total_bytes_) return Progress::Complete;
  first_index_ += kWindowChunkCount;
  received_mask_ = 0;
  return Progress::Window;
}

}  // namespace tocsin::overlay::documents
