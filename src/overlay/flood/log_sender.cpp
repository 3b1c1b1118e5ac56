#include "overlay/flood/log_sender.h"

#include <algorithm>
#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

// In a site that is 60% hostile, one host in 3,500 has no honest neighbour. By then most other
// peers have the alert, so few fetch it.
constexpr Duration kRepairLinkDelay = 20ms;
// Repair waits until the flood is over.
constexpr Duration kMinRepairDelay = 500ms;
constexpr Duration kRepairJitter = 1200ms;
constexpr Duration kFullLinkRetryDelay = 50ms;
constexpr std::size_t kMaxRequestedSequenceCount = 2 * kMaxBatchRecordCount;
constexpr std::size_t kMaxInitialOfferCount = 4;
constexpr std::size_t kMaxPeerCheckCount = 64;
// With this many links, one host in 16,000 is the source of all, and so waits for a proof.
constexpr std::size_t kMinDirectedPeerCount = 14;
constexpr std::array kLogKinds{LogKind::Verified, LogKind::Relayed};

// A peer that has proved the claim of a verified record needs another variant only to relay it.
bool has_equivalent_record(const Peer& peer, const Record& record, std::uint64_t claim_key) {
  const SyncState& sync = peer.link.sync.verified;
  return sync.received_claim_key == claim_key &&
         (record.signature.empty() ||
          sync.received_alert_key == std::hash<AlertId>{}(record.alert_id));
}

// True at exactly one end of each link.
bool is_link_source(HostId own_id, HostId peer_id, std::uint64_t alert_key) {
  return (mix_bits(own_id ^ peer_id ^ alert_key) % 2 == 0) == (own_id < peer_id);
}

// A peer closes the link over an alert that it cannot decode, and mutes the sender.
bool can_decode_alert(const Peer& peer, ByteView encoded_alert) {
  return is_universal_alert(encoded_alert) ||
         get_alert_version(encoded_alert) <= peer.link.max_alert_version;
}

}  // namespace

void LogSender::push_newest_record(LogKind log, const Bytes& encoded_alert,
                                   bool is_in_origin_site) {
  const std::uint64_t head = context_.logs[log].get_head();
  Record record = context_.logs[log].find_record(head).value();
  record.is_in_origin_site = is_in_origin_site;
  if (record.signature.empty()) {
    // A fleet with one build never relays, so only the origin of an alert pays for a signature.
    const std::uint64_t build_key = compute_build_key(record.claim.service, record.claim.build_id);
    const auto may_relay = [&](const Peer& peer) {
      return peer.is_flooding() && !peer.runs_build(build_key);
    };
    if (!bridged_services_.empty() || may_be_unknown_to_peers(encoded_alert) ||
        context_.peers.count_peers(may_relay) > 0) {
      context_.sign_record(log, record);
    }
  }
  const std::optional<Bytes> compressed_alert = compress_alert(encoded_alert);
  if (is_in_origin_site && (compressed_alert ? *compressed_alert : encoded_alert).size() >
                               context_.settings.max_wan_push_bytes)
    origin_site_sequence_ = head;
  std::array<Bytes, 2> messages;  // Plain and compressed, on demand.
  const std::uint64_t alert_key = std::hash<AlertId>{}(record.alert_id);
  const std::uint64_t claim_key = compute_claim_key(record.claim);

  for (const auto& peer : context_.peers) {
    if (!peer->is_flooding()) continue;
    SyncState& sync = peer->link.sync[log];
    const bool has_alert = sync.received_alert_key == alert_key;
    if (log == LogKind::Verified && try_omit_proof(*peer, record, claim_key)) continue;
    const bool is_compressed = compressed_alert && peer->link.is_extended;
    const Bytes& transferred_alert = is_compressed ? *compressed_alert : encoded_alert;
    if (has_alert || !can_decode_alert(*peer, encoded_alert) ||
        transferred_alert.size() > context_.settings.max_wan_push_bytes ||
        context_.network.get_queued_bytes(peer->index) >= kSendWatermarkBytes) {
      send_offers(*peer, log);
    } else {
      Bytes& message = messages[is_compressed ? 1 : 0];
      if (message.empty()) {
        record.encoded_alert = transferred_alert;
        message = encode_message(RecordBatch{log, head - 1, head, head, false, {record}});
      }
      sync.announced_head = head;
      context_.send_encoded_message(*peer, message);
    }
  }
  if (log == LogKind::Verified) schedule_repair_link_offers(record.alert_id);
  schedule_repair();
}

bool LogSender::try_omit_proof(const Peer& peer, const Record& record, std::uint64_t claim_key) {
  if (has_equivalent_record(peer, record, claim_key)) return true;
  const auto check = peer_checks_.find(context_.get_host_id(peer.index));
  // The peer may have ignored a false claim of a known bug, and may have to relay a signed record.
  if (check == peer_checks_.end() || check->second.alert_id != record.alert_id ||
      check->second.claim_key != claim_key || !record.signature.empty())
    return false;
  check->second.omitted_claim_key = claim_key;
  return true;
}

