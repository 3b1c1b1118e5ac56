#include "drill/report_latencies.h"

#include <algorithm>

#include "drill/report_details.h"

namespace tocsin::drill {
namespace {

constexpr std::size_t kMinSlowestHostCount = 5;
constexpr std::size_t kHostsPerSlowestHost = 1000;
// A machine is slow if its median host needs this multiple of the fleet's median local time.
constexpr double kSlowMachineFactor = 1.5;

double get_local_ms(const HostTimeline& timeline) {
  return timeline.saved_ms - timeline.received_ms;
}

// The six stages from delivery_ms to save_ms sum to protected_ms. network_ms is the part of the
// delivery that followed the sender's forwarding.
std::map<std::string, double> measure_host(const FleetHistory& history,
                                           const HostTimeline& timeline) {
  return {{"delivery_ms", timeline.received_ms},
          {"queue_ms", timeline.check_started_ms - timeline.received_ms},
          {"check_ms", timeline.proved_ms - timeline.check_started_ms},
          {"derivation_ms", timeline.derived_ms - timeline.proved_ms},
          {"enforcement_ms", timeline.enforced_ms - timeline.derived_ms},
          {"save_ms", timeline.saved_ms - timeline.enforced_ms},
          {"protected_ms", timeline.saved_ms},
          {"network_ms", timeline.received_ms - timeline.sent_ms},
          {"commit_ms", timeline.commit_ms},
          {"hop_count", static_cast<double>(trace_path(history, timeline).size() - 1)},
          {"failed_check_count", timeline.failed_check_count}};
}

// Attributes a host's delay to the part of its time that exceeds the fleet's median the most.
class TailClassifier {
 public:
  TailClassifier(const FleetHistory& history, const std::vector<HostTimeline>& timelines,
                 const Json& percentiles)
      : history_(history), percentiles_(percentiles) {
    std::vector<double> local_times;
    std::map<std::size_t, std::vector<double>> local_times_by_machine;
    for (const HostTimeline& timeline : timelines) {
      local_times.push_back(get_local_ms(timeline));
      local_times_by_machine[history.hosts[timeline.host].machine].push_back(local_times.back());
    }
    median_local_ms_ = get_percentile(local_times, 500);
    for (const auto& [machine, times] : local_times_by_machine)
      median_local_ms_by_machine_[machine] = get_percentile(times, 500);
  }

  [[nodiscard]] const char* find_cause(const HostTimeline& timeline) const {
    const HostHistory& host = history_.hosts[timeline.host];
    if (is_delayed_by_fault(host, host.get_saved_time())) return "fault";
    if (!host.outages.empty() && host.outages.front().crash_time < host.get_saved_time())
      return "own_crash";
    const double delivery_excess_ms = timeline.received_ms - get_median("delivery_ms");
    const double local_excess_ms = get_local_ms(timeline) - median_local_ms_;
    if (delivery_excess_ms > local_excess_ms) {
      const double network_excess_ms =
          timeline.received_ms - timeline.sent_ms - get_median("network_ms");
      return 2 * network_excess_ms > delivery_excess_ms ? "network" : "late_sender";
    }
    if (median_local_ms_by_machine_.at(host.machine) > kSlowMachineFactor * median_local_ms_)
      return "slow_machine";
    const double queue_excess_ms =
        timeline.check_started_ms - timeline.received_ms - get_median("queue_ms");
    if (2 * queue_excess_ms > local_excess_ms) return "other_checks";
    const double disk_excess_ms = timeline.saved_ms - timeline.enforced_ms - get_median("save_ms");
    return 2 * disk_excess_ms > local_excess_ms ? "disk" : "own_work";
  }

 private:
  [[nodiscard]] double get_median(const char* key) const { return percentiles_.at(key).at("p50"); }

  const FleetHistory& history_;
  const Json& percentiles_;
  double median_local_ms_ = 0;
  std::map<std::size_t, double> median_local_ms_by_machine_;
};

Json describe_percentiles(const FleetHistory& history, const std::vector<HostTimeline>& timelines) {
  std::map<std::string, std::vector<double>> values_by_key;
  for (const HostTimeline& timeline : timelines) {
    for (const auto& [key, value] : measure_host(history, timeline))
      values_by_key[key].push_back(value);
  }
  Json percentiles = Json::object();
  for (const auto& [key, values] : values_by_key) {
    percentiles[key] = {{"p50", get_percentile(values, 500)},
                        {"p90", get_percentile(values, 900)},
                        {"p99", get_percentile(values, 990)},
                        {"p999", get_percentile(values, 999)},
                        {"max", get_percentile(values, 1000)}};
  }
  return percentiles;
}

Json describe_host(const FleetHistory& history, const HostTimeline& timeline) {
  Json description = measure_host(history, timeline);
  description.update(describe_host_location(history, timeline.host));
  return description;
}

}  // namespace

Json describe_host_latencies(const FleetHistory& history,
                             const std::vector<HostTimeline>& timelines) {
  const Json percentiles = describe_percentiles(history, timelines);
  Json latencies{{"host_percentiles", percentiles},
                 {"slowest_hosts", Json::array()},
                 {"tail_causes", Json::object()},
                 {"last_host_path", Json::array()}};
  if (timelines.empty()) return latencies;

  const TailClassifier classifier(history, timelines, percentiles);
  for (std::size_t rank = timelines.size() * 9 / 10; rank < timelines.size(); ++rank)
    add_count(latencies["tail_causes"], classifier.find_cause(timelines[rank]));
  const std::size_t slowest_count = std::min(
      timelines.size(), std::max(kMinSlowestHostCount, timelines.size() / kHostsPerSlowestHost));
  for (std::size_t offset = 1; offset <= slowest_count; ++offset) {
    const HostTimeline& timeline = timelines[timelines.size() - offset];
    latencies["slowest_hosts"].push_back(describe_host(history, timeline));
    latencies["slowest_hosts"].back()["cause"] = classifier.find_cause(timeline);
  }
  for (const HostTimeline& timeline : trace_path(history, timelines.back()))
    latencies["last_host_path"].push_back(describe_host(history, timeline));
  return latencies;
}

}  // namespace tocsin::drill
