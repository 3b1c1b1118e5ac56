#include "overlay/lease/traffic_plan.h"

#include <algorithm>

#include "overlay/lease/datagrams.h"

namespace tocsin::overlay::lease {
namespace {

// All rates are per second, and bytes are counted at the IP layer. A larger cell than this has
// proportionally larger sending budgets.
constexpr double kReferenceCellSize = 700;

// From one witness to one cell. With 128 witnesses, a cell receives 0.24 Mbit/s.
constexpr double kHeartbeatByteRate = 230;
// Bundles that carry one witness to one cell. More would only wake their receivers.
constexpr double kMaxBundleRate = 16;
constexpr double kMinBundleRate = 4;

// A cell sends 0.58 Mbit/s of bundles and statements, of which bundles take at most 0.4 unless they
// are boosted. It sends and receives 0.22 Mbit/s of requests, whose replies take 0.42.
constexpr double kWitnessByteRate = 72'500;
constexpr double kMaxBundleByteRate = 50'000;
constexpr double kRequestRate = 320;
// A carried cell gets few heartbeats and replies, so it can receive 0.38 Mbit/s of requests.
constexpr double kCarriedRequestRate = 550;
// Frequent small rounds make the traffic even, and a hostile relay's turn short.
constexpr std::size_t kMaxRoundRequestCount = 32;

// Bounds the LAN traffic and CPU time of rounds that overlap while a large cell opens.
constexpr double kDeliveredStatementRate = 400'000;
constexpr double kMinRoundRate = 3;

Duration to_interval(double rate) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(1 / rate));
}

double count_bundle_bytes(std::size_t heartbeat_count) {
  static const std::size_t header_bytes = count_wire_bytes(HeartbeatBundle{});
  return static_cast<double>(header_bytes +
                             std::min(heartbeat_count, kMaxHeartbeatCount) * kHeartbeatBytes);
}

template <typename Content>
double count_fixed_bytes() {
  static const auto byte_count = static_cast<double>(count_wire_bytes(Content{}));
  return byte_count;
}

struct CellLoad {
  std::size_t host_count = 0;
  std::size_t witness_count = 0;
  std::size_t fleet_witness_count = 0;
  bool is_carried = false;
  std::size_t piggyback_count = 0;
  double max_bundle_byte_rate = kMaxBundleByteRate;
  double sent_request_rate = kRequestRate;
};

double to_positive(std::size_t count) {
  return static_cast<double>(std::max<std::size_t>(1, count));
}

