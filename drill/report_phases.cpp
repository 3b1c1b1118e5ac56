#include "drill/report_phases.h"

#include <algorithm>

namespace tocsin::drill {
namespace {

// The least CPU time of a hop, a check with its filter, and a save: the roofline of
// journal/critical-path.md.
constexpr double kMinHostCpuMs = 0.4 + 0.5 + 0.15;

Json describe_phase(const char* name, const std::vector<double>& times_ms) {
  const auto encode_percentile = [&](std::size_t per_mille) {
    return times_ms.empty() ? Json() : Json(get_percentile(times_ms, per_mille));
  };
  return {{"phase", name},
          {"host_count", times_ms.size()},
          {"p50_ms", encode_percentile(500)},
          {"p90_ms", encode_percentile(900)},
          {"last_ms", encode_percentile(1000)}};
}

Json list_phases(const FleetHistory& history, const std::vector<HostTimeline>& timelines) {
  std::vector<double> detection_times_ms;
  std::vector<double> alert_times_ms;
  for (const HostTimeline& timeline : timelines) {
    if (!timeline.is_origin) continue;
    alert_times_ms.push_back(timeline.proved_ms);
    if (const auto& outages = history.hosts[timeline.host].outages; !outages.empty()) {
      detection_times_ms.push_back(
          to_milliseconds(outages.front().crash_time - history.first_trigger_times[0]));
    }
  }
  Json phases = Json::array({describe_phase("detected", detection_times_ms),
                             describe_phase("alert_built", alert_times_ms)});
  const auto add_phase = [&](const char* name, double HostTimeline::*time_ms, bool has_origins) {
    std::vector<double> times_ms;
    for (const HostTimeline& timeline : timelines) {
      if (has_origins || !timeline.is_origin) times_ms.push_back(timeline.*time_ms);
    }
    phases.push_back(describe_phase(name, times_ms));
  };
  add_phase("received", &HostTimeline::received_ms, false);
  add_phase("check_started", &HostTimeline::check_started_ms, false);
  add_phase("proved", &HostTimeline::proved_ms, true);
  add_phase("forwarded", &HostTimeline::forwarded_ms, true);
  add_phase("filter_derived", &HostTimeline::derived_ms, true);
  add_phase("enforced", &HostTimeline::enforced_ms, true);
  add_phase("saved", &HostTimeline::saved_ms, true);
  return phases;
}

// Returns the mean time that a host spent in each state until 90% of the hosts had finished.
Json measure_host_states(const std::vector<HostTimeline>& timelines) {
  const double end_ms = timelines[timelines.size() * 9 / 10].saved_ms;
  const double alert_ms = std::ranges::min(timelines, {}, &HostTimeline::proved_ms).proved_ms;
  std::map<std::string, double> means_ms;
  for (const HostTimeline& timeline : timelines) {
    double start_ms = 0;
    const auto end_state = [&](const char* state, double time_ms) {
      const double duration_ms =
          std::clamp(time_ms, start_ms, std::max(start_ms, end_ms)) - start_ms;
      means_ms[state] += duration_ms / static_cast<double>(timelines.size());
      start_ms += duration_ms;
    };
    end_state("waiting_for_origin", alert_ms);
    end_state("waiting_for_sender", timeline.sent_ms);
    end_state("network", timeline.received_ms);
    end_state("check_queue", timeline.check_started_ms);
    end_state("check", timeline.proved_ms);
    end_state("derivation", timeline.derived_ms);
    end_state("enforcement", timeline.enforced_ms);
    end_state("disk", timeline.saved_ms);
    end_state("finished", end_ms);
  }
  return means_ms;
}

Json describe_cpu_usage(const FleetHistory& history) {
  const std::vector<Json>& samples = history.get_events("host_cpu_measured");
  Json usage{{"sampled_host_count", samples.size()}, {"programs", Json::object()}};
  const auto add_to_mean = [&](Json& means, const char* key, double value) {
    if (means.is_null()) means = Json::object();
    means[key] = means.value(key, 0.0) + value / static_cast<double>(samples.size());
  };
  for (const Json& sample : samples) {
    add_to_mean(usage, "window_ms", sample.at("window_ms"));
    for (const auto& program : sample.at("programs").items()) {
      for (const char* key : {"cpu_ms", "run_queue_ms"}) {
        add_to_mean(usage, key, program.value().at(key));
        add_to_mean(usage["programs"][program.key()], key, program.value().at(key));
      }
    }
  }
  return usage;
}

// The origin does one host's work, the alert crosses the WAN once, and then the machine with the
// most honest hosts for each core does their work.
Json describe_limit(const FleetHistory& history, const std::vector<HostTimeline>& timelines) {
  std::map<std::size_t, double> host_counts_by_machine;
  for (const HostTimeline& timeline : timelines)
    ++host_counts_by_machine[history.hosts[timeline.host].machine];
  double hosts_per_core = 1;
  for (const Json& event : history.get_events("resources_measured")) {
    hosts_per_core = std::max(hosts_per_core, host_counts_by_machine[event.value("machine", 0U)] /
                                                  event.value("core_count", 1.0));
  }
  double network_ms = history.scenario.value("wan_round_trip_ms", 0.0) / 2;
  // A clock's error is half of the shortest round trip to the origin's machine.
  for (const Json& event : history.get_events("clock_corrected")) {
    network_ms =
        std::max(network_ms, to_milliseconds(Duration(event.at("error_ns").get<std::int64_t>())));
  }
  return {{"network_ms", network_ms},
          {"host_cpu_ms", kMinHostCpuMs},
          {"hosts_per_core", hosts_per_core},
          {"total_ms", network_ms + kMinHostCpuMs * (1 + hosts_per_core)}};
}

}  // namespace

Json describe_phases(const FleetHistory& history, const std::vector<HostTimeline>& timelines) {
  if (timelines.empty()) return Json::object();
  return {{"phases", list_phases(history, timelines)},
          {"host_states_ms", measure_host_states(timelines)},
          {"cpu_usage", describe_cpu_usage(history)},
          {"limit", describe_limit(history, timelines)}};
}

}  // namespace tocsin::drill
