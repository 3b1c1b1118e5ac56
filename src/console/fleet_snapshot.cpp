#include "console/fleet_snapshot.h"

#include <set>

#include "agent/fleet_summary.h"
#include "console/outbreak_table.h"
#include "console/ranked_rows.h"

namespace tocsin::console {
namespace {

using fleet_wire::SelfReport;
using fleet_wire::ServiceReport;
using Json = nlohmann::json;

constexpr std::size_t kPageHostCount = 50;
constexpr std::size_t kMaxRowCount = 100;
constexpr int kMaxServiceCount = 64;
constexpr int kMaxPortCount = 32;

struct Category {
  const char* name;
  std::array<std::string_view, 5> states;  // Of `tocsin fleet status`.
};

// A host is in the first category of which it has a state, or else in the last.
constexpr auto kCategories = std::to_array<Category>({
    {"reached", {"reached"}},
    {"exposed", {"exposed"}},
    {"suspended", {"disabled", "observing"}},
    {"uncertain", {"unverifiable", "inconclusive", "not_reproduced", "cannot_verify", "unsaved"}},
    {"silent", {"unreachable", "not_asked"}},
    {"protected", {"protected", "contained"}},
    {"unaffected", {}},
});

template <typename Range>
bool has_element(const Range& range, std::string_view value) {
  return std::ranges::find(range, value) != std::end(range);
}

std::size_t select_category(const std::vector<std::string>& states) {
  const auto* category = std::find_if(kCategories.begin(), kCategories.end() - 1, [&](auto& entry) {
    return std::ranges::any_of(states,
                               [&](auto& state) { return has_element(entry.states, state); });
  });
  return category - kCategories.begin();
}

// The versions of the services for which any host has proved a bug.
class PackageTable {
 public:
  // Returns the keys of the host's rows.
  std::vector<std::string> add_report(const SelfReport& report) {
    std::vector<std::string> keys;
    for (const ServiceReport& service : report.services()) {
      if (keys.size() == kMaxServiceCount) break;
      const std::string name = escape_text(service.name());
      const std::string version = service.package_version().empty()
                                      ? fmt::format("build {:08x}", service.build_id_prefix())
                                      : escape_text(service.package_version());
      const std::string key = fmt::format("{}: {}", name, version);
      if (has_element(keys, key)) continue;
      keys.push_back(key);
      Row& row = rows_.try_emplace(key, Row{name, version}).first->second;
      ++row.host_count;
      if (service.saved_filter_count() > 0 || service.unsaved_filter_count() > 0 ||
          service.disabled_filter_count() > 0 || service.contained_filter_count() > 0) {
        ++row.proved_count;
        vulnerable_services_.insert(name);
      } else if (get_alert_state(service) == fleet_wire::NOT_REPRODUCED) {
        ++row.not_reproduced_count;
      } else if (get_alert_state(service) == fleet_wire::PATCHED) {
        ++row.patched_count;
      }
    }
    return keys;
  }

  [[nodiscard]] Json list_rows() {
    std::erase_if(rows_,
                  [&](auto& row) { return !vulnerable_services_.contains(row.second.service); });
    return list_ranked_rows(
        rows_, kMaxRowCount,
        [](const Row& row) { return std::pair(row.proved_count, row.host_count); },
        [](const std::string& key, const Row& row) {
          return Json{{"key", key},
                      {"service", row.service},
                      {"version", row.version},
                      {"host_count", row.host_count},
                      {"proved_count", row.proved_count},
                      {"not_reproduced_count", row.not_reproduced_count},
                      {"patched_count", row.patched_count}};
        });
  }

 private:
  struct Row {
    std::string service;
    std::string version;
    std::uint32_t host_count = 0;
    std::uint32_t proved_count = 0;
    std::uint32_t not_reproduced_count = 0;
    std::uint32_t patched_count = 0;
  };

