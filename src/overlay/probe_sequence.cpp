#include "overlay/probe_sequence.h"

#include <algorithm>
#include <bit>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSecondPingDelay = 150ms;
constexpr Duration kDoublingInterval = 70ms;
// On a long path, later pings also wait until the first answer is overdue.
constexpr Duration kAnswerMargin = 50ms;
constexpr Duration kMaxAwaitedRoundTrip = 650ms;

}  // namespace

void ProbeSequence::start_round() {
  start_time_ = context_.current_time;
  initial_count_ = 1;
  round_trip_ = Duration::max();
  sent_count_ = 0;
  peers_.clear();
  const auto sample = topology_.get_sample();
  const bool needs_remote =
      std::any_of(sample.begin(), sample.end(), std::mem_fn(&Peer::is_remote));
  const std::size_t previous_position = first_position_;
  for (std::size_t offset = 1; offset <= sample.size(); ++offset) {
    const std::size_t position = (previous_position + offset) % sample.size();
    const Peer& peer = *sample[position];
    if (!peer.is_confident() || peer.link.ping_time < start_time_ ||
        peer.is_remote != needs_remote) {
      continue;
    }
    if (peers_.empty()) {
      first_position_ = position;
      round_trip_ = peer.link.min_round_trip;
    }
    peers_.push_back(peer.index);
  }
  doubling_time_ =
      start_time_ +
      std::max(kSecondPingDelay, std::min(round_trip_, kMaxAwaitedRoundTrip) + kAnswerMargin);
}

void ProbeSequence::accelerate_pings(std::size_t ping_count) {
  if (ping_count < std::max(sent_count_, initial_count_)) return;
  initial_count_ = ping_count;
  doubling_time_ = context_.current_time + kDoublingInterval + kAnswerMargin / 2;
}

TimePoint ProbeSequence::send_due_pings() {
  for (; sent_count_ < peers_.size(); ++sent_count_) {
    if (const TimePoint time = get_next_ping_time(); time > context_.current_time) return time;
    Peer* peer = context_.peers.find_peer(peers_[sent_count_]);
    if (peer != nullptr && !has_answered(*peer)) links_.send_ping(*peer);
  }
  for (Peer* peer : topology_.get_sample()) {
    if (!has_answered(*peer)) links_.send_ping(*peer);
  }
  return kNever;
}

bool ProbeSequence::has_lead(int lead, int ignored_failure_count) const {
  return std::any_of(peers_.begin(), peers_.end(), [&](HostIndex index) {
    const Peer* peer = context_.peers.find_peer(index);
    if (peer != nullptr && has_answered(*peer) && peer->is_confident()) return --lead == 0;
    if (--ignored_failure_count < 0) ++lead;
    return false;
  });
}

TimePoint ProbeSequence::get_next_ping_time() const {
  if (sent_count_ < initial_count_) return start_time_;
  // The pings of one doubling are evenly spaced.
  const int doubling_count = std::countr_zero(std::bit_floor(sent_count_ / initial_count_));
  const auto previous_count = static_cast<std::int64_t>(initial_count_ << doubling_count);
  return doubling_time_ + kDoublingInterval * (doubling_count - 1) +
         kDoublingInterval * static_cast<std::int64_t>(sent_count_) / previous_count;
}

}  // namespace tocsin::overlay
