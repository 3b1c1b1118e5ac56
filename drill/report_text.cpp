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

// Returns a row of column names, and for each object of `rows` its `label_key` and `keys`. Strings
// are escaped, because they can come from a record file.
std::string format_table(const std::string& heading, const Json& rows, const char* label_key,
                         std::initializer_list<std::string_view> keys) {
  if (rows.empty()) return "";
  std::string text = fmt::format("{}\n  {:<26}", heading, "");
  for (const std::string_view key : keys) text += fmt::format("  {:>8}", key);
  for (const Json& row : rows) {
    text += fmt::format("\n  {:<26}", escape_bytes(row.at(label_key).get<std::string>()));
    for (const std::string_view key : keys) {
      const Json value = row.value(key, Json());
      text += fmt::format(
          "  {:>{}}",
          value.is_string() ? escape_bytes(value.get<std::string>()) : format_number(value),
          std::max<std::size_t>(key.size(), 8));
    }
  }
  return text + "\n";
}

std::string format_cpu_usage(const Json& usage) {
  if (usage.at("sampled_host_count") == 0) return "";
  Json rows = Json::array();
  const auto add_row = [&](const std::string& program, Json times) {
    times["program"] = program;
    rows.push_back(std::move(times));
  };
  for (const auto& program : usage.at("programs").items()) add_row(program.key(), program.value());
  add_row("all", usage);
  return format_table(
      fmt::format("Tasks of a host until its filter is saved (mean of {} hosts, over {} ms)",
                  usage.at("sampled_host_count").dump(), format_number(usage.at("window_ms"))),
      rows, "program", {"cpu_ms", "run_queue_ms"});
}

std::string format_time_tables(const Json& report) {
  if (!report.contains("phases")) return "";
  std::string text = format_table("Hosts that have finished each phase", report.at("phases"),
                                  "phase", {"host_count", "p50_ms", "p90_ms", "last_ms"});
  text +=
      format_section("Limit: network_ms + host_cpu_ms * (1 + hosts_per_core)", report.at("limit"),
                     {"network_ms", "host_cpu_ms", "hosts_per_core", "total_ms"});
  text += format_section("States of a host until 90% have saved (mean, ms)",
                         report.at("host_states_ms"),
                         {"waiting_for_origin", "waiting_for_sender", "network", "check_queue",
                          "check", "derivation", "enforcement", "disk", "finished"});
  text += format_cpu_usage(report.at("cpu_usage"));
  text += format_section("Why the last 10% were late (hosts)", report.at("tail_causes"),
                         {"fault", "own_crash", "late_sender", "network", "slow_machine",
                          "other_checks", "disk", "own_work"});
  return text + format_table("Path to the last host", report.at("last_host_path"), "name",
                             {"site", "machine", "network_ms", "delivery_ms", "queue_ms",
                              "check_ms", "protected_ms"});
}

}  // namespace

std::string format_report(const Json& report) {
  std::string text = fmt::format("Drill with {} hosts in {} sites, seed {} ({})\n",
                                 report.at("host_count").dump(), report.at("site_count").dump(),
                                 report.at("seed").dump(), report.at("source").get<std::string>());
  text += format_section(
      "Stages on the path to the last host (ms)", report.at("stages_ms"),
      {"detection", "alert_construction", "flooding_and_checks", "filter_derivation", "save"});
  text += format_time_tables(report);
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
