#pragma once

#include <vector>

#include "overlay/documents/document_store.h"
#include "overlay/protocol/field_codec.h"

// The sealed datagrams that carry documents. Versions before 0.7.0 drop them as malformed.
namespace tocsin::overlay::documents {

inline constexpr std::uint8_t kFirstType = 0x90;
inline constexpr std::size_t kChunkBytes = 1120;
inline constexpr std::uint32_t kWindowChunkCount = 16;

struct Announcement {
  DocumentId supplement;
  DocumentId policy;
  DocumentId applied_policy;
  TOCSIN_WIRE_FIELDS(supplement, policy, applied_policy);

  [[nodiscard]] const DocumentId& get_id(DocumentKind kind) const {
    if (kind == DocumentKind::Supplement) return supplement;
    return kind == DocumentKind::Policy ? policy : applied_policy;
  }
  bool operator==(const Announcement&) const = default;
};

struct ChunkRequest {
  std::uint8_t kind = 0;
  DocumentId base;  // What the sender has.
  std::uint32_t first_index = 0;
  std::uint16_t chunk_mask = 0;  // Bit N requests chunk first_index + N.
  TOCSIN_WIRE_FIELDS(kind, base, first_index, chunk_mask);
};

struct Chunk {
  std::uint8_t kind = 0;
  std::uint64_t update_tag = 0;   // The update's last bytes.
  std::uint32_t total_bytes = 0;  // 0: the sender has nothing for the requester.
  std::uint32_t index = 0;
  Bytes data;
  TOCSIN_WIRE_FIELDS(kind, update_tag, total_bytes, index, data);
};

struct ConfirmationRequest {
  DocumentDigest digest{};
  TOCSIN_WIRE_FIELDS(digest);
};

struct Confirmation {
  DocumentDigest digest{};
  TOCSIN_WIRE_FIELDS(digest);
};

using Datagram = std::variant<Announcement, ChunkRequest, Chunk, ConfirmationRequest, Confirmation>;

[[nodiscard]] inline bool is_document_datagram(ByteView payload) {
  const auto type = static_cast<std::uint8_t>(payload.empty() ? 0 : payload.front());
  return type >= kFirstType && type < kFirstType + std::variant_size_v<Datagram>;
}
[[nodiscard]] Bytes encode_datagram(const Datagram& datagram);
[[nodiscard]] Result<Datagram> decode_datagram(ByteView payload);

// The chunks of `update` that `request` asks for, or one that says that there is none.
[[nodiscard]] std::vector<Chunk> make_chunks(const ChunkRequest& request, ByteView update);

// Assembles one update from one sender, window by window. No I/O. It starts again if the sender's
// update changes, and its memory grows only with the data received.
class UpdateAssembler {
 public:
  enum class Progress : std::uint8_t { None, Chunk, Window, Complete, Refused };

  UpdateAssembler(DocumentKind kind, const DocumentId& base) : kind_(kind), base_(base) {}

  // Asks for the missing chunks of the current window.
  [[nodiscard]] ChunkRequest make_request() const;
  [[nodiscard]] Progress add_chunk(const Chunk& chunk);
  [[nodiscard]] std::size_t get_total_bytes() const { return total_bytes_; }
  [[nodiscard]] std::size_t get_buffered_bytes() const { return update_.size(); }
  // Requires Progress::Complete.
  [[nodiscard]] Bytes take_update() { return std::move(update_); }

 private:
  DocumentKind kind_;
  DocumentId base_;
  std::uint64_t update_tag_ = 0;
  std::uint32_t total_bytes_ = 0;
  std::uint32_t first_index_ = 0;
  std::uint16_t received_mask_ = 0;
  Bytes update_;
};

}  // namespace tocsin::overlay::documents
