#include "scenario/summary.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace tocsin::scenario {

void add_standard_failures(Summary& summary) {
  if (summary.protected_count < summary.honest_count) {
    summary.failures.push_back(fmt::format(
        "protected_count={} is below honest_count={}, with infected_after_detection_count={}",
        summary.protected_count, summary.honest_count, summary.infected_after_detection_count));
  }
  if (summary.connected_gate_closure_count > 0) {
    summary.failures.push_back(fmt::format("connected_gate_closure_count={}, expected 0",
                                           summary.connected_gate_closure_count));
  }
  if (summary.benign_blocked_count > 0) {
    summary.failures.push_back(
        fmt::format("benign_blocked_count={}, expected 0", summary.benign_blocked_count));
  }
}

nlohmann::json encode_summary(const Summary& summary) {
  const nlohmann::json last_ms = summary.last_protected_host_ms
                                     ? nlohmann::json(*summary.last_protected_host_ms)
                                     : nlohmann::json();
  return {{"honest_count", summary.honest_count},
          {"protected_count", summary.protected_count},
          {"infected_count", summary.infected_count},
          {"infected_after_detection_count", summary.infected_after_detection_count},
          {"last_host_ms",
           summary.protected_count == summary.honest_count ? last_ms : nlohmann::json()},
          {"last_protected_host_ms", last_ms},
          {"connected_gate_closure_count", summary.connected_gate_closure_count},
          {"benign_sent_count", summary.benign_sent_count},
          {"benign_blocked_count", summary.benign_blocked_count},
          {"max_sandbox_checks", summary.max_sandbox_checks},
          {"failures", summary.failures},
          {"passed", summary.failures.empty()}};
}

std::string format_summary(const nlohmann::json& report) {
  const auto get_count = [&](const char* key) { return report.at(key).get<std::size_t>(); };
  const nlohmann::json& last_host_ms = report.at("last_protected_host_ms");
  std::string text = fmt::format(
      "Last protected host  {}\n"
      "Protected hosts      {} of {} honest\n"
      "Infected hosts       {} ({} after the first detection)\n"
      "Benign requests      {} sent, {} blocked\n"
      "Valid alert checks   at most {} per host\n"
      "Result               {}\n",
      last_host_ms.is_null() ? "never" : fmt::format("{:.1f} ms", last_host_ms.get<double>()),
      get_count("protected_count"), get_count("honest_count"), get_count("infected_count"),
      get_count("infected_after_detection_count"), get_count("benign_sent_count"),
      get_count("benign_blocked_count"), get_count("max_sandbox_checks"),
      report.at("passed").get<bool>() ? "passed" : "FAILED");
  for (const nlohmann::json& failure : report.at("failures")) {
    text += fmt::format("  {}\n", failure.get<std::string>());
  }
  return text;
}

}  // namespace tocsin::scenario
