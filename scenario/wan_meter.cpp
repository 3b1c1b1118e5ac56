#include "scenario/wan_meter.h"

#include <nlohmann/json.hpp>

namespace tocsin::scenario {

nlohmann::json WanMeter::describe_traffic(Duration release_time, Duration trigger_time) const {
  constexpr Duration kPeakWindow = std::chrono::seconds(1);
  if (samples_.empty()) return nlohmann::json::object();
  double start_peak_mbit = 0;
  double peak_mbit = 0;
  for (const auto& [time, sites] : samples_) {
    if (time < samples_.begin()->first + kPeakWindow) continue;
    double& peak = time <= release_time ? start_peak_mbit : peak_mbit;
    peak = std::max(peak, compute_rate_mbit(time - kPeakWindow, time));
  }
  nlohmann::json sites = nlohmann::json::array();
  for (const WanTraffic& total : samples_.rbegin()->second) {
    const WanTraffic& initial = find_sample(release_time).second[sites.size()];
    sites.push_back({{"sent", total.sent_bytes - initial.sent_bytes},
                     {"received", total.received_bytes - initial.received_bytes}});
  }
  return {{"start_peak_wan_mbit", start_peak_mbit},
          {"idle_wan_mbit", compute_rate_mbit(release_time, trigger_time)},
          {"peak_wan_mbit", peak_mbit},
          {"site_wan_bytes", sites}};
}

const WanMeter::Samples::value_type& WanMeter::find_sample(Duration time) const {
  const auto next = samples_.upper_bound(time);
  return *(next == samples_.begin() ? next : std::prev(next));
}

double WanMeter::compute_rate_mbit(Duration start_time, Duration end_time) const {
  const auto& [first_time, first] = find_sample(start_time);
  const auto& [last_time, last] = find_sample(end_time);
  if (first_time == last_time) return 0;
  std::uint64_t max_bytes = 0;
  for (std::size_t site = 0; site < first.size(); ++site) {
    max_bytes = std::max({max_bytes, last[site].sent_bytes - first[site].sent_bytes,
                          last[site].received_bytes - first[site].received_bytes});
  }
  return 0.008 * static_cast<double>(max_bytes) / to_milliseconds(last_time - first_time);
}

}  // namespace tocsin::scenario
