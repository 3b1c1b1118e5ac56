#include "drill/report_latencies.h"

#include "drill/report_details.h"

namespace tocsin::drill {
namespace {

constexpr std::size_t kMinSlowestHostCount = 5;
constexpr std::size_t kHostsPerSlowestHost = 1000;

// The six stages sum to protected_ms. For a host that proved its own crash, delivery_ms ends with
// that proof.
std::map<std::string, double> measure_host(const HostHistory& host, UnixTime start_time) {
  const auto get_elapsed_ms = [&](const std::string& event) {
    return to_milliseconds(std::min(host.get_event_time(event), host.get_saved_time()) -
                           start_time);
  };
  const double proof_ms =
      std::min(get_elapsed_ms("alert_verified"), get_elapsed_ms("alert_raised"));
  const Json check =
      proof_ms < get_elapsed_ms("alert_verified") ? Json::object() : host.first_check;
  const double queue_ms = check.value("queue_ms", 0.0);
  const double check_ms = check.value("check_ms", 0.0);
  return {{"delivery_ms", proof_ms - check_ms - queue_ms},
          {"queue_ms", queue_ms},
          {"check_ms", check_ms},
          {"derivation_ms", get_elapsed_ms("filter_derived") - proof_ms},
          {"enforcement_ms", get_elapsed_ms("filter_enforced") - get_elapsed_ms("filter_derived")},
          {"save_ms", get_elapsed_ms("filter_saved") - get_elapsed_ms("filter_enforced")},
          {"protected_ms", get_elapsed_ms("filter_saved")},
          {"failed_check_count", check.value("failed_check_count", 0.0)}};
}

Json describe_percentiles(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  const auto get_value = [&](std::size_t per_mille) {
    return values[values.size() * per_mille / 1000];
  };
  return {{"p50", get_value(500)},
          {"p99", get_value(990)},
          {"p999", get_value(999)},
          {"max", values.back()}};
}

Json describe_slow_host(const FleetHistory& history, const HostHistory& host) {
  Json description = measure_host(host, history.first_trigger_times[0]);
  description.update({{"name", fmt::format("host-{}", &host - history.hosts.data())},
                      {"site", host.site},
                      {"machine", host.machine}});
  for (const Json& event : history.get_events("resources_measured")) {
    if (event.value("machine", 0U) != host.machine) continue;
    for (const char* key : {"cpu_busy_percent", "cpu_steal_percent"})
      description[key] = event.at("resources").value(key, Json());
  }
  return description;
}

}  // namespace

Json describe_host_latencies(const FleetHistory& history) {
  std::multimap<UnixTime, const HostHistory*, std::greater<>> hosts_by_saved_time;
  std::map<std::string, std::vector<double>> values_by_key;
  for (const HostHistory& host : history.hosts) {
    if (!is_protected(history, host) || history.first_trigger_times[0] == kNever) continue;
    hosts_by_saved_time.emplace(host.get_saved_time(), &host);
    for (const auto& [key, value] : measure_host(host, history.first_trigger_times[0]))
      values_by_key[key].push_back(value);
  }
  Json percentiles = Json::object();
  for (auto& [key, values] : values_by_key)
    percentiles[key] = describe_percentiles(std::move(values));

  const std::size_t slowest_count =
      std::max(kMinSlowestHostCount, hosts_by_saved_time.size() / kHostsPerSlowestHost);
  Json slowest_hosts = Json::array();
  for (const auto& [saved_time, host] : hosts_by_saved_time) {
    if (slowest_hosts.size() == slowest_count) break;
    slowest_hosts.push_back(describe_slow_host(history, *host));
  }
  return {{"host_percentiles", percentiles}, {"slowest_hosts", slowest_hosts}};
}

}  // namespace tocsin::drill
