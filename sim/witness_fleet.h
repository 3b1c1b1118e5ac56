#pragma once

#include <set>

#include "sim/simulated_fleet.h"

namespace tocsin::sim {

// The witness lease, for comparison with sampling. It has no alerts or catch-up.
//
// Each site has three untrusted collectors. Every 1.5 s a collector gathers its site's nonces, has
// 127 witnesses sign their Merkle root, and returns the first 56 signatures with each host's path.
class WitnessHost {
 public:
  WitnessHost(World& world, HostIndex index);

  void start_agent(Duration delay);
  void handle_event(const Event& event);
  void turn_hostile(hostile::Behaviour /*behaviour*/) { is_honest_ = false; }

  [[nodiscard]] HostIndex get_index() const { return index_; }
  [[nodiscard]] bool is_honest() const { return is_honest_; }
  [[nodiscard]] bool is_serving() const { return world_.get_time() < lease_deadline_; }
  [[nodiscard]] Duration get_agent_cpu_time() const { return network_.get_agent_cpu_time(); }

 private:
  void handle_timer();
  void handle_message(HostIndex peer, char type, ByteView body);
  void request_signatures();
  void handle_signature(HostIndex witness, ByteView signature);
  void handle_certificate(HostIndex collector, ByteView body);

  World& world_;
  HostIndex index_;
  SimulatedNetwork network_;
  overlay::RandomGenerator random_;
  bool is_honest_ = true;
  bool is_collector_ = false;
  TimePoint lease_deadline_;
  std::map<HostIndex, TimePoint> dialled_peers_;  // With the time of the last message or attempt.
  std::map<HostIndex, std::pair<Bytes, TimePoint>> nonces_;  // By collector.

  bool is_gathering_ = false;
  std::set<HostIndex> clients_;
  std::vector<HostIndex> leaf_hosts_;
  std::vector<std::vector<Bytes>> tree_;
  Bytes signatures_;
};

class WitnessFleet {
 public:
  // Requires equal sites, with hosts ordered by site.
  WitnessFleet(const WorldSettings& settings, const std::vector<HostSpec>& hosts);

  [[nodiscard]] World& get_world() { return fleet_.get_world(); }
  [[nodiscard]] std::deque<WitnessHost>& get_hosts() { return hosts_; }
  void start_agents(Duration interval);
  void run_for(Duration duration);
  void cut_links(Duration duration, std::function<bool(HostIndex, HostIndex)> is_cut) {
    fleet_.cut_links(duration, std::move(is_cut));
  }

 private:
  SimulatedFleet fleet_;  // Supplies the World. Its own hosts never start.
  std::deque<WitnessHost> hosts_;
};

}  // namespace tocsin::sim
