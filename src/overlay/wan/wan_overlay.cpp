#include "overlay/wan/wan_overlay.h"

#include <set>

namespace tocsin::overlay::wan {
namespace {

bool is_acceptable(const Result<Datagram>& datagram, bool has_sender) {
  return datagram && (has_sender || std::holds_alternative<IndexNode>(*datagram) ||
                      std::holds_alternative<ClaimHint>(*datagram) ||
                      std::holds_alternative<StripeNotice>(*datagram));
}

}  // namespace

WanOverlay::WanOverlay(Context& context, AlertRouter& router, CheckScheduler& checks,
                       TestAlertHandler on_test_alert)
    : context_(context),
      router_(router),
      checks_(checks),
      on_test_alert_(std::move(on_test_alert)),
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
  if (!is_acceptable(datagram, sender.has_value())) {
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
  } else if (auto* unchecked = std::get_if<UncheckedChunk>(&*datagram)) {
    handle_unchecked_chunk(*sender, std::move(unchecked->chunk));
  } else if (const auto* test_alert = std::get_if<TestAlert>(&*datagram)) {
    if (partners_.admit_alert_sender(*sender)) on_test_alert_(*sender, *test_alert);
  } else if (auto* manifest = std::get_if<StripeManifest>(&*datagram)) {
    stripes.handle_manifest(*sender, std::move(*manifest));
  } else if (auto* stripe_chunk = std::get_if<StripeChunk>(&*datagram)) {
    stripes.handle_chunk(*sender, std::move(*stripe_chunk));
  } else if (const auto* acknowledgement = std::get_if<StripeAcknowledgement>(&*datagram)) {
    stripes.handle_acknowledgement(*sender, *acknowledgement);
  } else if (const auto* stripe_notice = std::get_if<StripeNotice>(&*datagram)) {
    stripes.handle_notice(*stripe_notice);
  } else if (const auto* deferral = std::get_if<DescribedDeferral>(&*datagram)) {
    handle_deferral(*sender, *deferral);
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

void WanOverlay::spread_newest_record(LogKind log, const Bytes& encoded_alert, SpreadRole role) {
  broadcaster.spread_newest_record(log, encoded_alert, role);
  if (log == LogKind::Verified)
    summaries.announce_claim(context_.logs.verified.get_entries().back().to_offer().claim);
}

void WanOverlay::handle_service_change() {
  reconciler.reset_goals();
  summaries.announce_state();
}

void WanOverlay::handle_membership_change(const Membership& previous_membership) {
  partners_.handle_membership_change(previous_membership);
  broadcaster.handle_membership_change();
  downloader.handle_membership_change(previous_membership);
  if (previous_membership.get_version() != context_.membership->get_version())
    return handle_service_change();
  // Revisions follow each other within seconds, so new partners wait for their regular summary.
  reconciler.reset_goals();
  summaries.resume_partner_contacts();
}

AlertDigest WanOverlay::attest_alerts() {
  uploader_.mark_as_witness();
  return index_.get_attested_digest(checks_);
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

// A sender that lies about the alert could as well deny having one.
void WanOverlay::handle_deferral(HostIndex sender, const DescribedDeferral& deferral) {
  if (has_unknown_format(deferral.alert_header) ||
      checks_.get_verdicts().is_resolved(compute_alert_key(deferral.alert_id))) {
    reconciler.handle_answer(sender, deferral.claim_key, deferral.alert_id);
  } else {
    reconciler.handle_transfer_progress(sender);
  }
}

void WanOverlay::handle_unchecked_chunk(HostIndex sender, RecordChunk chunk) {
  if (partners_.find_partner(sender) == nullptr || !admit_chunk(sender, chunk.data.size())) return;
  chunk.record.encoded_alert = std::move(chunk.data);
  if (router_.route_unchecked_alert(sender, std::move(chunk.record))) return;
  ++context_.counters.malformed_message_count;
  context_.penalise_host(context_.get_host_id(sender));
}

bool WanOverlay::admit_chunk(HostIndex sender, std::size_t alert_bytes) {
  return context_.settings.is_flooding_enabled &&
         (reconciler.has_requested_alert(sender, alert_bytes) ||
          partners_.admit_alert_sender(sender)) &&
         context_.get_account(context_.get_host_id(sender))
             .message_budget.try_take_tokens(context_.current_time);
}

}  // namespace tocsin::overlay::wan
