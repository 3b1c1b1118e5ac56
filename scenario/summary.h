#pragma once

#include <cstddef>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

namespace tocsin::scenario {

// The figures that both the drill and the simulator report. Members are named as their JSON keys.
struct Summary {
  // Vulnerable hosts that were neither hostile nor infected at the first caught trigger.
  std::size_t honest_count = 0;
  std::size_t protected_count = 0;
  std::size_t infected_count = 0;
  std::size_t infected_after_detection_count = 0;
  std::optional<double> last_protected_host_ms;  // Ignores missed hosts.
  std::size_t connected_gate_closure_count = 0;
  std::size_t benign_sent_count = 0;
  std::size_t benign_blocked_count = 0;
  std::size_t max_sandbox_checks = 0;  // Of valid alerts, on any one host.
  std::vector<std::string> failures;   // The run passed if this is empty.
};

// Appends to summary.failures if a host was missed, a connected host closed its gate or a benign
// request was blocked.
void add_standard_failures(Summary& summary);

// Also has the keys "passed" and "last_host_ms", which is null if an honest host was missed.
[[nodiscard]] nlohmann::json encode_summary(const Summary& summary);

// Returns lines of text for the keys of encode_summary; `report` may have others.
[[nodiscard]] std::string format_summary(const nlohmann::json& report);

}  // namespace tocsin::scenario
