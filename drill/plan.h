#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/endpoint.h"
#include "drill/fault.h"
#include "drill/toy.h"
#include "platform/files.h"
#include "scenario/layout.h"
#include "sim/hostile/behaviour.h"

namespace tocsin::drill {

// Every host of a single-machine drill has its own loopback address, and these two ports.
inline constexpr std::uint16_t kPeerPort = 7400;
inline constexpr std::uint16_t kServicePort = 7000;

// main.cpp and docs/drill.md describe each member.
struct DrillOptions {
  scenario::ScenarioOptions scenario;
  std::string toy_name{kServiceName};
  std::string data_path;  // "kernel", "proxy", or empty for the default.
  std::size_t windows_count = 0;
  bool is_origin_windows = false;
  bool uses_windows_services = false;
  std::size_t benign_sessions_per_second = 100;
  std::optional<std::size_t> host_benign_sessions_per_second;
  Duration check_padding{};
  std::optional<Duration> duration;
  Duration timeout = std::chrono::seconds(30);
  std::optional<Duration> deadline;
  std::string directory;
  std::string record_path;

  double loss_share = 0;
  scenario::WanOptions wan;
  std::vector<std::string> faults;

  std::vector<std::string> machines;  // Empty for a single-machine drill.
  std::size_t machine_index = 0;
  std::int64_t start_unix_seconds = 0;
  std::optional<Duration> linger_time;
  std::uint16_t base_port = 8000;
};

struct HostPlacement {
  std::size_t machine = 0;
  Endpoint peer_endpoint;
  Endpoint service_endpoint;   // Always on loopback: only the host's own machine sends to it.
  std::string client_address;  // The source of the triggers that the host sends.
};

// Everything that follows from the options. Every machine of a drill computes the same plan, apart
// from local_hosts.
struct DrillPlan {
  DrillOptions options;
  scenario::FleetLayout layout;
  std::vector<HostPlacement> placements;
  std::vector<std::size_t> local_hosts;
  std::vector<hostile::Behaviour> behaviours;
  std::vector<Fault> faults;
  std::shared_ptr<Toy> toy;
  Path loader_socket;      // Empty on the proxy path.
  Path library_directory;  // See KernelEnvironment.

  [[nodiscard]] bool is_multi_machine() const { return !options.machines.empty(); }
  [[nodiscard]] bool is_local(std::size_t host) const {
    return placements[host].machine == options.machine_index;
  }
  [[nodiscard]] scenario::Role get_role(std::size_t host) const { return layout.hosts[host].role; }
  [[nodiscard]] std::size_t get_bug_count() const {
    return options.scenario.second_bug_delay ? 2 : 1;
  }
  [[nodiscard]] bool has_fault(std::size_t host, FaultKind kind) const;
  [[nodiscard]] bool is_attached(std::size_t host) const {
    return !loader_socket.empty() && !layout.hosts[host].is_windows;
  }

  // The toys listen on 127.0.0.1, so without a proxy each one needs a port of its own.
  void select_kernel_path(Path socket);
};

[[nodiscard]] Result<DrillPlan> make_plan(const DrillOptions& options);

// The CIDR network that holds the hosts of a site in a single-machine drill.
[[nodiscard]] std::string get_site_network(std::size_t site);
// The inverse. Returns SIZE_MAX for an address outside all such networks.
[[nodiscard]] std::size_t find_address_site(std::uint32_t address);

}  // namespace tocsin::drill
