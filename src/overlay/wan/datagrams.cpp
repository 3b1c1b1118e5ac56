#include "overlay/wan/datagrams.h"

namespace tocsin::overlay::wan {
namespace {

constexpr std::uint8_t kFirstType = 0x40;
constexpr std::uint8_t kLastType = 0x5f;

Result<> validate_chunk(const RecordChunk& chunk) {
  const Record& record = chunk.record;
  TOCSIN_RETURN_IF_ERROR(validate_service_name(record.claim.service));
  const std::size_t offset = chunk.chunk_index * kChunkBytes;
  if (record.signature.size() > kMaxSignatureBytes || record.alert_bytes > kMaxEncodedAlertBytes ||
      offset >= record.alert_bytes ||
      (!chunk.data.empty() &&
       chunk.data.size() != std::min(kChunkBytes, record.alert_bytes - offset))) {
    return make_error("no chunk has signature_bytes={}, alert_bytes={}, offset={} and length={}",
                      record.signature.size(), record.alert_bytes, offset, chunk.data.size());
  }
  return {};
}

}  // namespace

bool is_wan_datagram(ByteView payload) {
  return !payload.empty() && payload.front() >= kFirstType && payload.front() <= kLastType;
}

Bytes encode_datagram(const Datagram& datagram) { return encode_variant(datagram, kFirstType); }

Result<Datagram> decode_datagram(ByteView payload) {
  TOCSIN_ASSIGN_OR_RETURN(datagram, decode_variant<Datagram>(payload, kFirstType));
  if (auto* version_3 = std::get_if<Version3Chunk>(&datagram)) {
    datagram = RecordChunk(std::move(version_3->chunk));
  } else if (auto* newer = std::get_if<NewerChunk>(&datagram)) {
    datagram = RecordChunk(std::move(newer->chunk));
  } else if (auto* compressed = std::get_if<CompressedChunk>(&datagram)) {
    datagram = RecordChunk(std::move(compressed->chunk));
  }
  if (const auto* chunk = std::get_if<RecordChunk>(&datagram)) {
    TOCSIN_RETURN_IF_ERROR(validate_chunk(*chunk));
  } else if (const auto* unchecked = std::get_if<UncheckedChunk>(&datagram)) {
    TOCSIN_RETURN_IF_ERROR(validate_chunk(unchecked->chunk));
  } else if (const auto* manifest = std::get_if<StripeManifest>(&datagram)) {
    TOCSIN_RETURN_IF_ERROR(validate_chunk(manifest->offer));
  }
  return datagram;
}

std::size_t send_datagram(Context& context, HostIndex peer, const Datagram& datagram,
                          DatagramSecurity security) {
  const Bytes payload = encode_datagram(datagram);
  context.network.send_datagram(peer, payload, security);
  return payload.size() + get_datagram_overhead_bytes(security);
}

}  // namespace tocsin::overlay::wan
