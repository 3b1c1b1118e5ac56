#include "overlay/flood/alert_router.h"

#include <utility>

namespace tocsin::overlay {
namespace {

Result<Alert> decode_record_alert(const Record& record) {
  TOCSIN_ASSIGN_OR_RETURN(alert, decode_alert(record.encoded_alert));
  if (alert.service != record.claim.service) {
    return make_error("alert has service={}, but its claim has service={}", alert.service,
                      record.claim.service);
  }
  return alert;
}

}  // namespace

bool AlertRouter::needs_alert(LogKind log, const Record& offer, std::uint64_t record_key) {
  detect_known_bug(offer);
  if (log == LogKind::Relayed && submitted_statements_.get_value(record_key ^ offer.origin_id))
    return false;
  const bool has_newer_format = newer_format_alerts_.get_value(offer.alert_id);
  if (has_newer_format) accept_newer_format(offer);
  const bool needs_check = !has_newer_format && checks_.needs_alert(offer);
  if (!context_.membership->find_host(offer.origin_id)) return needs_check;
  const bool needs_relay = should_relay(offer) && relay_.needs_record(offer, record_key);
  if (log == LogKind::Verified || !context_.is_service_open(offer.claim.service) ||
      is_build_nearby(offer.claim))
    return needs_check || needs_relay;
  // Neighbours together offer far more than either queue drains. Fetching only what a queue can
  // soon use keeps transfers and signature checks independent of the number of forgers.
  return (needs_check && !checks_.is_behind_backlog(offer)) ||
         (needs_relay && !relay_.is_behind_backlog(offer));
}

Result<bool> AlertRouter::route_record(HostIndex sender, AlertSource sender_type, LogKind log,
                                       Record record) {
  const bool is_relayed = log == LogKind::Relayed;
  const AlertSource source = is_relayed ? AlertSource::Relay : sender_type;
  if (!is_relayed && checks_.is_suspended(record, source)) return false;
  const bool has_known_origin = !is_relayed || context_.membership->find_host(record.origin_id);
  if (is_relayed && !needs_alert(log, record, compute_record_key(record))) {
    ++context_.counters.duplicate_alert_count;
    return true;
  }
  TOCSIN_RETURN_IF_ERROR(restore_alert(sender, record));
  const bool has_newer_format = has_unknown_format(record.encoded_alert);
  if (has_newer_format) accept_newer_format(record);
  detect_known_bug(record);
  TOCSIN_ASSIGN_OR_RETURN(alert, has_newer_format ? Alert() : decode_record_alert(record));
  const bool is_relayable = has_known_origin && !record.signature.empty() && should_relay(record);
  const std::uint64_t record_key = is_relayed || is_relayable ? compute_record_key(record) : 0;
  const bool needs_relay = is_relayable && relay_.needs_record(record, record_key);
  if (((is_relayed && has_known_origin) || needs_relay) && !has_valid_signature(record)) {
    return make_error("alert_id={} has an invalid signature", record.alert_id.to_hex());
  }
  if (needs_relay) relay_.submit_record(record, record_key, source == AlertSource::ChosenPeer);
  if (has_newer_format) return true;
  const std::uint64_t statement_key = record_key ^ record.origin_id;
  // An unknown origin is no fault of the sender, whose roster may be newer or older. Its signature
  // cannot be checked, so such alerts are charged to a second account of their sender.
  if (!has_known_origin) record.origin_id = mix_bits(~context_.get_host_id(sender));
  const bool is_accepted = checks_.submit_alert(record, std::move(alert), source,
                                                is_relayable && relay_.has_record(record_key));
  if (is_relayed) submitted_statements_[statement_key] = is_accepted;
  // A relayed alert that does not fit is dropped: its origin is over its quota.
  return is_accepted || is_relayed;
}

Result<> AlertRouter::route_unchecked_alert(HostIndex sender, Record record) {
  if (!checks_.needs_unchecked_alert(record, context_.get_host_id(sender))) return {};
  TOCSIN_RETURN_IF_ERROR(restore_alert(sender, record));
  if (has_unknown_format(record.encoded_alert)) return {};
  TOCSIN_ASSIGN_OR_RETURN(alert, decode_record_alert(record));
  checks_.submit_unchecked_alert(std::move(record), std::move(alert), context_.get_host_id(sender));
  return {};
}

Result<> AlertRouter::restore_alert(HostIndex sender, Record& record) {
  const std::size_t transferred_bytes = record.encoded_alert.size();
  TOCSIN_RETURN_IF_ERROR(decompress_alert(record.encoded_alert));
  record.alert_bytes = record.encoded_alert.size();
  if (record.alert_bytes > transferred_bytes) {
    context_.get_account(context_.get_host_id(sender))
        .message_budget.take_tokens(context_.current_time, count_tokens(record.alert_bytes));
  }
  if (compute_alert_id(record.encoded_alert) == record.alert_id) return {};
  return make_error("alert_id={} does not match the alert", record.alert_id.to_hex());
}

void AlertRouter::detect_known_bug(const Record& record) {
  if (!context_.runs_claimed_build(record.claim) &&
      checks_.get_verdicts().is_verified(compute_alert_key(record.alert_id),
                                         record.claim.service)) {
    checks_.mark_as_known_bug(compute_claim_key(record.claim));
  }
}

void AlertRouter::accept_newer_format(const Record& record) {
  newer_format_alerts_[record.alert_id] = true;
  if (context_.find_service(record.claim.service) == nullptr) return;
  newer_format_services_.insert(record.claim.service);
  checks_.get_verdicts().mark_as_resolved(record.alert_id, compute_claim_key(record.claim));
}

std::vector<std::string> AlertRouter::list_newer_format_services() const {
  std::vector<std::string> names;
  std::ranges::copy_if(newer_format_services_, std::back_inserter(names),
                       [&](const std::string& name) { return context_.find_service(name); });
  return names;
}

void AlertRouter::relay_covered_record(const Record& record) {
  if (record.signature.empty()) return;
  const ServiceKeys& keys = context_.find_service(record.claim.service)->keys;
  if (context_.peers.count_peers([&](const Peer& peer) { return peer.runs_other_build(keys); }) ==
      0) {
    return;
  }
  const std::uint64_t record_key = compute_record_key(record);
  if (relay_.needs_record(record, record_key) && has_valid_signature(record)) {
    relay_.submit_record(record, record_key);
  }
}

void AlertRouter::resubmit_relayed_log() {
  submitted_statements_ = {};
  for (const AlertLog::Entry& entry : context_.logs.relayed.get_entries()) {
    const Record record = entry.to_record();
    if (has_unknown_format(record.encoded_alert)) {
      accept_newer_format(record);
      continue;
    }
    submitted_statements_[compute_record_key(record) ^ record.origin_id] = checks_.submit_alert(
        record, decode_alert(record.encoded_alert).value(), AlertSource::Relay, true);
  }
}

void AlertRouter::add_stored_alert(const VerifiedAlert& alert) {
  const std::uint64_t claim_key = compute_claim_key(alert.claim);
  checks_.add_stored_alert(alert.alert_id, alert.claim, claim_key);
  append_verified_record({.alert_id = alert.alert_id, .claim = alert.claim}, claim_key);
}

bool AlertRouter::publish_record(Record record) {
  checks_.add_proof(record.alert_id, record.claim);
  const Bytes encoded_alert = std::exchange(record.encoded_alert, {});
  record.alert_bytes = encoded_alert.size();
  record.is_contested = checks_.has_seen_forgery();
  const std::uint64_t claim_key = compute_claim_key(record.claim);
  if (!append_verified_record(record, claim_key)) return false;
  sender_.push_newest_record(LogKind::Verified, encoded_alert, record.is_in_origin_site);
  return true;
}

bool AlertRouter::append_verified_record(Record record, std::uint64_t claim_key) {
  const std::uint64_t record_key = mix_bits(claim_key) ^ std::hash<AlertId>{}(record.alert_id);
  if (!context_.settings.is_flooding_enabled || !verified_record_keys_.insert(record_key).second) {
    return false;
  }
  record.origin_id = context_.get_host_id(context_.self);
  // Hosts prove a bug with different variants, so logs are reconciled by claim.
  AlertLog& log = context_.logs.verified;
  log.append_record(record, log.contains_key(claim_key) ? record_key : claim_key);
  return true;
}

bool AlertRouter::is_build_nearby(const Claim& claim) const {
  const std::uint64_t build_key = compute_build_key(claim.service, claim.build_id);
  return context_.runs_claimed_build(claim) || context_.peers.count_peers([&](const Peer& peer) {
    return peer.runs_build(build_key);
  }) > 0;
}

bool AlertRouter::should_relay(const Record& record) const {
  // After a restart, each build's claim for each stored alert would be relayed again.
  if (!context_.is_service_open(record.claim.service) &&
      checks_.get_verdicts().is_verified(compute_alert_key(record.alert_id))) {
    return false;
  }
  return !context_.can_prove_claim(record.claim) || newer_format_alerts_.get_value(record.alert_id);
}

bool AlertRouter::has_valid_signature(const Record& record) const {
  const auto origin = context_.membership->find_host(record.origin_id);
  return origin &&
         context_.network.verify_statement(*origin, encode_statement(record), record.signature);
}

}  // namespace tocsin::overlay
