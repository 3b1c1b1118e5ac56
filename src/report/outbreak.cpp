#include "report/outbreak.h"

namespace tocsin::report {

bool is_incident(const Json& outbreak) { return outbreak.contains("incident"); }

std::string get_infected_label(const Json& outbreak) {
  return is_incident(outbreak) ? "Reached by an exploit" : "Infected";
}

std::vector<HostState> list_host_states(const Json& outbreak) {
  const bool is_drill = !is_incident(outbreak);
  return {{"protected", "Protected", kProtectedColor},
          {"infected", get_infected_label(outbreak), kInfectedColor},
          {"unprotected", is_drill ? "Unprotected" : "No active filter", "#e8a020"},
          {"observing", "Observing", "#7fb8e0"},
          {"hostile", "Hostile", "#6b4a8f"},
          {"contained", "Contained", "#8fc79b"},
          {"unverifiable", "Unverifiable", "#b5651d"},
          {"not_reproduced", "Not reproduced", "#c9bf86"},
          {"patched", is_drill ? "Patched" : "Declared patched", "#8d99a6"},
          {"no_service", "No service", "#b4bcc6"},
          {"unknown", "No log", "#d3d9df"}};
}

std::vector<double> list_host_times(const Json& hosts, const char* key) {
  std::vector<double> times_ms;
  for (const Json& host : hosts) {
    if (!host.at(key).is_null()) times_ms.push_back(host.at(key));
  }
  return times_ms;
}

void add_host_to_site(std::string_view state, const Json& protected_ms, Json& site) {
  for (Json* count : {&site["host_count"], &site[std::string(state) + "_count"]})
    *count = count->get<std::size_t>() + 1;
  // JSON null orders before every number.
  site["last_host_ms"] = std::max(site["last_host_ms"], protected_ms);
}

Json describe_sites(const Json& hosts, const std::vector<std::string>& site_names) {
  Json empty_site{{"host_count", 0}, {"last_host_ms", nullptr}};
  for (const HostState& state : list_host_states({})) empty_site[state.name + "_count"] = 0;
  Json sites = Json::array();
  for (const std::string& name : site_names) sites.emplace_back(empty_site)["name"] = name;
  for (const Json& host : hosts) {
    add_host_to_site(host.at("state").get<std::string>(), host.at("protected_ms"),
                     sites.at(host.at("site").get<std::size_t>()));
  }
  return sites;
}

Json encode_timeline(const std::vector<double>& infection_times_ms,
                     const std::vector<double>& protection_times_ms) {
  constexpr std::size_t kMaxEntryCount = 500;
  std::vector<std::pair<double, bool>> changes;  // Time, and whether it is an infection.
  changes.reserve(infection_times_ms.size() + protection_times_ms.size());
  for (const double time_ms : infection_times_ms) {
    changes.emplace_back(time_ms, true);
  }
  for (const double time_ms : protection_times_ms) {
    changes.emplace_back(time_ms, false);
  }
  std::sort(changes.begin(), changes.end());

  // Each series has its own stride, because a few infections precede many protections.
  const auto is_sampled = [](std::size_t count, const std::vector<double>& times_ms) {
    return (count - 1) % (1 + times_ms.size() / (kMaxEntryCount / 2)) == 0;
  };
  Json timeline = Json::array();
  std::size_t infected_count = 0;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    infected_count += changes[index].second ? 1 : 0;
    if (index + 1 == changes.size() ||
        (changes[index].second ? is_sampled(infected_count, infection_times_ms)
                               : is_sampled(index + 1 - infected_count, protection_times_ms))) {
      timeline.push_back({{"time_ms", changes[index].first},
                          {"infected_count", infected_count},
                          {"protected_count", index + 1 - infected_count}});
    }
  }
  return timeline;
}

}  // namespace tocsin::report