void LogSender::schedule_repair_link_offers(const AlertId& alert_id) {
  // Peers that got the alert unchecked need about as long for their checks as this host did, and
  // as long again for their filters. An earlier offer only takes CPU time from those.
  const Duration check_duration =
      alert_id == unchecked_alert_id_ ? get_time() - unchecked_push_time_ : Duration();
  repair_link_time_ =
      std::min(repair_link_time_,
               get_time() + std::clamp(2 * check_duration, kRepairLinkDelay, kMinRepairDelay));
  schedule_run(repair_link_time_);
}

void LogSender::push_unchecked_alert(const Record& record, HostIndex sender) {
  const std::uint64_t build_key = compute_build_key(record.claim.service, record.claim.build_id);
  const Bytes message = encode_message(UncheckedAlert{record});
  unchecked_alert_id_ = record.alert_id;
  unchecked_push_time_ = get_time();
  const std::uint64_t alert_key = std::hash<AlertId>{}(record.alert_id);
  const std::vector<Peer*> peers = context_.peers.select_peers([&](const Peer& peer) {
    return peer.is_flooding() && peer.link.is_extended && peer.runs_build(build_key);
  });
  for (Peer* peer : peers) {
    if (peer->index == sender || peer->link.sync.verified.received_alert_key == alert_key ||
        context_.network.get_queued_bytes(peer->index) >= kSendWatermarkBytes ||
        (peers.size() >= kMinDirectedPeerCount &&
         !is_link_source(context_.get_host_id(context_.self), context_.get_host_id(peer->index),
                         alert_key)))
      continue;
    context_.send_encoded_message(*peer, message);
    record_peer_check(*peer, record);
  }
}

void LogSender::request_proof(Peer& peer) {
  context_.send_message(
      peer, RecordBatch{.log = LogKind::Verified, .head = context_.logs.verified.get_head()});
}

void LogSender::request_proofs() {
  for (const auto& peer : context_.peers) {
    if (peer->is_flooding()) request_proof(*peer);
  }
}

void LogSender::record_peer_check(const Peer& peer, const Record& record) {
  if (peer_checks_.size() == kMaxPeerCheckCount) {
    std::erase_if(peer_checks_, [this](const auto& entry) {
      const auto index = context_.membership->find_host(entry.first);
      return !index || context_.peers.find_peer(*index) == nullptr;
    });
    if (peer_checks_.size() == kMaxPeerCheckCount) return;
  }
  PeerCheck& check = peer_checks_[context_.get_host_id(peer.index)];
  check.alert_id = record.alert_id;
  check.claim_key = compute_claim_key(record.claim);
}

void LogSender::handle_verified_batch(Peer& peer) {
  const auto check = peer_checks_.extract(context_.get_host_id(peer.index));
  if (check && check.mapped().omitted_claim_key &&
      check.mapped().omitted_claim_key != peer.link.sync.verified.received_claim_key) {
    send_offers(peer, LogKind::Verified);
  }
}

void LogSender::announce_records(LogKind log) {
  for (const auto& peer : context_.peers) {
    if (peer->is_flooding()) send_offers(*peer, log);
  }
  schedule_repair();
}

void LogSender::include_other_builds(const ServiceKeys& service) {
  if (std::count(bridged_services_.begin(), bridged_services_.end(), service) == 0) {
    bridged_services_.push_back(service);
  }
}

void LogSender::handle_link_ready(Peer& peer) {
  peer_checks_.erase(context_.get_host_id(peer.index));
  // Offering a short log saves catch-up one round trip. The first pong carries both heads.
  if (context_.logs.verified.get_head() <= kMaxInitialOfferCount)
    send_offers(peer, LogKind::Verified);
  for (const LogKind log : kLogKinds) {
    peer.link.sync[log].announced_head = context_.logs[log].get_head();
  }
}

void LogSender::handle_ping(Peer& peer) {
  const std::uint64_t head = context_.logs.verified.get_head();
  if (head - peer.link.sync.verified.announced_head <= kMaxInitialOfferCount) {
    send_offers(peer, LogKind::Verified);
  }
}

void LogSender::announce_heads(Peer& peer) {
  for (const LogKind log : kLogKinds) {
    const std::uint64_t head = context_.logs[log].get_head();
    if (std::exchange(peer.link.sync[log].announced_head, head) != head) {
      context_.send_message(peer, RecordBatch{.log = log, .head = head});
    }
  }
}

void LogSender::handle_sync_request(Peer& peer, SyncRequest request) {
  const LogKind log = request.log;
  peer.link.sync[log].unanswered_request = std::make_unique<SyncRequest>(std::move(request));
  answer_requests(peer, log);
}

