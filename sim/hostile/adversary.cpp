#include "sim/hostile/adversary.h"

#include <utility>

#include "overlay/fleet_query/datagrams.h"

namespace tocsin::hostile {
namespace {

using namespace std::chrono_literals;
using overlay::HostIndex;
using overlay::LogKind;
using overlay::Record;
using overlay::RecordBatch;

constexpr Duration kAttackInterval = 250ms;
constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 20;
constexpr std::size_t kLargeForgeryBytes = std::size_t{256} << 10;
constexpr std::uint64_t kLargeForgeryPeriod = 16;  // In attacks.
constexpr std::size_t kAlertVersionOffset = 4;
// Starts the last message of every forgery. A random suffix makes each one unique.
constexpr std::string_view kForgeryMarker = "inert-forgery-";

// Spreads the messages over every connection, and refers to replies, listeners and login messages
// that may not exist. Only the marker is bound, so the forgery does not become an exploit.
ScriptLayout forge_layout(const Session& messages, std::uint64_t seed) {
  overlay::RandomGenerator random(seed);
  const auto draw_byte = [&](std::size_t count) {
    return static_cast<std::uint8_t>(random.draw_index(count));
  };
  ScriptLayout layout;
  while (layout.routes.size() < messages.size()) {
    layout.routes.push_back(
        {draw_byte(kMaxScriptConnectionCount), draw_byte(kMaxListenerCount), draw_byte(2) == 0});
  }
  normalise_routes(layout.routes);
  const InputLocation target{static_cast<std::uint32_t>(messages.size() - 1),
                             static_cast<std::uint32_t>(messages.back().size() - 1), 1};
  layout.bindings = {{target,
                      0,
                      {.field_number = draw_byte(4), .extent = ValueExtent::Field},
                      ValueTransform{draw_byte(kValueTransformCount)},
                      draw_byte(2)}};
  return layout;
}

// A collector that withholds omits every report. The others give each host the next report.
Bytes falsify_collection(ByteView payload, Behaviour behaviour) {
  using namespace overlay::fleet_query;
  Datagram datagram = overlay::decode_variant<Datagram>(payload, kFirstType).value();
  if (auto* reply = std::get_if<CollectionReply>(&datagram); reply && !reply->hashes.empty()) {
    std::rotate(reply->hashes.begin(), reply->hashes.begin() + 1, reply->hashes.end());
    if (behaviour == Behaviour::Withhold) reply->hashes.clear();
  }
  return overlay::encode_variant(datagram, kFirstType);
}

}  // namespace

Adversary::Adversary(std::shared_ptr<const AttackInputs> inputs, std::uint64_t random_seed,
                     overlay::NetworkEnvironment& network)
    : inputs_(std::move(inputs)), random_(random_seed), network_(network) {}

void Adversary::activate(Behaviour behaviour, TimePoint current_time) {
  behaviour_ = behaviour;
  lease_attacker_ = std::make_unique<LeaseAttacker>(behaviour, random_.draw_integer(), network_);
  if (behaviour >= Behaviour::InventIndex) {
    const auto hash =
        overlay::wan::compute_index_hash(WanAttacker::make_invented_index(inputs_->target));
    lease_attacker_->set_false_digest({hash, hash});
  }
  attack_time_ = current_time_ = current_time;
  set_timer(node_deadline_);
}

void Adversary::handle_connected(overlay::Node& node, HostIndex peer, TimePoint current_time) {
  current_time_ = current_time;
  victims_[peer] = {};
  node.handle_connected(peer, current_time);
  if (behaviour_ == Behaviour::Reconnect) send_record(peer, make_forgery(inputs_->forged_alerts));
}

void Adversary::handle_disconnected(overlay::Node& node, HostIndex peer, TimePoint current_time) {
  current_time_ = current_time;
  victims_.erase(peer);
  node.handle_disconnected(peer, current_time);
}

void Adversary::handle_message(overlay::Node& node, HostIndex peer, ByteView encoding,
                               TimePoint current_time) {
  current_time_ = current_time;
  if (behaviour_) {
    const auto message = overlay::decode_message(encoding).value_or(overlay::Message{});
    if (const auto* batch = std::get_if<RecordBatch>(&message)) return observe_records(*batch);
    if (const auto* unchecked = std::get_if<overlay::UncheckedAlert>(&message))
      return observe_records({.records = {unchecked->record}});
    if (const auto* request = std::get_if<overlay::SyncRequest>(&message)) {
      return answer_sync_request(peer, *request);
    }
  }
  static_cast<void>(node.handle_message(peer, encoding, current_time));
}

void Adversary::handle_datagram(overlay::Node& node, std::optional<HostIndex> sender,
                                ByteView payload, TimePoint current_time) {
  current_time_ = current_time;
  if (lease_attacker_ && overlay::lease::is_lease_datagram(payload)) {
    lease_attacker_->observe_datagram(payload);
  }
  if (behaviour_ && overlay::wan::is_wan_datagram(payload) &&
      !WanAttacker::joins_stripes(payload, *behaviour_)) {
    if (auto record = WanAttacker::extract_record(payload)) observe_records({.records = {*record}});
    if (behaviour_ >= Behaviour::InventIndex && sender) {
      wan_attacker_.answer_catch_up(*sender, payload, inputs_->target, *behaviour_);
    }
    return;
  }
  node.handle_datagram(sender, payload, current_time);
}

void Adversary::handle_timer(overlay::Node& node, TimePoint current_time) {
  current_time_ = current_time;
  node.handle_timer(current_time);
  if (current_time < attack_time_) return;
  attack_time_ = current_time + kAttackInterval / 2 + random_.draw_duration(kAttackInterval);
  run_attack(node);
  set_timer(node_deadline_);
}

void Adversary::disconnect_peer(HostIndex peer) {
  victims_.erase(peer);
  network_.disconnect_peer(peer);
}

void Adversary::send_message(HostIndex peer, ByteView encoding) {
  if (!behaviour_) return network_.send_message(peer, encoding);
  if (behaviour_ == Behaviour::Silent) return;
  overlay::Message message = overlay::decode_message(encoding).value();
  if (std::holds_alternative<RecordBatch>(message) ||
      std::holds_alternative<overlay::UncheckedAlert>(message) ||
      std::holds_alternative<overlay::TestAlert>(message)) {
    return;
  }
  if (!rewrite_message(peer, message)) return network_.send_message(peer, encoding);
  network_.send_message(peer, overlay::encode_message(message));
}

void Adversary::send_datagram(HostIndex peer, ByteView payload, DatagramSecurity security) {
  if (overlay::wan::is_wan_datagram(payload)) {
    return wan_attacker_.send_datagram(peer, payload, security, behaviour_);
  }
  if (lease_attacker_ && overlay::lease::is_lease_datagram(payload)) {
    return lease_attacker_->send_datagram(peer, payload, current_time_);
  }
  if (behaviour_ == Behaviour::Silent) return;
  if (!behaviour_ || !overlay::fleet_query::is_query_datagram(payload))
    return network_.send_datagram(peer, payload, security);
  network_.send_datagram(peer, falsify_collection(payload, *behaviour_), security);
}

void Adversary::set_timer(TimePoint deadline) {
  node_deadline_ = deadline;
  network_.set_timer(std::min(deadline, attack_time_));
}

void Adversary::observe_records(const RecordBatch& batch) {
  for (const Record& record : batch.records) {
    if (record.claim.build_id != inputs_->target.build_id ||
        record.encoded_alert.find(kForgeryMarker) != Bytes::npos ||
        !decode_alert(record.encoded_alert)) {
      continue;
    }
    const bool is_new_bug = !observed_record_ || observed_record_->claim != record.claim;
    if (!observed_record_) first_bug_id_ = record.claim.bug_id;
    observed_record_ = record;
    if (is_new_bug && race_budget_.try_take_tokens(current_time_)) {
      attack_time_ = current_time_;
      set_timer(node_deadline_);
    }
  }
}

void Adversary::answer_sync_request(HostIndex peer, const overlay::SyncRequest& request) {
  if (request.log != LogKind::Verified || !victims_.contains(peer)) return;
  if (auto record = make_attack_record()) send_record(peer, std::move(*record), true);
}

bool Adversary::rewrite_message(HostIndex peer, overlay::Message& message) {
  auto* pong = std::get_if<overlay::Pong>(&message);
  if (pong != nullptr) pong->heads = {victims_[peer], 0};
  return pong != nullptr;
}

void Adversary::run_attack(overlay::Node& node) {
  lease_attacker_->run_attack(current_time_);
  const std::optional<Record> record = make_attack_record();
  if (record) wan_attacker_.send_record(*record);
  if (record && behaviour_ == Behaviour::Lie) wan_attacker_.request_uploads(record->claim);
  for (const auto& [peer, head] : victims_) {
    if (record) send_record(peer, *record);
    if (behaviour_ == Behaviour::Garble) send_garbled_record(peer);
  }
  if (behaviour_ == Behaviour::Reconnect) reconnect_to_victim(node);
  if (behaviour_ == Behaviour::ForgeUnchecked) send_unchecked_forgery();
  if (behaviour_ == Behaviour::ForgeStripes && random_.draw_index(kLargeForgeryPeriod) == 0)
    publish_large_forgery(node);
}

void Adversary::send_unchecked_forgery() {
  Record record = make_forgery(inputs_->forged_alerts);
  record.sequence = 1;
  wan_attacker_.send_unchecked_alert(record);
  const Bytes message = overlay::encode_message(overlay::UncheckedAlert{std::move(record)});
  for (const auto& [peer, head] : victims_) network_.send_message(peer, message);
}

// The Node sends the stripes, and send_datagram() drops the rest of its flood.
void Adversary::publish_large_forgery(overlay::Node& node) {
  Alert alert = inputs_->forged_alerts.front();
  alert.layout = {};
  Bytes& filler = alert.messages.emplace_back(kForgeryMarker);
  while (filler.size() < kLargeForgeryBytes) append_big_endian(filler, random_.draw_integer());
  Record record = make_record(alert);
  record.claim.bug_id.bytes = record.alert_id.bytes;
  node.publish_alert(record.claim, std::move(record.encoded_alert), current_time_);
  node.handle_filter_enforced(record.claim, current_time_);
}

Record Adversary::make_unknown_format_record() {
  Record record = make_forgery(inputs_->forged_alerts);
  record.encoded_alert[kAlertVersionOffset] = kMaxAlertVersion + 1;
  if (random_.draw_index(kLargeForgeryPeriod) == 0) record.encoded_alert.resize(kMaxSessionBytes);
  record.alert_id = compute_alert_id(record.encoded_alert);
  record.signature = network_.sign_statement(overlay::encode_statement(record));
  record.encoded_alert =
      overlay::compress_alert(record.encoded_alert).value_or(record.encoded_alert);
  return record;
}

void Adversary::reconnect_to_victim(overlay::Node& node) {
  if (victims_.empty()) return;
  const auto offset = static_cast<std::ptrdiff_t>(random_.draw_index(victims_.size()));
  const HostIndex peer = std::next(victims_.begin(), offset)->first;
  disconnect_peer(peer);
  node.handle_disconnected(peer, current_time_);
  network_.connect_peer(peer);
}

void Adversary::send_garbled_record(HostIndex peer) {
  if (!observed_record_) return;
  Alert alert = decode_alert(observed_record_->encoded_alert).value();
  for (Bytes& message : alert.messages) std::reverse(message.begin(), message.end());
  Record record = make_forgery({alert});
  const std::uint64_t style = random_.draw_index(8);
  if (style == 0) return network_.send_message(peer, "\xff\xff\xff");
  if (style == 1) record.alert_id = observed_record_->alert_id;
  send_record(peer, std::move(record));
}

void Adversary::send_record(HostIndex peer, Record record, bool is_sync_reply) {
  const auto victim = victims_.find(peer);
  if (victim == victims_.end() || network_.get_queued_bytes(peer) > kMaxQueuedBytes) return;
  const std::uint64_t head = record.sequence = ++victim->second;
  network_.send_message(
      peer, overlay::encode_message(RecordBatch{
                LogKind::Verified, head - 1, head, head, is_sync_reply, {std::move(record)}}));
}

std::optional<Record> Adversary::make_attack_record() {
  if (behaviour_ == Behaviour::Forge || behaviour_ == Behaviour::Reconnect) {
    return make_forgery(inputs_->forged_alerts);
  }
  if (behaviour_ == Behaviour::ForgeHanging || behaviour_ == Behaviour::Collude) {
    return make_forgery(inputs_->hanging_alerts.empty() ? inputs_->forged_alerts
                                                        : inputs_->hanging_alerts);
  }
  if (behaviour_ == Behaviour::ForgeRelayed) {
    Record record = make_forgery(inputs_->forged_alerts);
    record.claim.build_id.bytes = record.alert_id.bytes;
    record.is_contested = true;
    record.signature = network_.sign_statement(overlay::encode_statement(record));
    return record;
  }
  if (behaviour_ == Behaviour::ForgeFormat) return make_unknown_format_record();
  if (behaviour_ == Behaviour::Lie) {
    Record offer = make_forgery(inputs_->forged_alerts);
    if (observed_record_ && random_.draw_index(2) == 0) offer.alert_id = observed_record_->alert_id;
    offer.encoded_alert.clear();
    return offer;
  }
  if (behaviour_ != Behaviour::FloodVariants || !observed_record_) return std::nullopt;
  const auto& variants = inputs_->valid_alerts;
  if (variants.empty()) return make_record(decode_alert(observed_record_->encoded_alert).value());
  Record record = make_record(variants[random_.draw_index(variants.size())]);
  record.claim.bug_id = inputs_->bug_id.value_or(first_bug_id_);
  return record;
}

Record Adversary::make_forgery(const std::vector<Alert>& templates) {
  // Colluders on one machine share its clock.
  overlay::RandomGenerator shared_random(current_time_.time_since_epoch() / kAttackInterval);
  overlay::RandomGenerator& random = behaviour_ == Behaviour::Collude ? shared_random : random_;
  Alert alert = templates[random.draw_index(templates.size())];
  const std::uint64_t nonce = random.draw_integer();
  alert.messages.push_back(fmt::format("{}{:x}", kForgeryMarker, nonce));
  alert.layout = nonce % 2 == 0 ? forge_layout(alert.messages, nonce) : ScriptLayout();
  Record record = make_record(alert);
  if (inputs_->signs_forgeries)
    record.signature = network_.sign_statement(overlay::encode_statement(record));
  return record;
}

Record Adversary::make_record(const Alert& alert) const {
  const BugId bug_id =
      observed_record_ ? observed_record_->claim.bug_id : inputs_->bug_id.value_or(BugId{});
  Record record{.claim = {alert.service, inputs_->target.build_id, bug_id},
                .encoded_alert = encode_alert(alert)};
  record.alert_id = compute_alert_id(record.encoded_alert);
  return record;
}

}  // namespace tocsin::hostile
