#include "sim/hostile/lease_attacker.h"

namespace tocsin::hostile {
namespace {

using namespace std::chrono_literals;
using namespace overlay::lease;
using overlay::copy_to_array;

constexpr Duration kMaxReplayDelay = 4s;

// Removes the evidence of other witnesses. Returns false if nothing is left to send.
bool withhold_evidence(Datagram& datagram) {
  if (auto* list = std::get_if<HeartbeatList>(&datagram)) list->heartbeats.clear();
  if (auto* poll = std::get_if<HeartbeatPoll>(&datagram)) poll->heartbeats.clear();
  if (auto* bundle = std::get_if<HeartbeatBundle>(&datagram)) bundle->heartbeats.resize(1);
  return !std::holds_alternative<ForwardedHeartbeats>(datagram) &&
         !std::holds_alternative<StatementBatch>(datagram) &&
         !std::holds_alternative<EpochVotes>(datagram);
}

}  // namespace

void LeaseAttacker::observe_datagram(ByteView payload) {
  if (!falsifies_statements() && behaviour_ != Behaviour::FloodLease) return;
  const Datagram datagram = decode_datagram(payload).value_or(Datagram{});
  if (const auto* request = std::get_if<StatementRequest>(&datagram)) {
    nonce_root_ = request->nonce_root;
  } else if (const auto* list = std::get_if<HeartbeatList>(&datagram)) {
    if (behaviour_ != Behaviour::FloodLease) return;
    for (const Heartbeat& heartbeat : list->heartbeats) {
      if (witness_tags_.size() < UINT8_MAX) witness_tags_.insert(heartbeat.witness_tag);
    }
  }
}

void LeaseAttacker::send_datagram(overlay::HostIndex peer, ByteView payload,
                                  TimePoint current_time) {
  if (behaviour_ == Behaviour::Silent) return;
  Datagram datagram = decode_datagram(payload).value();
  if (behaviour_ == Behaviour::Garble) {
    Bytes garbled(payload);
    for (std::size_t offset = 1 + random_.draw_index(24); offset < garbled.size(); offset += 11) {
      garbled[offset] ^= 0x10;
    }
    return network_.send_datagram(peer, garbled, get_security(datagram));
  }
  if (falsifies_statements()) {
    if (std::holds_alternative<AgreementReply>(datagram)) return;
    if (auto* reply = std::get_if<StatementReply>(&datagram)) falsify_statement(reply->statement);
  }
  if (behaviour_ == Behaviour::Lie) {
    // Late evidence could hide a cut, and a late nonce makes later evidence look old.
    const bool is_request = std::holds_alternative<StatementRequest>(datagram);
    const bool is_batch = std::holds_alternative<StatementBatch>(datagram);
    if (is_request || is_batch || std::holds_alternative<HeartbeatList>(datagram)) {
      saved_datagrams_.push_back(
          {current_time + random_.draw_duration(kMaxReplayDelay), peer, datagram});
    }
    if (is_batch) transmit_datagram(peer, datagram);
    if (is_request) return;
  }
  if (behaviour_ == Behaviour::FloodLease && (std::holds_alternative<HeartbeatPoll>(datagram) ||
                                              std::holds_alternative<StatementDemand>(datagram))) {
    transmit_datagram(peer,
                      StatementDemand{{}, true, {witness_tags_.begin(), witness_tags_.end()}});
    if (std::holds_alternative<StatementDemand>(datagram)) return;
  }
  if (behaviour_ == Behaviour::FloodLease && std::holds_alternative<StatementRequest>(datagram)) {
    witnesses_.insert(peer);
  }
  // A carrier keeps its feeds, so that no honest host of its cell gets them.
  is_carrier_ |= std::holds_alternative<FeedRequest>(datagram);
  if (is_carrier_ && std::holds_alternative<HeartbeatBundle>(datagram)) return;
  if (withhold_evidence(datagram)) transmit_datagram(peer, datagram);
}

void LeaseAttacker::run_attack(TimePoint current_time) {
  std::erase_if(saved_datagrams_, [&](const SavedDatagram& saved) {
    if (saved.send_time <= current_time) transmit_datagram(saved.peer, saved.datagram);
    return saved.send_time <= current_time;
  });
  // Twice a relay's share. More would fill the link without the help of honest hosts.
  for (const overlay::HostIndex witness : witnesses_) {
    const std::uint64_t choice = random_.draw_index(100);
    if (choice < 5) transmit_datagram(witness, StatementRequest{});
    if (choice == 0) transmit_datagram(witness, BoostRequest{});
  }
}

// Half of the liars conceal their new alerts, and the others claim alerts that do not exist.
void LeaseAttacker::falsify_statement(Statement& statement) {
  if (!false_digest_) {
    false_digest_ = statement.content.alert_digest;
    if (behaviour_ == Behaviour::InventDigest || random_.draw_index(2) == 0) {
      false_digest_ = {{random_.draw_integer()}, {random_.draw_integer()}};
    }
  }
  statement.content.alert_digest = *false_digest_;
  statement.content.is_serving = true;
  statement.signature = copy_to_array<Signature>(
      network_.sign_statement(encode_signed_statement(nonce_root_, statement.content)));
}

void LeaseAttacker::transmit_datagram(overlay::HostIndex peer, const Datagram& datagram) {
  network_.send_datagram(peer, encode_datagram(datagram), get_security(datagram));
}

}  // namespace tocsin::hostile