Result<> LogSender::handle_fetch_request(Peer& peer, const FetchRequest& request) {
  auto& sequences = peer.link.sync[request.log].requested_sequences;
  sequences.insert(sequences.end(), request.sequences.begin(), request.sequences.end());
  if (sequences.size() > kMaxRequestedSequenceCount) {
    return make_error("requested_sequence_count={} exceeds the limit of {}", sequences.size(),
                      kMaxRequestedSequenceCount);
  }
  answer_requests(peer, request.log);
  return {};
}

void LogSender::run() {
  if (await_time(repair_link_time_)) offer_proofs_over_repair_links();
  if (await_time(repair_time_)) send_repair_offers();
  for (const auto& peer : context_.peers) {
    for (const LogKind log : kLogKinds) answer_requests(*peer, log);
  }
}

void LogSender::schedule_repair() {
  if (repair_time_ != kNever) return;
  repair_time_ = get_time() + kMinRepairDelay + context_.random.draw_duration(kRepairJitter);
  schedule_run(repair_time_);
}

void LogSender::send_repair_offers() {
  repair_time_ = kNever;
  for (const auto& peer : context_.peers) {
    const bool is_interested = peer->link.remote_state.interest >= Interest::Repair;
    const bool is_bridge = std::ranges::any_of(
        bridged_services_, [&](const ServiceKeys& keys) { return peer->runs_other_build(keys); });
    if (is_interested || is_bridge) send_offers(*peer, LogKind::Verified);
    if (is_interested) send_offers(*peer, LogKind::Relayed);
  }
  bridged_services_.clear();
}

void LogSender::offer_proofs_over_repair_links() {
  repair_link_time_ = kNever;
  const Record record = context_.logs.verified.get_entries().back().to_offer();
  const std::uint64_t claim_key = compute_claim_key(record.claim);
  for (const auto& peer : context_.peers) {
    if (peer->link.remote_state.interest == Interest::Repair && !peer->is_flooding() &&
        !has_equivalent_record(*peer, record, claim_key)) {
      send_offers(*peer, LogKind::Verified);
    }
  }
}

void LogSender::send_offers(Peer& peer, LogKind log) {
  const std::uint64_t head = context_.logs[log].get_head();
  const std::uint64_t after_sequence = std::exchange(peer.link.sync[log].announced_head, head);
  if (after_sequence == head || peer.is_remote) return;
  if (head - after_sequence <= kMaxBatchRecordCount) {
    context_.send_message(peer, context_.logs[log].list_offers({log, after_sequence}));
  } else {
    // The peer probably holds most of them, which a sync request finds out more cheaply.
    context_.send_message(peer, RecordBatch{.log = log, .head = head});
  }
}

void LogSender::answer_requests(Peer& peer, LogKind log) {
  if (peer.is_remote) return;
  SyncState& sync = peer.link.sync[log];
  while (sync.unanswered_request || !sync.requested_sequences.empty()) {
    if (context_.network.get_queued_bytes(peer.index) >= kSendWatermarkBytes) {
      schedule_run(kFullLinkRetryDelay);
      return;
    }
    Account& account = *peer.account;
    if (sync.unanswered_request) {
      if (!await_time(account.answered_sync_budget.get_available_time())) return;
      account.answered_sync_budget.take_tokens(get_time());
      RecordBatch batch =
          context_.logs[log].list_offers(*std::exchange(sync.unanswered_request, {}));
      batch.is_sync_reply = true;
      sync.announced_head = batch.head;
      context_.send_message(peer, std::move(batch));
    } else {
      if (!await_time(account.upload_budget.get_available_time())) return;
      const Bytes message =
          encode_message(load_requested_records(peer, log, sync.requested_sequences));
      account.upload_budget.take_tokens(get_time(), count_tokens(message.size()));
      context_.send_encoded_message(peer, message);
    }
  }
}

RecordBatch LogSender::load_requested_records(const Peer& peer, LogKind log,
                                              std::vector<std::uint64_t>& sequences) {
  RecordBatch batch{.log = log};
  std::size_t byte_count = 0;
  auto sequence = sequences.begin();
  for (; sequence != sequences.end() && byte_count < kSendWatermarkBytes &&
         batch.records.size() + batch.missing_sequences.size() < kMaxBatchRecordCount;
       ++sequence) {
    std::optional<Record> record = context_.load_record(log, *sequence);
    if (!record || !can_decode_alert(peer, record->encoded_alert)) {
      batch.missing_sequences.push_back(*sequence);
      continue;
    }
    const std::uint64_t build_key =
        compute_build_key(record->claim.service, record->claim.build_id);
    if (!peer.runs_build(build_key) || may_be_unknown_to_peers(record->encoded_alert))
      context_.sign_record(log, *record);
    record->is_in_origin_site = log == LogKind::Verified && *sequence == origin_site_sequence_;
    byte_count += record->encoded_alert.size();
    if (auto compressed_alert = compress_alert(record->encoded_alert);
        compressed_alert && peer.link.is_extended) {
      record->encoded_alert = std::move(*compressed_alert);
    }
    batch.records.push_back(std::move(*record));
  }
  sequences.erase(sequences.begin(), sequence);
  return batch;
}

}  // namespace tocsin::overlay
