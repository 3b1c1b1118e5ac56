#include "guard/screening/skip_policy.h"

#include <algorithm>

namespace tocsin {

bool SkipPolicy::allows_skipping(bool is_cut_off, TimePoint current_time) const {
  return protection.is_covered && settings_.skip_screening != ScreeningSkip::Never && !is_cut_off &&
         current_time >= clean_clients_.suspension_end_time;
}

bool SkipPolicy::allows_optional_skipping(ClientClass client_class, bool is_cut_off,
                                          TimePoint current_time) const {
  return allows_skipping(is_cut_off, current_time) &&
         (client_class == ClientClass::Clean ||
          (client_class == ClientClass::Unknown && !protection.has_live_hit &&
           current_time >= unknown_clients_.suspension_end_time));
}

void SkipPolicy::record_input(TimePoint current_time) {
  ++interval_input_count_;
  const std::chrono::duration<double> interval = current_time - interval_start_time_;
  if (interval < kLoadInterval) return;
  interval_start_time_ = current_time;
  const double rate =
      static_cast<double>(std::exchange(interval_input_count_, 0)) / interval.count();
  const bool is_overloaded =
      current_time < std::max({clean_clients_.overload_end_time, unknown_clients_.overload_end_time,
                               pool_sessions_.overload_end_time});
  overload_rate_ = is_overloaded ? std::max(overload_rate_, rate) : 0;
  if (4 * rate >= overload_rate_) return;
  // Stalled clients send little too, and this rate must not end the overload that they cause next.
  overload_rate_ = 0;
  clean_clients_.overload_end_time = unknown_clients_.overload_end_time =
      pool_sessions_.overload_end_time = {};
}

void SkipPolicy::record_screener_startup(TimePoint current_time) {
  if (pass_count_ < kMinPassCount) startup_end_time_ = current_time + kMinUntestedWait;
}

void SkipPolicy::set_replica_availability(bool is_available, TimePoint start_time) {
  if (is_available) outage_start_time_.reset();
  if (!is_available && !outage_start_time_) outage_start_time_ = start_time;
}

bool SkipPolicy::should_skip_all_input(ClientClass client_class, bool is_cut_off,
                                       TimePoint current_time) const {
  if (outage_start_time_ && current_time - *outage_start_time_ >= kMinOutageDuration)
    return may_pass_unscreened(client_class) && allows_skipping(is_cut_off, current_time);
  return settings_.skip_screening == ScreeningSkip::CleanClients && !protection.has_live_hit &&
         client_class == ClientClass::Clean &&
         allows_optional_skipping(client_class, is_cut_off, current_time);
}

bool SkipPolicy::should_skip_usual_input(ClientClass client_class, bool is_cut_off,
                                         TimePoint current_time) const {
  const bool is_overloaded = current_time < unknown_clients_.overload_end_time ||
                             (client_class == ClientClass::Clean && !protection.has_live_hit &&
                              current_time < clean_clients_.overload_end_time);
  return is_overloaded && allows_optional_skipping(client_class, is_cut_off, current_time);
}

bool SkipPolicy::should_skip_pool_input(ClientClass client_class, bool is_cut_off,
                                        TimePoint current_time) const {
  return current_time < pool_sessions_.overload_end_time && client_class == ClientClass::Clean &&
         !protection.has_live_hit && allows_skipping(is_cut_off, current_time);
}

void SkipPolicy::review_pool_backlog(std::int64_t backlog_count, Duration sample_duration,
                                     TimePoint current_time) {
  const Duration interval =
      std::min(current_time - std::exchange(pool_review_time_, current_time), kMaxPoolWait);
  pool_wait_ = std::max(
      pool_wait_ + backlog_count * sample_duration - kMaxPoolBacklogCount * interval, Duration());
  if (pool_wait_ < kMaxPoolWait) return;
  pool_wait_ = {};
  pool_sessions_.start_overload(/*may_extend_period=*/true, current_time);
}

bool SkipPolicy::review_input(const WaitingInput& input, TimePoint current_time) {
  const bool is_long_wait = input.wait_duration >= kMinUnknownInputWait;
  const bool is_untested_wait_over =
      input.wait_duration >= kMinUntestedWait && current_time >= startup_end_time_;
  const bool is_tested = pass_count_ >= idle_pass_count_ + kMinPassCount ||
                         current_time < clean_clients_.overload_end_time + kMinOverloadPeriod;
  if ((is_tested || is_untested_wait_over) && input.wait_duration >= kMinCleanClientWait &&
      input.wait_duration * static_cast<std::int64_t>(input.backlog_count) >= kMaxTotalWait) {
    const bool is_severe = is_long_wait && input.backlog_count >= kMinUnknownClientBacklogCount;
    record_overload(is_severe ? ClientClass::Unknown : ClientClass::Clean, current_time);
  }

  const bool may_be_unusual =
      input.client_class == ClientClass::Clean ? is_long_wait : is_untested_wait_over;
  return !input.resembles_exploit && (may_be_unusual || !input.is_unusual) &&
         (should_skip_usual_input(input.client_class, input.is_cut_off, current_time) ||
          (input.is_in_pool && !input.is_unusual &&
           should_skip_pool_input(input.client_class, input.is_cut_off, current_time)));
}

void SkipPolicy::review_service_delay(Duration delay, TimePoint current_time) {
  // A restart delays connections too, but not while input keeps passing.
  if (delay < kMaxServiceDelay) undelayed_pass_count_ = pass_count_;
  if (pass_count_ < undelayed_pass_count_ + kMinPassCount) return;
  record_overload(delay < kMinUnknownInputWait ? ClientClass::Clean : ClientClass::Unknown,
                  current_time);
}

void SkipPolicy::record_exploit(ClientClass client_class, TimePoint current_time) {
  const TimePoint max_end_time = current_time + kMaxSuspension;
  if (client_class > ClientClass::Unknown) return;
  TimePoint& end_time =
      (client_class == ClientClass::Clean ? clean_clients_ : unknown_clients_).suspension_end_time;
  end_time = std::min(std::max(end_time, current_time) + kSuspensionIncrement, max_end_time);
}

void SkipPolicy::suspend_skipping(TimePoint end_time) {
  clean_clients_.suspension_end_time = std::max(clean_clients_.suspension_end_time, end_time);
}

void SkipPolicy::record_overload(ClientClass client_class, TimePoint current_time) {
  if (client_class != ClientClass::Clean) record_overload(ClientClass::Clean, current_time);
  ClassState& state = client_class == ClientClass::Clean ? clean_clients_ : unknown_clients_;
  state.start_overload(client_class == ClientClass::Clean || protection.has_live_hit, current_time);
}

void SkipPolicy::ClassState::start_overload(bool may_extend_period, TimePoint current_time) {
  if (current_time < overload_end_time) return;
  const bool has_recurred =
      may_extend_period && current_time - overload_end_time < kMinOverloadPeriod;
  overload_period = has_recurred
                        ? std::clamp(2 * overload_period, kMinOverloadPeriod, kMaxOverloadPeriod)
                        : kMinOverloadPeriod;
  overload_end_time = current_time + overload_period;
}

}  // namespace tocsin
