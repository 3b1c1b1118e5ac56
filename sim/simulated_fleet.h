#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "sim/simulated_host.h"

namespace tocsin::sim {

struct HostSpec {
  std::uint16_t site_index = 0;
  Build build = Build::Vulnerable;
  bool is_counted = true;
};

// A World and its hosts: the interface that the simulate command and the tests drive.
class SimulatedFleet {
 public:
  using HostPredicate = std::function<bool(const SimulatedHost&)>;

  // The agents are not started. The roster has version 1.
  SimulatedFleet(const WorldSettings& settings, const std::vector<HostSpec>& hosts);
  // Frees the hosts in parallel: one thread needs a quarter of a large simulation's time for it.
  ~SimulatedFleet();

  [[nodiscard]] World& get_world() { return world_; }
  [[nodiscard]] TimePoint get_time() const { return world_.get_time(); }
  [[nodiscard]] std::deque<SimulatedHost>& get_hosts() { return hosts_; }
  [[nodiscard]] SimulatedHost& get_host(HostIndex index) { return hosts_[index]; }
  // Starts every agent at a random time within `interval`.
  void start_agents(Duration interval);
  // Returns the encoding of a new roster, whose members must all be in the first one.
  Bytes sign_roster(std::vector<overlay::Member> members);
  // The same for the next revision of the newest roster, which does not spread by itself.
  Bytes sign_revision(std::vector<overlay::Member> members);
  [[nodiscard]] const SignedRosters& get_rosters() const { return rosters_; }
  void cut_links(Duration duration, std::function<bool(HostIndex, HostIndex)> is_cut);

  void run_for(Duration duration);
  // Runs until every honest running host satisfies `predicate`, which is tested after each `step`.
  // Returns the time taken, or std::nullopt after `timeout`.
  std::optional<Duration> run_until_all(const HostPredicate& predicate, Duration timeout,
                                        Duration step = std::chrono::milliseconds(10));
  // Counts honest running hosts.
  [[nodiscard]] std::size_t count_hosts(const HostPredicate& predicate) const;
  [[nodiscard]] std::uint64_t sum_counter(std::uint64_t overlay::Counters::*counter) const;
  // The number of pairs in which one honest host has muted another.
  // Throttled ones count too.
  [[nodiscard]] std::size_t count_muted_honest_hosts() const;
  [[nodiscard]] std::size_t get_max_valid_check_count() const;

 private:
  Bytes add_roster(std::uint64_t version, std::uint64_t revision,
                   std::vector<overlay::Member> members);
  void visit_honest_hosts(const std::function<void(const SimulatedHost&)>& visit) const;

  World world_;
  SignedRosters rosters_;
  std::deque<SimulatedHost> hosts_;
};

}  // namespace tocsin::sim
