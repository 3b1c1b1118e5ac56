#include "console/outbreak_table.h"

#include <set>

#include "console/ranked_rows.h"
#include "report/outbreak.h"

namespace tocsin::console {
namespace {

using HostBug = OutbreakTable::HostBug;
using Json = nlohmann::json;

constexpr std::uint64_t kHourUs = 3'600'000'000;
constexpr std::size_t kMinConfirmingHostCount = 3;
constexpr std::size_t kMaxOutbreakCount = 20;
constexpr std::size_t kMaxAttackerCount = 10;

struct Outbreak {
  bool is_confirmed = false;
  std::uint64_t median_time = 0;  // Of the proofs of the service's latest bug.
  const fleet_wire::BugReport* bug = nullptr;

  [[nodiscard]] auto get_rank() const { return std::pair(is_confirmed, median_time); }
};

Outbreak find_latest_outbreak(const std::vector<HostBug>& bugs) {
  std::map<std::string_view, std::vector<const fleet_wire::BugReport*>> reports_by_filter;
  for (const HostBug& entry : bugs) reports_by_filter[entry.bug.filter_id()].push_back(&entry.bug);
  Outbreak latest;
  for (auto& [filter_id, reports] : reports_by_filter) {
    const auto median = reports.begin() + std::ssize(reports) / 2;
    std::ranges::nth_element(reports, median, std::less(), &fleet_wire::BugReport::proof_time);
    const Outbreak outbreak{reports.size() >= kMinConfirmingHostCount, (*median)->proof_time(),
                            *median};
    if (latest.bug == nullptr || outbreak.get_rank() > latest.get_rank()) latest = outbreak;
  }
  return latest;
}

// The events of one outbreak, with the earliest time of each host or address.
class EventCollector {
 public:
  EventCollector(std::uint64_t min_time, std::uint64_t max_time)
      : min_time_(min_time), max_time_(max_time), start_time_(max_time) {}

  void add_bug(const HostBug& entry) {
    accept_time(entry.bug.proof_time());
    if (const auto time = entry.bug.save_time(); accept_time(time))
      keep_minimum(save_times_[entry.host], time);
    if (const auto time = entry.bug.reach_time(); accept_time(time))
      keep_minimum(reach_times_[entry.host], time);
    for (const fleet_wire::AttackSource& source : entry.bug.sources()) {
      const auto endpoint = parse_endpoint(to_string(Endpoint{source.address(), 1}));
      if (!endpoint || !accept_time(source.first_time())) continue;
      Attacker& attacker = attackers_[endpoint->address];
      if (keep_minimum(attacker.first_time, source.first_time()))
        attacker.first_target = entry.host;
      attacker.targets.insert(entry.host);
    }
  }

  [[nodiscard]] Json describe_events(const std::vector<RosterHost>& roster_hosts) const {
    return {{"start_unix_ms", start_time_ / 1000},
            {"timeline",
             report::encode_timeline(list_elapsed_ms(reach_times_), list_elapsed_ms(save_times_))},
            {"attackers", list_attackers(roster_hosts)}};
  }

 private:
  struct Attacker {
    std::uint64_t first_time = 0;
    HostIndex first_target = 0;
    std::set<HostIndex> targets;
  };

  static bool keep_minimum(std::uint64_t& minimum, std::uint64_t time) {
    if (minimum != 0 && minimum <= time) return false;
    minimum = time;
    return true;
  }

  bool accept_time(std::uint64_t time) {
    if (time < min_time_ || time > max_time_) return false;
    start_time_ = std::min(start_time_, time);
    return true;
  }

  [[nodiscard]] std::vector<double> list_elapsed_ms(
      const std::map<HostIndex, std::uint64_t>& times) const {
    std::vector<double> values;
    values.reserve(times.size());
    for (const auto& entry : times)
      values.push_back(static_cast<double>(entry.second - start_time_) / 1000);
    return values;
  }

  [[nodiscard]] Json list_attackers(const std::vector<RosterHost>& roster_hosts) const {
    return list_ranked_rows(
        attackers_, kMaxAttackerCount,
        [&](const Attacker& attacker) { return max_time_ - attacker.first_time; },
        [&](const std::string& address, const Attacker& attacker) {
          Json row{{"address", address},
                   {"first_unix_ms", attacker.first_time / 1000},
                   {"first_target", roster_hosts.at(attacker.first_target).name},
                   {"target_count", attacker.targets.size()}};
          const auto has_address = [&](const auto& host) {
            return host.address.address == address;
          };
          if (std::ranges::count_if(roster_hosts, has_address) == 1) {
            const RosterHost& host = *std::ranges::find_if(roster_hosts, has_address);
            row.update({{"host", host.name}, {"site", host.site}});
          }
          return row;
        });
  }

  std::uint64_t min_time_;
  std::uint64_t max_time_;
  std::uint64_t start_time_;
  std::map<HostIndex, std::uint64_t> save_times_;
  std::map<HostIndex, std::uint64_t> reach_times_;
  std::map<std::string, Attacker> attackers_;
};

}  // namespace

void OutbreakTable::add_report(HostIndex host, const fleet_wire::SelfReport& report) {
  std::set<std::string> counted_bugs;
  for (const fleet_wire::BugReport& bug : report.bugs()) {
    const bool is_time_plausible =
        bug.proof_time() > kHourUs && bug.proof_time() <= query_unix_us_ + kHourUs;
    if (is_time_plausible && counted_bugs.insert(bug.filter_id() + bug.service()).second)
      bugs_by_service_[escape_text(bug.service())].push_back({host, bug});
  }
}

Json OutbreakTable::list_outbreaks(const std::vector<RosterHost>& roster_hosts) const {
  std::map<std::string, Outbreak> outbreaks;
  for (const auto& [service, bugs] : bugs_by_service_)
    outbreaks[service] = find_latest_outbreak(bugs);
  return list_ranked_rows(
      outbreaks, kMaxOutbreakCount, std::mem_fn(&Outbreak::get_rank),
      [&](const std::string& service, const Outbreak& outbreak) {
        EventCollector events(outbreak.median_time - kHourUs, query_unix_us_ + kHourUs);
        for (const HostBug& entry : bugs_by_service_.at(service)) events.add_bug(entry);
        Json row = events.describe_events(roster_hosts);
        row.update({{"service", service},
                    {"type", escape_text(outbreak.bug->type())},
                    {"code_location", escape_text(outbreak.bug->code_location())},
                    {"is_confirmed", outbreak.is_confirmed}});
        return row;
      });
}

}  // namespace tocsin::console
