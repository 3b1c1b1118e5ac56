#pragma once

#include <set>

#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

// Chooses SharedState::relays: the first kRelayCount hosts of the cell by rank, and, if fewer than
// 8 of them answer or the gate has been closed for 10 s, the next hosts that do. Honest hosts
// answer everybody, so they reach the same list without agreeing on it, and at most 8 of them act
// as substitutes.
class RelaySurvey {
 public:
  explicit RelaySurvey(SharedState& state) : state_(state), context_(state.context) {}

  // Required at start, and after the committees change.
  void reset_relays();
  // Keeps the substitutes.
  void update_hosts(const HostMapping& mapping);
  void run_tick();
  void handle_answer(HostIndex host);
  // Relays that keep calling need no survey.
  void handle_call(HostIndex host) {
    if (state_.is_relay(host)) call_time_ = context_.current_time;
  }

 private:
  void select_relays();
  [[nodiscard]] std::size_t count_answers_before(std::size_t end_rank) const;

  SharedState& state_;
  Context& context_;
  std::set<std::size_t> answering_ranks_;
  std::size_t polled_count_ = 0;  // Zero between surveys.
  TimePoint end_time_ = kDistantPast;
  TimePoint call_time_ = kDistantPast;
  bool is_relay_ = false;  // This host. It outlasts a roster, unlike the indexes of the relays.
  bool is_outdated_ = false;
  bool discounts_relays_ = false;  // Never reset: a hostile relay could earn that and fail again.
};

}  // namespace tocsin::overlay::lease
