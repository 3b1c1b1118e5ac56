#include "overlay/lease/relay_survey.h"

namespace tocsin::overlay::lease {
namespace {

constexpr std::size_t kMinAnsweringCount = kRelayCount / 4;
constexpr Duration kClosedSurveyInterval = 4s;
constexpr Duration kSubstituteSurveyInterval = 30s;
// After this long without a quorum, the relays that answer may all be hostile.
constexpr Duration kRelayTimeout = 10s;

}  // namespace

void RelaySurvey::reset_relays() {
  // Hosts that are not counted are often all absent.
  const bool is_uncounted = state_.get_layout().get_counted_hosts(state_.get_cell()).empty();
  is_outdated_ = state_.relays.size() > kRelayCount || is_uncounted;
  answering_ranks_.clear();
  if ((is_relay_ && is_outdated_) || is_uncounted)
    answering_ranks_.insert(state_.get_layout().get_rank(context_.self));
  select_relays();
}

void RelaySurvey::update_hosts(const HostMapping& mapping) {
  const FleetLayout& previous_layout = mapping.previous.get_layout();
  const auto previous_hosts =
      previous_layout.get_cell_hosts(previous_layout.get_cell(state_.relays.front()));
  for (const std::size_t rank : std::exchange(answering_ranks_, {})) {
    const auto host = mapping.find_host(previous_hosts[rank]);
    if (host && state_.get_layout().get_cell(*host) == state_.get_cell())
      answering_ranks_.insert(state_.get_layout().get_rank(*host));
  }
  // A survey that has begun continues.
  const std::size_t polled_count = std::min(polled_count_, state_.get_cell_hosts().size());
  select_relays();
  polled_count_ = polled_count;
}

void RelaySurvey::run_tick() {
  const TimePoint current_time = context_.current_time;
  if (polled_count_ == 0) {
    const bool has_timed_out = current_time > context_.lease_close_time + kRelayTimeout;
    const TimePoint silence_time =
        std::max(context_.lease_close_time, has_timed_out ? kDistantPast : call_time_);
    const bool is_due =
        context_.is_lease_open
            ? state_.relays.size() > kRelayCount &&
                  current_time > end_time_ + kSubstituteSurveyInterval
            : current_time > std::max(silence_time + 2 * kTick, end_time_ + kClosedSurveyInterval);
    if (state_.get_cell_hosts().size() <= kRelayCount || (!is_due && !is_outdated_)) return;
    is_outdated_ = false;
    discounts_relays_ |= !context_.is_lease_open && has_timed_out;
    answering_ranks_.clear();
  }
  const auto unpolled_hosts = state_.get_cell_hosts().subspan(polled_count_);
  if (count_answers_before(polled_count_) >= kMinAnsweringCount || unpolled_hosts.empty()) {
    end_time_ = current_time;
    return select_relays();
  }
  const auto hosts = unpolled_hosts.first(std::min(unpolled_hosts.size(), kRelayCount));
  polled_count_ += hosts.size();
  state_.send_datagram(hosts, HeartbeatPoll{state_.epoch});
}

void RelaySurvey::handle_answer(HostIndex host) {
  if (state_.get_layout().get_cell(host) != state_.get_cell()) return;
  const std::size_t rank = state_.get_layout().get_rank(host);
  if (rank < polled_count_) {
    answering_ranks_.insert(rank);
  } else if (state_.relays.size() > kRelayCount && rank < kRelayCount && !discounts_relays_) {
    is_outdated_ |= !answering_ranks_.contains(rank);
  }
}

std::size_t RelaySurvey::count_answers_before(std::size_t end_rank) const {
  return std::ranges::count_if(answering_ranks_, [&](std::size_t rank) {
    return rank < end_rank && (rank >= kRelayCount || !discounts_relays_);
  });
}

void RelaySurvey::select_relays() {
  polled_count_ = 0;
  const auto hosts = state_.get_cell_hosts();
  const auto ranked_relays = hosts.first(std::min(hosts.size(), kRelayCount));
  state_.relays.assign(ranked_relays.begin(), ranked_relays.end());
  for (const std::size_t rank : answering_ranks_) {
    if (rank >= kRelayCount && count_answers_before(rank) < kMinAnsweringCount)
      state_.relays.push_back(hosts[rank]);
  }
  is_relay_ = state_.is_relay(context_.self);
}

}  // namespace tocsin::overlay::lease