CellPlan compute_cell_plan(const FleetLayout& layout, const CellLoad& load) {
  const std::size_t carried_count = layout.get_carried_cells().size();
  const std::size_t direct_count = layout.get_cell_count() - carried_count;
  // Other cells, and the carriers of one stripe.
  const std::size_t destination_count = direct_count - 1 + carried_count / kStripeCount;
  const double witnesses = to_positive(load.witness_count);
  const double fleet_witnesses = to_positive(load.fleet_witness_count);
  // Of the cell's budget, for one witness, and for that witness and one destination.
  const double witness_share =
      std::max(1.0, to_positive(load.host_count) / kReferenceCellSize) / witnesses;
  const double pair_share = witness_share / to_positive(destination_count);

  // Requests that the cell does not send leave room for its statements.
  const double witness_byte_rate = kWitnessByteRate + (kRequestRate - load.sent_request_rate) *
                                                          count_fixed_bytes<StatementRequest>();
  const double heartbeat_byte_rate =
      kHeartbeatByteRate * std::min(1.0, kMaxWitnessCount / fleet_witnesses);
  const std::size_t bundled_count = std::min(load.witness_count, kMaxBundledWitnessCount);
  const double bundle_bytes = count_bundle_bytes(bundled_count + load.piggyback_count);
  const double bundle_rate = std::min({heartbeat_byte_rate / count_bundle_bytes(bundled_count),
                                       kMaxBundleRate / to_positive(bundled_count),
                                       load.max_bundle_byte_rate * pair_share / bundle_bytes});
  const double favoured_byte_rate = bundle_rate * bundle_bytes *
                                    to_positive(destination_count + layout.get_tiny_cell_count()) /
                                    to_positive(destination_count);
  const bool favours_tiny_cells = load.witness_count >= 4 && !layout.has_carriers() &&
                                  favoured_byte_rate <= load.max_bundle_byte_rate * pair_share;
  const double spare_byte_rate =
      witness_byte_rate * pair_share -
      (favours_tiny_cells ? favoured_byte_rate : bundle_rate * bundle_bytes);
  const double statement_rate = spare_byte_rate / count_fixed_bytes<StatementReply>();
  const double received_request_rate = kRequestRate + (kRequestRate - load.sent_request_rate) / 2;
  const auto to_statement_interval = [&](double rate) {
    if (!layout.has_carriers())
      return to_interval(std::min(received_request_rate * pair_share, rate));
    return to_interval((load.is_carried ? kCarriedRequestRate : kRequestRate) * witness_share /
                       to_positive(carried_count + kDirectCellWeight * direct_count));
  };
  const Duration feed_interval =
      to_interval(load.max_bundle_byte_rate * pair_share / count_fixed_bytes<FeedHeartbeat>());

  const std::size_t remote_count = load.fleet_witness_count - load.witness_count;
  const std::size_t request_count = std::min(remote_count, kMaxRoundRequestCount);
  const double round_rate = std::min(load.sent_request_rate / to_positive(request_count),
                                     kDeliveredStatementRate / to_positive(load.host_count) /
                                         to_positive(load.witness_count + request_count));
  const Duration round_interval =
      std::max(kMinRoundInterval, to_interval(std::max(kMinRoundRate, round_rate)));
  return {.bundle_interval = to_interval(bundle_rate),
          .feed_tick_count = static_cast<std::size_t>(feed_interval / kTick) + 1,
          .piggyback_count = load.piggyback_count,
          .statement_interval = to_statement_interval(statement_rate),
          .closed_statement_interval = to_statement_interval(kClosedCopyCount * statement_rate),
          .byte_interval = to_interval(witness_byte_rate * witness_share),
          .is_overloaded = bundle_rate * to_positive(bundled_count) < kMinBundleRate &&
                           load.piggyback_count == 0 && !layout.has_carriers(),
          .favours_tiny_cells = favours_tiny_cells,
          .round_interval = round_interval,
          .round_request_count =
              static_cast<std::size_t>(round_interval / to_interval(load.sent_request_rate)),
          .sweep_interval = std::max(
              round_interval, to_interval(load.sent_request_rate / to_positive(remote_count)))};
}

}  // namespace

TrafficPlan::TrafficPlan(const FleetLayout& layout,
                         const std::map<CellIndex, std::size_t>& witness_counts) {
  std::size_t fleet_count = 0;
  for (const auto& [cell, count] : witness_counts) fleet_count += count;
  std::vector<CellLoad> loads;
  std::size_t overloaded_count = 0;
  plans_.reserve(witness_counts.size());
  for (const auto& [cell, count] : witness_counts) {
    cells_.push_back(cell);
    loads.push_back(
        {layout.get_cell_hosts(cell).size(), count, fleet_count, layout.is_carried(cell)});
    plans_.push_back(compute_cell_plan(layout, loads.back()));
    if (plans_.back().is_overloaded) overloaded_count += count;
  }
  const std::size_t repeater_count = fleet_count - overloaded_count;
  if (overloaded_count == 0 || repeater_count == 0) return;
  // The other witnesses repeat each of those heartbeats about as often as their own, which frees
  // half of an overloaded cell's bundle budget for statements.
  for (std::size_t index = 0; index < plans_.size(); ++index) {
    CellLoad& load = loads[index];
    if (plans_[index].is_overloaded) {
      load.max_bundle_byte_rate /= 2;
      load.sent_request_rate /= 3;
    } else {
      load.piggyback_count =
          (std::min(load.witness_count, kMaxBundledWitnessCount) * overloaded_count +
           repeater_count - 1) /
          repeater_count;
    }
    plans_[index] = compute_cell_plan(layout, load);
  }
}

const CellPlan& TrafficPlan::get_cell_plan(CellIndex cell) const {
  return plans_[std::ranges::lower_bound(cells_, cell) - cells_.begin()];
}

}  // namespace tocsin::overlay::lease