  std::map<std::string, Row> rows_;
  std::set<std::string> vulnerable_services_;
};

std::vector<std::string> list_listeners(const SelfReport& report) {
  std::vector<std::string> names;
  const auto add_ports = [&](const auto& ports, Protocol protocol) {
    for (const std::uint32_t port :
         std::set(ports.begin(), ports.begin() + std::min(ports.size(), kMaxPortCount)))
      names.push_back(fmt::format("{}/{}", port, to_string(protocol)));
  };
  add_ports(report.unprotected_tcp_ports(), Protocol::Tcp);
  add_ports(report.unprotected_udp_ports(), Protocol::Udp);
  return names;
}

std::uint64_t find_latest_reach_time(const SelfReport& report) {
  std::uint64_t time = 0;
  for (const auto& bug : report.bugs()) time = std::max<std::uint64_t>(time, bug.reach_time());
  return time;
}

}  // namespace

FleetSnapshot::FleetSnapshot(const FleetAnswers& answers, std::uint64_t query_unix_us,
                             const FleetSnapshot* previous) {
  const Json status = summarize_fleet(answers.hosts, answers.reports, "");
  PackageTable packages;
  OutbreakTable outbreaks(query_unix_us);
  std::map<std::string, std::uint32_t> host_counts_by_listener;
  rows_.reserve(answers.reports.size());
  for (const overlay::HostReport& answer : answers.reports) {
    const std::vector<std::string> states = status.at("hosts").at(rows_.size()).at("states");
    HostRow& row =
        rows_.emplace_back(HostRow{answers.hosts.at(answer.host), select_category(states), states});
    SelfReport report;
    if (!report.ParseFromString(answer.report)) continue;
    row.packages = packages.add_report(report);
    row.listeners = list_listeners(report);
    row.reach_unix_us = find_latest_reach_time(report);
    for (const std::string& listener : row.listeners) ++host_counts_by_listener[listener];
    outbreaks.add_report(answer.host, report);
  }
  if (previous != nullptr) retain_reached_hosts(*previous);
  std::ranges::stable_sort(rows_, std::less(), [](const HostRow& row) {
    return std::pair(row.category_index, row.reach_unix_us);
  });
  summary_ = count_categories();
  summary_["query_unix_ms"] = query_unix_us / 1000;
  summary_["state_counts"] = status.at("totals");
  summary_["packages"] = packages.list_rows();
  summary_["outbreaks"] = outbreaks.list_outbreaks(answers.hosts);
  summary_["listeners"] =
      list_ranked_rows(host_counts_by_listener, kMaxRowCount, std::identity(),
                       [](const std::string& listener, std::uint32_t host_count) {
                         return Json{{"listener", listener}, {"host_count", host_count}};
                       });
}

void FleetSnapshot::retain_reached_hosts(const FleetSnapshot& previous) {
  std::map<std::string_view, std::uint64_t> reach_times;
  for (const HostRow& row : previous.rows_) {
    if (row.reach_unix_us != 0) reach_times.emplace(row.host.name, row.reach_unix_us);
  }
  for (HostRow& row : rows_) {
    const auto entry = reach_times.find(row.host.name);
    if (entry == reach_times.end() ||
        kCategories.at(row.category_index).name != std::string_view("silent"))
      continue;
    row.states.emplace_back("reached");
    row.category_index = select_category(row.states);
    row.reach_unix_us = entry->second;
  }
}

Json FleetSnapshot::count_categories() const {
  using Counts = std::array<std::uint32_t, kCategories.size()>;
  Counts totals{};
  std::map<std::string, Counts> counts_by_site;
  for (const HostRow& row : rows_) {
    ++totals.at(row.category_index);
    ++counts_by_site[row.host.site].at(row.category_index);
  }
  const auto encode_counts = [](const Counts& counts) {
    Json object;
    for (std::size_t index = 0; index < counts.size(); ++index)
      object[kCategories.at(index).name] = counts.at(index);
    return object;
  };
  const Json sites =
      list_ranked_rows(counts_by_site, counts_by_site.size(), std::identity(),
                       [&](const std::string& site, const Counts& counts) {
                         return Json{{"site", site}, {"counts", encode_counts(counts)}};
                       });
  return {{"counts", encode_counts(totals)}, {"sites", sites.at("rows")}};
}

Json FleetSnapshot::list_hosts(const HostSelection& selection) const {
  const auto is_selected = [&](const HostRow& row) {
    return (selection.category.empty() ||
            selection.category == kCategories.at(row.category_index).name) &&
           (selection.site.empty() || selection.site == row.host.site) &&
           (selection.package.empty() || has_element(row.packages, selection.package)) &&
           (selection.listener.empty() || has_element(row.listeners, selection.listener)) &&
           (row.host.name.find(selection.search) != std::string::npos ||
            row.host.address.address.find(selection.search) != std::string::npos);
  };
  Json page = Json::array();
  std::size_t host_count = 0;
  for (const HostRow& row : rows_) {
    if (!is_selected(row) || host_count++ < selection.offset || page.size() == kPageHostCount)
      continue;
    page.push_back({{"host", row.host.name},
                    {"site", row.host.site},
                    {"address", row.host.address.address},
                    {"category", kCategories.at(row.category_index).name},
                    {"states", row.states},
                    {"packages", row.packages},
                    {"listeners", row.listeners},
                    {"reach_unix_ms", row.reach_unix_us / 1000}});
  }
  return {{"host_count", host_count}, {"page_size", kPageHostCount}, {"rows", std::move(page)}};
}

}  // namespace tocsin::console
