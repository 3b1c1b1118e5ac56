#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/time.h"
#include "overlay/types.h"

namespace tocsin::overlay {

enum class LeaseState : std::uint8_t {
  NoQuorum,    // Closed: too few witnesses are heard.
  CatchingUp,  // Closed: enough are heard, and their alerts are being processed.
  Open,
};

// "no_quorum", "catching_up" or "open".
[[nodiscard]] std::string_view to_string(LeaseState state);

// Totals since the Node was constructed.
struct Counters {
  std::uint64_t dial_count = 0;
  std::uint64_t sent_message_count = 0;
  std::uint64_t received_message_count = 0;
  std::uint64_t malformed_message_count = 0;
  std::uint64_t rate_limited_message_count = 0;
  std::uint64_t duplicate_alert_count = 0;
  std::uint64_t covered_alert_count = 0;
  std::uint64_t dropped_alert_count = 0;  // A queue was full.
  std::uint64_t relayed_alert_count = 0;
  std::uint64_t check_count = 0;
  std::uint64_t penalty_count = 0;
  std::uint64_t statement_round_count = 0;  // As a relay of the lease.
  std::uint64_t lease_lapse_count = 0;
};

struct NodeStatus {
  LeaseState lease_state = LeaseState::NoQuorum;
  TimePoint lease_deadline;
  Duration agent_delay{};  // The longest delay of the lease's timer in about the last 3 s.
  std::vector<std::string> overdue_services;  // Still closed long after contact with the fleet.
  std::uint8_t epoch = 0;                     // How often the committee of witnesses was replaced.
  bool is_handover_overdue = false;           // Only the previous committee has given a quorum.
  std::size_t witness_quorum = 0;
  std::vector<HostIndex> heard_witnesses;  // Their evidence is younger than a lease.
  std::vector<HostIndex> unheard_witnesses;
  std::vector<HostIndex> udp_blocked_peers;  // Those of them that answer on a link.
  // Services with an alert in a format that only a later release decodes.
  std::vector<std::string> newer_format_services;
  std::size_t peer_count = 0;  // Established links.
  std::size_t flood_peer_count = 0;
  std::size_t queued_alert_count = 0;
  std::vector<HostIndex> muted_hosts;      // For a malformed message.
  std::vector<HostIndex> throttled_hosts;  // For a claim that this host has refuted.
  Counters counters;
};

// One host's result in a fleet query.
struct HostReport {
  enum class State : std::uint8_t { NotAsked, Unreachable, Answered };

  HostIndex host = 0;
  State state = State::NotAsked;  // NotAsked if the query ended first.
  Bytes report;                   // Authenticated as the host's own, and otherwise untrusted.
};

using FleetQueryHandler = std::function<void(std::vector<HostReport>)>;

}  // namespace tocsin::overlay
