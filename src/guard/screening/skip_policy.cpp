#include "guard/screening/skip_policy.h"

#include <algorithm>

namespace tocsin {

bool SkipPolicy::may_pass_unscreened(const asio::ip::address& client,
                                     TimePoint current_time) const {
  return protection.is_covered && !clients_.is_attacker(client, current_time);
}

bool SkipPolicy::allows_optional_skipping(bool is_cut_off) const {
  return settings_.skip_screening != ScreeningSkip::Never && !protection.has_live_hit &&
         !is_cut_off;
}

bool SkipPolicy::is_replica_unavailable(TimePoint current_time) const {
  return outage_start_time_ && current_time - *outage_start_time_ >= kMinUnknownClientWait;
}

void SkipPolicy::set_replica_availability(bool is_available, TimePoint current_time) {
  if (is_available) outage_start_time_.reset();
  if (!is_available && !outage_start_time_) outage_start_time_ = current_time;
}

bool SkipPolicy::should_skip(const asio::ip::address& client, bool is_cut_off,
                             TimePoint current_time) const {
  if (is_replica_unavailable(current_time)) return may_pass_unscreened(client, current_time);
  return (current_time < overload_end_time_ ||
          settings_.skip_screening == ScreeningSkip::CleanClients) &&
         !is_under_attack(current_time) && protection.is_covered &&
         allows_optional_skipping(is_cut_off) && clients_.is_clean(client, current_time);
}

ScreeningAction SkipPolicy::review_input(const WaitingInput& input, TimePoint current_time) {
  if (input.is_untried && may_pass_unscreened(input.client, current_time)) {
    const bool is_overloaded =
        input.wait_duration >= kMinCleanClientWait &&
        input.wait_duration * static_cast<std::int64_t>(input.backlog_count) >= kMaxTotalWait;
    if (is_overloaded) record_overload(current_time);
    if (should_skip(input.client, input.is_cut_off, current_time) ||
        (allows_optional_skipping(input.is_cut_off) && input.is_replica_starting &&
         !is_under_attack(current_time) && input.backlog_count >= kMinUnknownClientBacklogCount &&
         is_overloaded && input.wait_duration >= kMinUnknownClientWait)) {
      return ScreeningAction::PassUnscreened;
    }
  }
  // An address that has sent nothing but exploits gets only spare capacity.
  if (input.backlog_count >= kMinShedBacklogCount &&
      clients_.is_attacker(input.client, current_time) &&
      !clients_.has_benign_session(input.client)) {
    return ScreeningAction::Shed;
  }
  const bool is_expendable = input.has_failed_alone || input.has_client_gone ||
                             clients_.is_attacker(input.client, current_time);
  // Expendable input gives way at half of the limit, so it never causes other input to be shed.
  const bool must_shed = is_expendable ? 2 * input.backlog_count > input.max_backlog_count ||
                                             (input.backlog_count >= kMinShedBacklogCount &&
                                              input.wait_duration >= kMaxAttackerWait)
                                       : input.backlog_count > input.max_backlog_count;
  return must_shed ? ScreeningAction::Shed : ScreeningAction::Retry;
}

void SkipPolicy::record_attack(TimePoint current_time) {
  attack_end_time_ = current_time + kAttackPeriod;
}

void SkipPolicy::record_overload(TimePoint current_time) {
  if (current_time < overload_end_time_) return;
  const bool has_recurred = current_time - overload_end_time_ < kMinOverloadPeriod;
  overload_period_ = has_recurred
                         ? std::clamp(2 * overload_period_, kMinOverloadPeriod, kMaxOverloadPeriod)
                         : kMinOverloadPeriod;
  overload_end_time_ = current_time + overload_period_;
}

}  // namespace tocsin
