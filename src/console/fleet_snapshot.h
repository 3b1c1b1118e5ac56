#pragma once

#include <nlohmann/json.hpp>

#include "agent/fleet_queries.h"

// What the console shows of one fleet query. The hosts' reports are untrusted. No I/O.
namespace tocsin::console {

// An empty member selects every host.
struct HostSelection {
  std::string category;
  std::string site;
  std::string package;   // The `key` of a row of "packages".
  std::string listener;  // Such as "22/tcp".
  std::string search;    // Part of the name or address.
  std::size_t offset = 0;
};

class FleetSnapshot {
 public:
  // A host that was reached in `previous`, which may be null, stays so while it is silent: a worm
  // may stop the agent.
  FleetSnapshot(const FleetAnswers& answers, std::uint64_t query_unix_us,
                const FleetSnapshot* previous);

  // Its size depends on the number of sites, and not on what hosts report.
  [[nodiscard]] const nlohmann::json& get_summary() const { return summary_; }
  // Returns one page of the selected hosts, the most urgent first.
  [[nodiscard]] nlohmann::json list_hosts(const HostSelection& selection) const;

 private:
  struct HostRow {
    RosterHost host;
    std::size_t category_index = 0;
    std::vector<std::string> states;
    std::vector<std::string> packages;
    std::vector<std::string> listeners;
    std::uint64_t reach_unix_us = 0;
  };

  void retain_reached_hosts(const FleetSnapshot& previous);
  [[nodiscard]] nlohmann::json count_categories() const;

  std::vector<HostRow> rows_;
  nlohmann::json summary_;
};

}  // namespace tocsin::console
