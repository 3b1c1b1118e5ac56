#include "drill/host_timeline.h"

#include <algorithm>

namespace tocsin::drill {
namespace {

// Errors of the machines' clocks could otherwise close a cycle of senders.
constexpr std::size_t kMaxPathLength = 64;

// An origin forwards its alert as it logs it.
UnixTime get_forward_time(const HostHistory& host) {
  return std::min(host.get_event_time("alert_forwarded"), host.get_event_time("alert_raised"));
}

}  // namespace

HostTimeline build_timeline(const FleetHistory& history, std::size_t index) {
  const HostHistory& host = history.hosts.at(index);
  const auto to_elapsed_ms = [&](UnixTime time) {
    return to_milliseconds(std::min(time, host.get_saved_time()) - history.first_trigger_times[0]);
  };
  const UnixTime raised_time = host.get_event_time("alert_raised");
  const UnixTime verified_time = host.get_event_time("alert_verified");
  HostTimeline timeline{.host = index, .is_origin = raised_time < verified_time};
  const Json check = timeline.is_origin ? Json::object() : host.first_check;
  timeline.proved_ms = to_elapsed_ms(std::min(raised_time, verified_time));
  timeline.check_started_ms = timeline.proved_ms - check.value("check_ms", 0.0);
  timeline.received_ms = timeline.check_started_ms - check.value("queue_ms", 0.0);
  timeline.sent_ms = timeline.received_ms;
  if (host.first_sender && !timeline.is_origin) {
    const HostHistory& sender = history.hosts.at(*host.first_sender);
    if (get_forward_time(sender) != kNever && sender.get_saved_time() != kNever) {
      timeline.sender = host.first_sender;
      timeline.sent_ms = std::min(timeline.received_ms, to_elapsed_ms(get_forward_time(sender)));
    }
  }
  timeline.forwarded_ms = to_elapsed_ms(get_forward_time(host));
  timeline.derived_ms = to_elapsed_ms(host.get_event_time("filter_derived"));
  timeline.enforced_ms = to_elapsed_ms(host.get_event_time("filter_enforced"));
  timeline.saved_ms = to_elapsed_ms(host.get_saved_time());
  timeline.commit_ms = host.first_commit_ms;
  timeline.failed_check_count = check.value("failed_check_count", 0.0);
  return timeline;
}

std::vector<HostTimeline> list_timelines(const FleetHistory& history) {
  std::vector<HostTimeline> timelines;
  if (history.first_trigger_times[0] == kNever) return timelines;
  for (std::size_t host = 0; host < history.hosts.size(); ++host) {
    if (history.hosts[host].is_honest() && history.hosts[host].get_saved_time() != kNever)
      timelines.push_back(build_timeline(history, host));
  }
  std::ranges::stable_sort(timelines, {}, &HostTimeline::saved_ms);
  return timelines;
}

std::vector<HostTimeline> trace_path(const FleetHistory& history, const HostTimeline& last) {
  std::vector<HostTimeline> path{last};
  for (auto sender = last.sender; sender && path.size() < kMaxPathLength;
       sender = path.back().sender) {
    path.push_back(build_timeline(history, *sender));
  }
  std::ranges::reverse(path);
  return path;
}

double get_percentile(std::vector<double> values, std::size_t per_mille) {
  const std::size_t rank = std::min(values.size() * per_mille / 1000, values.size() - 1);
  std::ranges::nth_element(values, values.begin() + static_cast<std::ptrdiff_t>(rank));
  return values[rank];
}

}  // namespace tocsin::drill
