#include "overlay/flood/log_receiver.h"

#include <algorithm>
#include <utility>

namespace tocsin::overlay {
namespace {

constexpr Duration kDuplicateFetchDelay = std::chrono::milliseconds(150);
constexpr Duration kMaxRelayedFetchDelay = std::chrono::milliseconds(450);
constexpr std::int64_t kIncompleteReplyTokenCount = 64;
constexpr std::size_t kMaxOfferCount = 2 * kMaxBatchRecordCount;

void remove_offer(SyncState& sync, std::uint64_t sequence) {
  std::erase_if(sync.offers, [&](const Offer& offer) { return offer.record.sequence == sequence; });
}

AlertSource classify_peer(const Peer& peer, const Claim& claim) {
  const bool is_chosen = peer.interest >= Interest::Repair &&
                         peer.runs_build(compute_build_key(claim.service, claim.build_id));
  return is_chosen ? AlertSource::ChosenPeer : AlertSource::OtherPeer;
}

}  // namespace

void LogReceiver::handle_heads(Peer& peer, const PerLog<std::uint64_t>& heads) {
  if (!context_.settings.is_flooding_enabled || peer.is_remote) return;
  peer.link.sync.verified.head = heads.verified;
  peer.link.sync.relayed.head = heads.relayed;
  send_requests(peer, LogKind::Verified);
  send_requests(peer, LogKind::Relayed);
}

Result<> LogReceiver::handle_record_batch(Peer& peer, RecordBatch batch) {
  if (!context_.settings.is_flooding_enabled || peer.is_remote) return {};
  SyncState& sync = peer.link.sync[batch.log];
  sync.head = std::max(sync.head, batch.head);
  if (batch.is_sync_reply && std::exchange(sync.is_reply_pending, false) &&
      batch.records.size() < kMaxBatchRecordCount &&
      (batch.after_sequence > sync.cursor || batch.through_sequence < sync.head)) {
    // Only a full page justifies another request at once.
    peer.account->sent_sync_budget.take_tokens(get_time(), kIncompleteReplyTokenCount);
  }
  if (batch.after_sequence <= sync.cursor) {
    sync.cursor = std::max(sync.cursor, batch.through_sequence);
  }
  for (const std::uint64_t sequence : batch.missing_sequences) remove_offer(sync, sequence);
  for (Record& record : batch.records) {
    const std::uint64_t sequence = record.sequence;
    TOCSIN_ASSIGN_OR_RETURN(is_accepted, receive_record(peer, batch.log, std::move(record)));
    if (!is_accepted) sync.cursor = std::min(sync.cursor, sequence - 1);
  }
  send_requests(peer, batch.log);
  return {};
}

void LogReceiver::reset_cursors() {
  for (const auto& peer : context_.peers) {
    peer->link.sync.verified.cursor = 0;
    peer->link.sync.relayed.cursor = 0;
  }
  schedule_run();
}

void LogReceiver::handle_check_end() {
  if (std::exchange(has_postponed_offer_, false)) schedule_run();
}

void LogReceiver::run() {
  for (const auto& peer : context_.peers) {
    send_requests(*peer, LogKind::Verified);
    send_requests(*peer, LogKind::Relayed);
  }
}

Result<bool> LogReceiver::receive_record(Peer& peer, LogKind log, Record record) {
  SyncState& sync = peer.link.sync[log];
  // The link authenticates the origin of a verified record.
  if (log == LogKind::Verified) record.origin_id = context_.get_host_id(peer.index);
  sync.received_alert_key = std::hash<AlertId>{}(record.alert_id);
  sync.received_claim_key = compute_claim_key(record.claim);
  if (!record.encoded_alert.empty()) {
    remove_offer(sync, record.sequence);
    const AlertSource source = classify_peer(peer, record.claim);
    return router_.route_record(peer.index, source, log, std::move(record));
  }
  const std::uint64_t record_key = compute_record_key(record);
  const bool is_listed =
      std::any_of(sync.offers.begin(), sync.offers.end(),
                  [&](const Offer& offer) { return offer.record.sequence == record.sequence; });
  if (is_listed || !router_.needs_alert(log, record, record_key)) return true;
  if (sync.offers.size() >= kMaxOfferCount) return false;
  auto& earlier_time = request_times_[record_key];
  const TimePoint request_time = earlier_time ? *earlier_time + kDuplicateFetchDelay : get_time();
  if (!earlier_time || log == LogKind::Relayed)
    earlier_time = std::clamp(request_time, get_time(), get_time() + kMaxRelayedFetchDelay);
  sync.offers.push_back({std::move(record), record_key, request_time});
  return true;
}

void LogReceiver::send_requests(Peer& peer, LogKind log) {
  SyncState& sync = peer.link.sync[log];
  if (is_fully_received(sync)) return;
  fetch_offers(peer, log);
  // The scheduler's progress resumes a peer whose earlier alerts are still queued.
  if (log == LogKind::Verified && checks_.has_direct_alerts(context_.get_host_id(peer.index)))
    return;
  const bool is_followed =
      log == LogKind::Verified || peer.is_flooding() || peer.interest == Interest::Repair;
  if (!is_followed || sync.cursor >= sync.head || sync.is_reply_pending || !sync.offers.empty()) {
    return;
  }
  auto& budget = peer.account->sent_sync_budget;
  if (!await_time(std::max(budget.get_available_time(), peer.account->mute_end_time))) return;
  budget.take_tokens(get_time());
  // Hashing hides the generator's state from the peer.
  SyncRequest request{log, sync.cursor,
                      compute_key(std::to_string(context_.random.draw_integer()))};
  context_.logs[log].summarise_log(request);
  sync.is_reply_pending = true;
  context_.send_message(peer, std::move(request));
}

void LogReceiver::fetch_offers(Peer& peer, LogKind log) {
  FetchRequest request{log, {}};
  auto& offers = peer.link.sync[log].offers;
  std::erase_if(offers, [&](const Offer& offer) {
    return offer.request_time != kNever &&
           !router_.needs_alert(log, offer.record, offer.record_key);
  });
  for (Offer& offer : offers) {
    if (request.sequences.size() == kMaxBatchRecordCount) break;
    const std::string& service = offer.record.claim.service;
    if (log == LogKind::Verified && checks_.has_direct_alerts(offer.record.origin_id, service))
      continue;
    // A first check usually makes other copies needless.
    if (offer.request_time <= get_time() &&
        checks_.is_first_attempt_running(offer.record.alert_id)) {
      if (log == LogKind::Verified && context_.is_service_open(service)) {
        has_postponed_offer_ = true;
        continue;
      }
      offer.request_time = get_time() + kDuplicateFetchDelay;
    }
    if (!await_time(offer.request_time)) continue;
    offer.request_time = kNever;
    request.sequences.push_back(offer.record.sequence);
  }
  if (offers.empty()) offers.shrink_to_fit();
  if (!request.sequences.empty()) context_.send_message(peer, std::move(request));
}

}  // namespace tocsin::overlay
