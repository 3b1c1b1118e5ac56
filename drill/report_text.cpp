#include "drill/report.h"
#include "scenario/summary.h"

namespace tocsin::drill {
namespace {

std::string format_number(const Json& value) {
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  return value.is_null() ? "-" : value.dump();
}

// Returns a heading and a row for each of `keys` that `object` has.
std::string format_section(const std::string& heading, const Json& object,
                           std::initializer_list<const char*> keys) {
  std::string rows;
  for (const char* key : keys) {
    if (object.contains(key))
      rows += fmt::format("  {:<32}{:>10}\n", key, format_number(object[key]));
  }
  return rows.empty() ? "" : heading + "\n" + rows;
}

}  // namespace

std::string format_report(const Json& report) {
  std::string text = fmt::format("Drill with {} hosts in {} sites, seed {} ({})\n",
                                 report.at("host_count").dump(), report.at("site_count").dump(),
                                 report.at("seed").dump(), report.at("source").get<std::string>());
  text += format_section(
      "Stages on the path to the last host (ms)", report.at("stages_ms"),
      {"detection", "alert_construction", "flooding_and_checks", "filter_derivation", "save"});
  text += format_section("Fleet", report,
                         {"origin_count", "last_connected_host_ms", "second_bug_last_host_ms",
                          "clock_error_ms", "connected_gate_closure_count"});
  text += format_section("WAN traffic of the busiest site (Mbit/s)", report,
                         {"start_peak_wan_mbit", "idle_wan_mbit", "peak_wan_mbit"});
  text += format_section("Benign traffic", report,
                         {"benign_lost_to_crash_count", "benign_lost_to_infection_count",
                          "benign_lost_to_fault_count", "max_benign_session_ms"});
  for (const Json& fault : report.at("faults")) {
    text += format_section("Fault " + escape_bytes(fault.at("fault").get<std::string>()), fault,
                           {"host_count", "trigger_count", "reached_bug_count", "max_recovery_ms"});
  }
  text += format_section("Resources", report.at("resources"),
                         {"cpu_busy_percent", "cpu_steal_percent", "controller_cpu_ms",
                          "agent_peak_rss_mib", "host_pss_mib", "machine_peak_memory_mib"});
  return text + "\n" + scenario::format_summary(report);
}

}  // namespace tocsin::drill
