#include "guard/screening/flood_control.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "guard/screening/screening_queue.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 50ms;
constexpr Duration kMeasurementExpiry = 500ms;
constexpr Duration kFloodPeriod = 1s;
constexpr Duration kTargetDelay = 50ms;
constexpr Duration kMinFloodDelay = 150ms;
// A window that keeps delays under kTargetDelay leaves capacity unused.
constexpr Duration kSharedTargetDelay = 250ms;
constexpr int kMeanSampleCount = 32;
constexpr Duration kMaxMeanSample = 1s;  // A longer wait may be a long poll.
constexpr std::size_t kMaxUnusedWindow = 128;
// An exchange passes through the event loop this many times.
constexpr int kLoopPassCount = 4;
// Shedding starts at this risk, and reaches every probable exploit at kMaxDelay.
constexpr float kMaxWaitingRisk = 9;
constexpr Duration kMaxDelay = 3s;
// A shorter delay sheds only input that outranks all misranked input by the margin.
constexpr Duration kMaxMarginDelay = 1s;
constexpr float kMisrankedMargin = 3;
constexpr float kMisrankedDecay = 0.001F;  // For each exploit.

}  // namespace

void QueueingDelay::add_latency(Duration latency, TimePoint current_time) {
  base_latency_ = std::min(base_latency_, latency);
  interval_latency_ = std::min(interval_latency_, latency);
  const bool is_mean_complete = sample_count_ == kMeanSampleCount;
  if (!is_mean_complete) ++sample_count_;
  mean_latency_ += (std::min(latency, kMaxMeanSample) - mean_latency_) / sample_count_;
  base_mean_latency_ =
      is_mean_complete ? std::min(base_mean_latency_, mean_latency_) : mean_latency_;
  if (current_time < interval_end_time_) return;
  delay_ = std::exchange(interval_latency_, Duration::max()) - base_latency_;
  interval_end_time_ = current_time + kInterval;
}

Duration QueueingDelay::get_delay(TimePoint current_time) const {
  return current_time < interval_end_time_ + kMeasurementExpiry ? delay_ : Duration();
}

Duration QueueingDelay::get_mean_delay(TimePoint current_time) const {
  return current_time < interval_end_time_ + kMeasurementExpiry ? mean_latency_ - base_mean_latency_
                                                                : Duration();
}

void FloodControl::record_exploit(TimePoint current_time) {
  attack_end_time_ = current_time + kAttackPeriod;
  max_misranked_risk_ = std::max(max_misranked_risk_ - kMisrankedDecay, 0.0F);
  if (!sporadic_budget_.try_take_tokens(current_time)) window_end_time_ = attack_end_time_;
  if (!exploit_budget_.try_take_tokens(current_time) ||
      service_delay.get_delay(current_time) + get_admission_delay(current_time) > kMinFloodDelay)
    record_flood(current_time);
}

void FloodControl::record_flood(TimePoint current_time) {
  flood_end_time_ = current_time + kFloodPeriod;
}

void FloodControl::record_misranked_input(float risk) {
  max_misranked_risk_ = std::max(max_misranked_risk_, risk);
}

bool FloodControl::is_flooded(TimePoint current_time) const {
  return current_time < flood_end_time_;
}

Duration FloodControl::get_cpu_delay(TimePoint current_time) const {
  return std::max({replica_delay.get_delay(current_time), handshake_delay.get_delay(current_time),
                   kLoopPassCount * loop_delay.get_delay(current_time)});
}

bool FloodControl::is_cpu_congested(TimePoint current_time) const {
  return is_window_congested(current_time) ||
         (is_under_attack(current_time) &&
          std::max(get_cpu_delay(current_time), get_admission_delay(current_time)) > kTargetDelay);
}

Duration FloodControl::get_admission_delay(TimePoint current_time) const {
  return current_time < window_update_time_ + kMeasurementExpiry ? admission_delay_ : Duration();
}

float FloodControl::get_max_waiting_risk(TimePoint current_time) const {
  const Duration delay = service_delay.get_delay(current_time) + get_admission_delay(current_time);
  if (delay <= kMinFloodDelay || !is_flooded(current_time))
    return std::numeric_limits<float>::infinity();
  const float share = std::chrono::duration<float>(std::min(delay, kMaxDelay)) / kMaxDelay;
  // Most variants have a high risk, and most misranked benign input a low one.
  const float risk = kMaxWaitingRisk + std::sqrt(share) * (kMaxBenignRisk - kMaxWaitingRisk);
  return delay < kMaxMarginDelay ? std::max(risk, max_misranked_risk_ + kMisrankedMargin) : risk;
}

std::size_t FloodControl::update_connection_window(std::size_t open_count, Duration wait_duration,
                                                   bool is_shared, TimePoint current_time) {
  if (!are_exploits_frequent(current_time)) return connection_window_ = kMaxConnectionWindow;
  if (current_time < window_update_time_ + kInterval) return connection_window_;
  window_update_time_ = current_time;
  admission_delay_ = wait_duration;
  const Duration delay = service_delay.get_delay(current_time) + get_cpu_delay(current_time);
  const Duration mean_delay = std::max({delay, reply_delay.get_mean_delay(current_time),
                                        replica_delay.get_mean_delay(current_time),
                                        handshake_delay.get_mean_delay(current_time)});
  if (wait_duration + mean_delay > kMinFloodDelay)
    window_congestion_end_time_ = current_time + kFloodPeriod;
  // The last reduction has yet to take effect.
  if (open_count > connection_window_ + kMinConnectionWindow) return connection_window_;
  const bool is_congested = is_shared ? delay > kSharedTargetDelay : mean_delay > kTargetDelay;
  const std::size_t window =
      is_congested ? std::min(connection_window_, open_count) * 3 / 4
                   : std::min(connection_window_ * 9 / 8, open_count + kMaxUnusedWindow);
  return connection_window_ = std::clamp(window, kMinConnectionWindow, kMaxConnectionWindow);
}

}  // namespace tocsin
