#include "sim/hostile/wan_attacker.h"

#include "overlay/wan/claim_index.h"

namespace tocsin::hostile {

using namespace overlay::wan;

void WanAttacker::send_datagram(overlay::HostIndex peer, ByteView payload,
                                DatagramSecurity security, std::optional<Behaviour> behaviour) {
  Datagram datagram = decode_datagram(payload).value();
  auto* summary = std::get_if<Summary>(&datagram);
  if (summary != nullptr && !summary->is_reply && !summary->build_tags.empty()) {
    partners_.insert(peer);
  }
  if (!behaviour) return network_.send_datagram(peer, payload, security);
  if (joins_stripes(payload, *behaviour)) {
    auto* chunk = std::get_if<StripeChunk>(&datagram);
    const auto* acknowledgement = std::get_if<StripeAcknowledgement>(&datagram);
    if (acknowledgement != nullptr && acknowledgement->share.rank > 0 &&
        behaviour == Behaviour::SpoilStripes)
      return;
    if (chunk != nullptr && behaviour != Behaviour::ForgeStripes) {
      if (peer % 2 == 0) return;
      chunk->data.front() ^= 1;
    }
    return network_.send_datagram(peer, encode_datagram(datagram), security);
  }
  if (summary == nullptr || behaviour == Behaviour::Silent) return;
  if (behaviour == Behaviour::Lie) {
    summary->alert_digest = {{random_.draw_integer()}, {random_.draw_integer()}};
  }
  network_.send_datagram(peer, encode_datagram(datagram), security);
}

void WanAttacker::send_record(const overlay::Record& record) {
  const ByteView encoded_alert = record.encoded_alert;
  RecordChunk chunk{.record = record};
  chunk.record.alert_bytes = std::max<std::size_t>(encoded_alert.size(), 1);
  for (; chunk.chunk_index < count_chunks(chunk.record.alert_bytes); ++chunk.chunk_index) {
    chunk.data = encoded_alert.substr(chunk.chunk_index * kChunkBytes, kChunkBytes);
    broadcast_datagram(chunk);
  }
}

void WanAttacker::send_unchecked_alert(const overlay::Record& record) {
  UncheckedChunk datagram{{.record = record, .data = record.encoded_alert}};
  datagram.chunk.record.alert_bytes = record.encoded_alert.size();
  if (record.encoded_alert.size() <= kChunkBytes) broadcast_datagram(datagram);
}

void WanAttacker::request_uploads(const overlay::Claim& claim) {
  broadcast_datagram(ClaimRequest{overlay::compute_claim_key(claim), kMaxEncodedAlertBytes});
  broadcast_datagram(ChunkRequest{false, 1, static_cast<std::uint16_t>(random_.draw_integer()),
                                  std::vector<std::uint16_t>(32)});
}

void WanAttacker::broadcast_datagram(const Datagram& datagram) {
  const Bytes payload = encode_datagram(datagram);
  for (const overlay::HostIndex partner : partners_) {
    network_.send_datagram(partner, payload, DatagramSecurity::Sealed);
  }
}

void WanAttacker::answer_catch_up(overlay::HostIndex requester, ByteView payload,
                                  const overlay::ServiceBuild& target, Behaviour behaviour) {
  const Datagram request = decode_datagram(payload).value_or(Summary{});
  if (std::holds_alternative<NodeRequest>(request)) {
    return network_.send_datagram(requester, make_invented_index(target), DatagramSecurity::Sealed);
  }
  if (behaviour != Behaviour::StallAlert || !std::holds_alternative<ClaimRequest>(request)) return;
  Datagram reply = ClaimDeferral{};
  if (random_.draw_index(2) == 0) {
    RecordChunk& chunk = reply.emplace<RecordChunk>();
    chunk.record.sequence = 1;
    chunk.record.claim = {target.service, target.build_id};
    chunk.record.alert_bytes = kMaxEncodedAlertBytes;
    chunk.chunk_index = random_.draw_index(kMaxEncodedAlertBytes / kChunkBytes);
    chunk.data.resize(kChunkBytes);
  }
  network_.send_datagram(requester, encode_datagram(reply), DatagramSecurity::Sealed);
}

Bytes WanAttacker::make_invented_index(const overlay::ServiceBuild& target) {
  const auto keys = overlay::compute_service_keys(target.service, target.build_id);
  return encode_datagram(IndexNode{{{compute_group(overlay::LogKind::Verified, keys), 1}}});
}

bool WanAttacker::joins_stripes(ByteView payload, Behaviour behaviour) {
  if (behaviour < Behaviour::ForgeStripes || behaviour > Behaviour::HoardStripes) return false;
  const Datagram datagram = decode_datagram(payload).value_or(Summary{});
  return std::holds_alternative<StripeManifest>(datagram) ||
         std::holds_alternative<StripeChunk>(datagram) ||
         std::holds_alternative<StripeAcknowledgement>(datagram) ||
         std::holds_alternative<StripeNotice>(datagram);
}

std::optional<overlay::Record> WanAttacker::extract_record(ByteView payload) {
  Datagram datagram = decode_datagram(payload).value_or(Summary{});
  auto* unchecked = std::get_if<UncheckedChunk>(&datagram);
  auto* chunk = unchecked != nullptr ? &unchecked->chunk : std::get_if<RecordChunk>(&datagram);
  if (chunk == nullptr || chunk->data.size() != chunk->record.alert_bytes) return std::nullopt;
  chunk->record.encoded_alert = std::move(chunk->data);
  return std::move(chunk->record);
}

}  // namespace tocsin::hostile
