#include "overlay/lease/probe_sequence.h"

#include <algorithm>
#include <bit>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDoublingInterval = 150ms;
// On a long path, later pings also wait until the first answer is overdue, but 16 answers must
// still fit into the lease.
constexpr Duration kMaxSecondAnswerDelay = 750ms;
constexpr Duration kAnswerMargin = 50ms;
constexpr Duration kMaxAwaitedRoundTrip = 650ms;
constexpr Duration kMaxRoundTripSpread = 150ms;

// A host that reaches a tenth of its peers gets so many answers with a probability under 1e-3.
constexpr std::size_t kMinNeighbourAnswerCount = 4;  // Plus one for every two recent failures.
constexpr std::size_t kMinSampleAnswerCount = 12;
constexpr std::size_t kMinTotalAnswerCount = 14;
// Before the second ping to the sample, so that a silent neighbour causes no WAN traffic.
constexpr Duration kAllNeighboursLeadTime = 30ms;

bool is_neighbour(const Peer& peer) { return peer.interest == Interest::Flood; }

}  // namespace

void ProbeSequence::start_round() {
  start_time_ = context_.current_time;
  next_index_ = sent_count_ = 0;
  peers_.clear();
  second_ping_time_ = start_time_;
  ping_neighbours(kMinNeighbourAnswerCount);
  const bool accepts_local = context_.membership->is_in_majority_site(context_.self);
  for (const Peer* peer : topology_.get_sample()) {
    if (peer->is_remote || accepts_local) peers_.push_back(peer->index);
  }
  if (peers_.empty()) return;
  rotation_ %= peers_.size();
  std::rotate(peers_.begin(), peers_.begin() + static_cast<std::ptrdiff_t>(rotation_),
              peers_.end());
}

TimePoint ProbeSequence::send_due_pings() {
  const TimePoint sample_time = ping_sample();
  const TimePoint neighbour_time = second_ping_time_ - kAllNeighboursLeadTime;
  if (context_.current_time < neighbour_time) return std::min(sample_time, neighbour_time);
  ping_neighbours(context_.settings.neighbour_count);
  return sample_time;
}

// Remote neighbours are pinged only where they make up for a lack of local ones.
void ProbeSequence::ping_neighbours(std::size_t max_count) {
  const std::size_t local_count = context_.peers.count_peers([&](const Peer& peer) {
    return is_neighbour(peer) && !peer.is_remote &&
           !peer.is_unresponsive(context_.current_time, kLeaseDuration);
  });
  const bool accepts_remote =
      2 * local_count < context_.settings.neighbour_count ||
      context_.membership->get_site_size(context_.self) <= context_.settings.neighbour_count;
  links_.ping_peers(max_count, [&](const Peer& peer) {
    return is_neighbour(peer) && !has_answered(peer) && (accepts_remote || !peer.is_remote);
  });
}

TimePoint ProbeSequence::ping_sample() {
  for (; next_index_ < peers_.size(); ++next_index_) {
    Peer* peer = context_.peers.find_peer(peers_[next_index_]);
    if (peer == nullptr || !peer->is_ready() || peer->link.ping_time < start_time_) continue;
    if (sent_count_ == 0) {
      rotation_ += next_index_ + 1;
      const Duration round_trip = estimate_round_trip(*peer);
      second_ping_time_ =
          start_time_ + std::max(kDoublingInterval, std::min(round_trip + kAnswerMargin,
                                                             kMaxSecondAnswerDelay - round_trip));
    } else if (const TimePoint time = get_next_ping_time(); time > context_.current_time) {
      return time;
    }
    ++sent_count_;
    if (!has_answered(*peer)) links_.send_ping(*peer);
  }
  for (Peer* peer : topology_.get_sample()) {
    if (!has_answered(*peer)) links_.send_ping(*peer);
  }
  return kNever;
}

bool ProbeSequence::has_enough_answers() const {
  const auto count_answers = [&](const PeerPredicate& predicate) {
    return context_.peers.count_peers(
        [&](const Peer& peer) { return has_answered(peer) && predicate(peer); });
  };
  const std::size_t failure_count = context_.peers.count_peers([&](const Peer& peer) {
    return is_neighbour(peer) && !has_answered(peer) && peer.link.ping_time != kNever &&
           context_.current_time - peer.link.ping_time < kLeaseDuration;
  });
  const std::size_t sample_answer_count =
      topology_.count_base_peers([&](const Peer& peer) { return has_answered(peer); });
  return count_answers(is_neighbour) >= kMinNeighbourAnswerCount + (failure_count + 1) / 2 ||
         sample_answer_count >= kMinSampleAnswerCount ||
         count_answers(&Peer::is_needed) >= kMinTotalAnswerCount;
}

bool ProbeSequence::has_contact() const {
  return has_enough_answers() && std::ranges::any_of(peers_, [&](HostIndex index) {
           const Peer* peer = context_.peers.find_peer(index);
           return peer != nullptr && has_answered(*peer);
         });
}

// A link with few pings so far may have needed a retransmission for each, so it is compared with
// the fastest one.
Duration ProbeSequence::estimate_round_trip(const Peer& peer) const {
  Duration min_round_trip = kMaxAwaitedRoundTrip - kMaxRoundTripSpread;
  for (const Peer* other : topology_.get_sample()) {
    if (other->is_remote == peer.is_remote)
      min_round_trip = std::min(min_round_trip, other->link.min_round_trip);
  }
  return std::min(peer.link.min_round_trip, min_round_trip + kMaxRoundTripSpread);
}

// The pings of one doubling are evenly spaced.
TimePoint ProbeSequence::get_next_ping_time() const {
  const int doubling_count = std::countr_zero(std::bit_floor(sent_count_));
  return second_ping_time_ + kDoublingInterval * (doubling_count - 1) +
         kDoublingInterval * static_cast<std::int64_t>(sent_count_) / (1 << doubling_count);
}

}  // namespace tocsin::overlay
