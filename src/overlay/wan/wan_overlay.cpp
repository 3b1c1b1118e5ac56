#include "overlay/wan/wan_overlay.h"

#include <set>

namespace tocsin::overlay::wan {

WanOverlay::WanOverlay(Context& context, AlertRouter& router, CheckScheduler& checks)
    : context_(context),
      reconciler(context, partners_, index_, checks),
      downloader(context, partners_, router,
                 [this](HostIndex sender, const Record& record) {
                   reconciler.handle_answer(sender, compute_claim_key(record.claim),
                                            record.alert_id);
                   reconciler.handle_answer(sender, compute_alert_key(record.alert_id).high,
                                            record.alert_id);
                 }),
      summaries(context, partners_, index_, uploader_, reconciler) {}

void WanOverlay::handle_datagram(std::optional<HostIndex> sender, ByteView payload) {
  if (sender && context_.is_muted(*sender)) return;
  Result<Datagram> datagram = decode_datagram(payload);
  if (!datagram || (!sender && !std::holds_alternative<IndexNode>(*datagram) &&
                    !std::holds_alternative<ClaimHint>(*datagram))) {
    ++context_.counters.malformed_message_count;
  } else if (const auto* hint = std::get_if<ClaimHint>(&*datagram)) {
    summaries.handle_hint(*hint);
  } else if (auto* summary = std::get_if<Summary>(&*datagram)) {
    if (!context_.settings.is_flooding_enabled) summary->alert_digest = {};
    summaries.handle_summary(*sender, std::move(*summary));
  } else if (auto* node = std::get_if<IndexNode>(&*datagram)) {
    reconciler.handle_node(sender, compute_index_hash(payload), std::move(*node));
  } else if (auto* chunk = std::get_if<RecordChunk>(&*datagram)) {
    if (admit_chunk(*sender, chunk->record.alert_bytes) &&
        downloader.handle_chunk(*sender, std::move(*chunk)))
      reconciler.handle_transfer_progress(*sender);
  } else if (std::holds_alternative<ClaimDeferral>(*datagram)) {
    reconciler.handle_transfer_progress(*sender);
  } else if (const auto* notice = std::get_if<ProgressNotice>(&*datagram)) {
    if (context_.membership->is_same_site(context_.self, *sender))
      reconciler.handle_progress_notice(*notice);
  } else if (const auto* absence = std::get_if<ClaimAbsence>(&*datagram)) {
    reconciler.handle_answer(*sender, absence->claim_key, {});
  } else if (const auto* chunk_request = std::get_if<ChunkRequest>(&*datagram)) {
    uploader_.handle_chunk_request(*sender, *chunk_request);
  } else if (const auto* claim_request = std::get_if<ClaimRequest>(&*datagram)) {
    uploader_.handle_claim_request(*sender, *claim_request);
  } else if (const auto* node_request = std::get_if<NodeRequest>(&*datagram)) {
    uploader_.handle_node_request(*sender, *node_request);
  } else if (Peer* peer = context_.peers.find_peer(*sender)) {
    peer->link.catch_up_notice_time = context_.current_time;
  }
}

void WanOverlay::spread_newest_record(LogKind log, const Bytes& encoded_alert, bool is_origin) {
  spreader.spread_newest_record(log, encoded_alert, is_origin);
  if (log == LogKind::Verified)
    summaries.announce_claim(context_.logs.verified.get_entries().back().to_offer().claim);
}

void WanOverlay::handle_service_change() {
  reconciler.reset_goals();
  summaries.announce_state();
}

void WanOverlay::handle_membership_change(const Membership& previous_membership) {
  partners_.handle_membership_change(previous_membership);
  spreader.handle_membership_change();
  downloader.cancel_downloads();
  handle_service_change();
}

AlertDigest WanOverlay::attest_alerts() {
  uploader_.mark_as_witness();
  return index_.get_digest();
}

IndexHash WanOverlay::hash_verified_claims() {
  std::set<std::uint64_t> keys;
  for (const LocalService& service : context_.services) keys.insert(service.keys.build_key);
  for (const ClaimIndex::IndexedRecord& record : index_.get_records(LogKind::Verified)) {
    if (record.groups.verified < kProofGroupBit) keys.insert(record.claim_key);
  }
  Bytes encoding;
  for (const std::uint64_t key : keys) append_big_endian(encoding, key);
  return compute_index_hash(encoding);
}

PendingServices WanOverlay::catch_up_with(HostIndex witness, const AlertDigest& digest,
                                          ServiceMask services) {
  if (!context_.settings.is_flooding_enabled || witness == context_.self) return {0, 0};
  return reconciler.catch_up_with(witness, digest, services);
}

bool WanOverlay::admit_chunk(HostIndex sender, std::size_t alert_bytes) {
  return context_.settings.is_flooding_enabled &&
         (partners_.may_send_alerts(sender) ||
          reconciler.has_requested_alert(sender, alert_bytes)) &&
         context_.get_account(context_.get_host_id(sender))
             .message_budget.try_take_tokens(context_.current_time);
}

}  // namespace tocsin::overlay::wan
