#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

// An outbreak is the JSON report of a drill or a simulation (docs/drill.md), or of an incident,
// which has the same keys (docs/outbreak.md). All its text is untrusted. The functions that read
// one throw Json::exception if a key is missing or has another type.
namespace tocsin::report {

using Json = nlohmann::json;

inline constexpr const char* kProtectedColor = "#0f7b8a";
inline constexpr const char* kInfectedColor = "#d1342f";

struct HostState {
  std::string name;  // As in hosts[].state, and before "_count" in sites[].
  std::string label;
  std::string color;
};

[[nodiscard]] bool is_incident(const Json& outbreak);
// Event logs show that an exploit reached a service, but not whether it took control.
[[nodiscard]] std::string get_infected_label(const Json& outbreak);
[[nodiscard]] std::vector<HostState> list_host_states(const Json& outbreak);

// Returns the values of hosts[].KEY that are not null.
[[nodiscard]] std::vector<double> list_host_times(const Json& hosts, const char* key);

// Returns the outbreak's "sites". Each hosts[].site is an index into site_names.
[[nodiscard]] Json describe_sites(const Json& hosts, const std::vector<std::string>& site_names);
void add_host_to_site(std::string_view state, const Json& protected_ms, Json& site);

// Returns [{time_ms, infected_count, protected_count}], with at most about 500 entries.
[[nodiscard]] Json encode_timeline(const std::vector<double>& infection_times_ms,
                                   const std::vector<double>& protection_times_ms);

}  // namespace tocsin::report
