#include "sim/simulated_fleet.h"

namespace tocsin::sim {
namespace {

using overlay::Membership;

constexpr std::size_t kRosterBytesPerHost = 56;

std::shared_ptr<const Membership> make_membership(const std::vector<HostSpec>& hosts,
                                                  std::uint64_t seed) {
  overlay::RandomGenerator random(~seed);
  std::vector<overlay::Member> members;
  members.reserve(hosts.size());
  for (const HostSpec& host : hosts) {
    members.push_back({random.draw_integer(), host.site_index, host.is_counted});
  }
  return std::make_shared<Membership>(1, std::move(members), Membership::RingLookup::Index);
}

// Encodings sort by version and revision, and are as large as real ones.
Bytes encode_roster(const Membership& membership) {
  Bytes encoding;
  append_big_endian(encoding, membership.get_version());
  append_big_endian(encoding, membership.get_revision());
  encoding.resize(kRosterBytesPerHost * membership.get_host_count());
  return encoding;
}

std::shared_ptr<const hostile::AttackInputs> make_attack_inputs(bool signs_forgeries) {
  hostile::AttackInputs inputs{make_service_build(Build::Vulnerable),
                               make_claim(Build::Vulnerable, 0).bug_id,
                               {make_benign_alert()},
                               {make_hanging_alert()}};
  for (std::uint32_t index = 0; index < 2000; ++index) {
    inputs.valid_alerts.push_back(make_exploit_alert({.variant_index = ~index}));
  }
  inputs.signs_forgeries = signs_forgeries;
  return std::make_shared<hostile::AttackInputs>(std::move(inputs));
}

}  // namespace

SimulatedFleet::SimulatedFleet(const WorldSettings& settings, const std::vector<HostSpec>& hosts)
    : world_(settings, make_membership(hosts, settings.seed)),
      rosters_{{encode_roster(*world_.get_membership()), world_.get_membership()}} {
  // Forgers sign whenever that could get their forgeries relayed.
  const auto attack_inputs =
      make_attack_inputs(std::any_of(hosts.begin(), hosts.end(), [](const HostSpec& host) {
        return host.build != Build::Vulnerable;
      }));
  for (const HostSpec& host : hosts) {
    hosts_.emplace_back(world_, rosters_, hosts_.size(), host.build, attack_inputs);
  }
}

SimulatedFleet::~SimulatedFleet() {
  world_.get_threads().run_tasks(hosts_.size(),
                                 [this](std::size_t index) { hosts_[index].cut_power(); });
}

void SimulatedFleet::start_agents(Duration interval) {
  overlay::RandomGenerator random(world_.get_settings().seed +
                                  get_time().time_since_epoch().count());
  for (SimulatedHost& host : hosts_) host.start_agent(random.draw_duration(interval));
}

Bytes SimulatedFleet::sign_roster(std::vector<overlay::Member> members) {
  return add_roster(rosters_.rbegin()->second->get_version() + 1, 0, std::move(members));
}

Bytes SimulatedFleet::sign_revision(std::vector<overlay::Member> members) {
  const Membership& newest = *rosters_.rbegin()->second;
  return add_roster(newest.get_version(), newest.get_revision() + 1, std::move(members));
}

Bytes SimulatedFleet::add_roster(std::uint64_t version, std::uint64_t revision,
                                 std::vector<overlay::Member> members) {
  const auto membership = std::make_shared<Membership>(version, std::move(members),
                                                       Membership::RingLookup::Scan, revision);
  return rosters_.emplace(encode_roster(*membership), membership).first->first;
}

void SimulatedFleet::cut_links(Duration duration,
                               std::function<bool(HostIndex, HostIndex)> is_cut) {
  world_.get_network().add_partition({get_time(), get_time() + duration, std::move(is_cut)});
}

void SimulatedFleet::run_for(Duration duration) {
  world_.run_until(get_time() + duration, [this](Event event) {
    SimulatedHost& host = hosts_[event.host];
    host.handle_event(std::move(event));
  });
}

std::optional<Duration> SimulatedFleet::run_until_all(const HostPredicate& predicate,
                                                      Duration timeout, Duration step) {
  const auto is_pending = [&](const SimulatedHost& host) {
    return host.is_honest() && host.is_running() && !predicate(host);
  };
  for (Duration elapsed = step; elapsed <= timeout; elapsed += step) {
    run_for(step);
    if (std::none_of(hosts_.begin(), hosts_.end(), is_pending)) return elapsed;
  }
  return std::nullopt;
}

std::size_t SimulatedFleet::count_hosts(const HostPredicate& predicate) const {
  std::size_t count = 0;
  visit_honest_hosts([&](const SimulatedHost& host) { count += predicate(host) ? 1 : 0; });
  return count;
}

std::uint64_t SimulatedFleet::sum_counter(std::uint64_t overlay::Counters::*counter) const {
  std::uint64_t sum = 0;
  visit_honest_hosts(
      [&](const SimulatedHost& host) { sum += host.get_status().counters.*counter; });
  return sum;
}

std::size_t SimulatedFleet::count_muted_honest_hosts() const {
  std::size_t count = 0;
  visit_honest_hosts([&](const SimulatedHost& host) {
    const overlay::NodeStatus status = host.get_status();
    const auto is_honest = [this](HostIndex index) { return hosts_[index].is_honest(); };
    count += std::ranges::count_if(status.muted_hosts, is_honest) +
             std::ranges::count_if(status.throttled_hosts, is_honest);
  });
  return count;
}

std::size_t SimulatedFleet::get_max_valid_check_count() const {
  std::size_t count = 0;
  visit_honest_hosts(
      [&](const SimulatedHost& host) { count = std::max(count, host.get_valid_check_count()); });
  return count;
}

void SimulatedFleet::visit_honest_hosts(
    const std::function<void(const SimulatedHost&)>& visit) const {
  for (const SimulatedHost& host : hosts_) {
    if (host.is_honest() && host.is_running()) visit(host);
  }
}

}  // namespace tocsin::sim
