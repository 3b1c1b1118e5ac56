#include "overlay/lease/committee_election.h"

#include <limits>
#include <utility>

namespace tocsin::overlay::lease {
namespace {

// For each epoch that a host tries, and before the first: a restarted fleet opens within it.
constexpr std::size_t kTicksPerAttempt = 10s / kTick;
// From all voters of one cell, which is 0.15 Mbit/s.
constexpr std::size_t kCellVotesPerTick = 36;
constexpr std::size_t kMaxVotesPerTick = kMaxWitnessCount / kTicksPerAttempt + 1;
constexpr Duration kCellAnnouncementInterval = 500ms;
// Most receivers have the epoch already, and only the first that asks gets the proof.
constexpr std::size_t kAnnouncedHostCount = 4;

}  // namespace

void CommitteeElection::run_tick() {
  if (state_.get_layout().get_committee_count() == 1) return;
  // A new roster returns to the first committee, which must be replaced before the handover ends.
  const bool has_quorum =
      state_.table.compute_deadline(state_.table.get_committees().front()) > context_.current_time;
  stalled_tick_count_ = has_quorum ? 0 : stalled_tick_count_ + 1;
  if (stalled_tick_count_ >= kTicksPerAttempt) send_own_votes();
  // Hostile hosts can show a proof to one cell alone, which may have no honest witness.
  if (state_.epoch > 0 && (is_current_witness() || state_.is_relay(context_.self)))
    announce_epoch();
}

void CommitteeElection::observe_epoch(HostIndex host, Epoch epoch) {
  if (epoch > state_.epoch &&
      (context_.membership->is_same_site(context_.self, host) ||
       remote_request_limiter_.try_add_cost(context_.current_time, 5s, 10s))) {
    state_.send_datagram(host, EpochNotice{state_.epoch});
  }
}

void CommitteeElection::handle_notice(HostIndex host, const EpochNotice& notice) {
  observe_epoch(host, notice.epoch);
  if (notice.epoch >= state_.epoch) return;
  if (std::ranges::count(announced_hosts_, host) > 0) {
    announced_hosts_.clear();
  } else if (!context_.membership->is_same_site(context_.self, host) ||
             !local_limiter_.try_add_cost(context_.current_time, 1ms, 1s)) {
    return;
  }
  EpochVotes message{state_.epoch};
  for (const auto& [witness_index, signature] : votes_[state_.epoch]) {
    if (message.votes.size() == kMaxVoteCount) {
      state_.send_datagram(host, std::exchange(message, {state_.epoch}));
    }
    message.votes.push_back({witness_index, signature});
  }
  state_.send_datagram(host, std::move(message));
}

void CommitteeElection::handle_votes(HostIndex host, const EpochVotes& message) {
  if (message.epoch <= state_.epoch || context_.current_time < mute_end_times_.get_value(host)) {
    return;
  }
  const auto& witnesses = state_.get_layout().get_committee(message.epoch).witnesses;
  const Bytes signed_vote = encode_signed_vote(context_.membership->get_version(), message.epoch);
  auto& votes = votes_[message.epoch];
  EpochVotes new_votes{message.epoch};
  for (const auto& [witness_index, signature] : message.votes) {
    if (votes.contains(witness_index)) continue;
    if (witness_index >= witnesses.size() ||
        !context_.network.verify_statement(witnesses[witness_index], signed_vote,
                                           view_bytes(signature))) {
      // It may be honest, and have another roster version.
      mute_end_times_[host] = context_.current_time + 5s;
      return;
    }
    votes[witness_index] = signature;
    new_votes.votes.push_back({witness_index, signature});
  }
  // The relays combine the incomplete proofs that different hosts receive over a lossy link.
  if (stalled_tick_count_ > 0 && !new_votes.votes.empty() &&
      state_.get_layout().get_cell(host) != state_.get_cell())
    state_.send_datagram(state_.relays, std::move(new_votes));
  if (2 * votes.size() < kMaxWitnessCount) return;
  votes_.erase(votes_.begin(), votes_.find(message.epoch));
  state_.set_epoch(message.epoch);
  // The hosts of a cell adopt an epoch together, and each announcement may cost a proof of 4.4 kB.
  announcement_limiter_ = {};
  announcement_limiter_.add_cost(context_.current_time, compute_announcement_offset());
  if (is_current_witness()) notify_site_witnesses();
}

void CommitteeElection::send_own_votes() {
  const std::size_t standby_count = state_.get_layout().get_committee_count() - 1;
  const std::size_t number =
      state_.epoch + 1 + (stalled_tick_count_ / kTicksPerAttempt - 1) % standby_count;
  if (number > std::numeric_limits<Epoch>::max()) return;
  const auto epoch = static_cast<Epoch>(number);
  const auto& witnesses = state_.get_layout().get_committee(epoch).witnesses;
  const auto own_position = std::ranges::find(witnesses, context_.self);
  if (own_position == witnesses.end()) return;

  // All voters address the same members in the same order, and those keep the votes.
  const std::size_t count =
      std::clamp<std::size_t>(kCellVotesPerTick / count_cell_witnesses(epoch), 1, kMaxVotesPerTick);
  std::vector<HostIndex> receivers;
  for (std::size_t offset = 0; offset < count; ++offset) {
    // An odd stride visits all 128, and spreads consecutive votes over sites.
    receivers.push_back(witnesses[(stalled_tick_count_ * count + offset) * 49 % witnesses.size()]);
  }
  const Bytes signature = context_.network.sign_statement(
      encode_signed_vote(context_.membership->get_version(), epoch));
  state_.send_datagram(receivers,
                       EpochVotes{epoch,
                                  {{static_cast<std::uint8_t>(own_position - witnesses.begin()),
                                    copy_to_array<Signature>(signature)}}});
}

// Proofs for the other cells of this site cross no WAN link, so they need not wait for a turn.
void CommitteeElection::notify_site_witnesses() {
  std::vector<HostIndex> hosts = state_.get_layout().get_committee(state_.epoch).witnesses;
  std::erase_if(hosts, [&](HostIndex host) {
    return !context_.membership->is_same_site(context_.self, host);
  });
  for (std::size_t count = 0; count < kAnnouncedHostCount; ++count)
    state_.send_datagram(state_.draw_host(hosts), EpochNotice{state_.epoch});
}

Duration CommitteeElection::compute_announcement_offset() const {
  if (!is_current_witness()) {
    return kCellAnnouncementInterval *
           (std::ranges::find(state_.relays, context_.self) - state_.relays.begin());
  }
  const auto& witnesses = state_.get_layout().get_committee(state_.epoch).witnesses;
  return kCellAnnouncementInterval * std::ranges::count_if(witnesses, [&](HostIndex host) {
           return host < context_.self && state_.get_layout().get_cell(host) == state_.get_cell();
         });
}

void CommitteeElection::announce_epoch() {
  const auto sender_count = static_cast<Duration::rep>(
      is_current_witness() ? count_cell_witnesses(state_.epoch) : state_.relays.size());
  const Duration interval = std::max<Duration>(1s, sender_count * kCellAnnouncementInterval);
  if (!announcement_limiter_.try_add_cost(context_.current_time, interval, {})) return;
  // The new witnesses need it first, and are more likely to be running.
  const auto& witnesses = state_.get_layout().get_committee(state_.epoch).witnesses;
  announced_hosts_.clear();
  if (context_.random.draw_index(2) == 0) announced_hosts_.push_back(state_.draw_host(witnesses));
  while (announced_hosts_.size() < kAnnouncedHostCount) {
    announced_hosts_.push_back(state_.draw_host(state_.get_layout().get_cell_hosts(
        context_.random.draw_index(state_.get_layout().get_cell_count()))));
  }
  state_.send_datagram(announced_hosts_, EpochNotice{state_.epoch});
}

bool CommitteeElection::is_current_witness() const {
  const WitnessEntry* entry = state_.table.find_own_entry();
  return entry != nullptr &&
         (entry->committee_mask & state_.table.get_committees().front().mask) != 0;
}

std::size_t CommitteeElection::count_cell_witnesses(Epoch epoch) const {
  return std::max<std::size_t>(
      1, state_.get_layout().get_committee(epoch).witness_counts[state_.get_cell()]);
}

}  // namespace tocsin::overlay::lease
