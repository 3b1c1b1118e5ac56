#include "overlay/lease/traffic_plan.h"

#include <algorithm>
#include <numeric>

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

// A cell sends 0.7 Mbit/s of bundles and statements, of which bundles take at most 0.49 unless they
// are boosted, and 0.27 Mbit/s of requests. It receives at most 0.28 Mbit/s of requests.
constexpr double kWitnessByteRate = 87'500;
constexpr double kMaxBundleByteRate = 60'700;
constexpr double kSentRequestRate = 384;
constexpr double kReceivedRequestRate = 400;

// Bounds the LAN traffic and CPU time of rounds that overlap while a large cell opens.
constexpr double kDeliveredStatementRate = 400'000;
constexpr double kMinRoundRate = kSentRequestRate / kMaxWitnessCount;

Duration to_interval(double rate) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(1 / rate));
}

double count_bundle_bytes(std::size_t heartbeat_count) {
  return static_cast<double>(count_wire_bytes(HeartbeatBundle{}) +
                             std::min(heartbeat_count, kMaxHeartbeatCount) * kHeartbeatBytes);
}

struct CellLoad {
  std::size_t host_count = 0;
  std::size_t witness_count = 0;
  std::size_t fleet_witness_count = 0;
  std::size_t other_cell_count = 0;
  std::size_t tiny_cell_count = 0;
  std::size_t piggyback_count = 0;
  double max_bundle_byte_rate = kMaxBundleByteRate;
};

double to_positive(std::size_t count) {
  return static_cast<double>(std::max<std::size_t>(1, count));
}

CellPlan compute_cell_plan(const CellLoad& load) {
  const double witnesses = to_positive(load.witness_count);
  const double fleet_witnesses = to_positive(load.fleet_witness_count);
  // Of the cell's budget, for one witness, and for that witness and one destination.
  const double witness_share =
      std::max(1.0, to_positive(load.host_count) / kReferenceCellSize) / witnesses;
  const double pair_share = witness_share / to_positive(load.other_cell_count);

  const double heartbeat_byte_rate =
      kHeartbeatByteRate * std::min(1.0, kMaxWitnessCount / fleet_witnesses);
  const std::size_t bundled_count = std::min(load.witness_count, kMaxBundledWitnessCount);
  const double bundle_bytes = count_bundle_bytes(bundled_count + load.piggyback_count);
  const double bundle_rate = std::min({heartbeat_byte_rate / count_bundle_bytes(bundled_count),
                                       kMaxBundleRate / to_positive(bundled_count),
                                       load.max_bundle_byte_rate * pair_share / bundle_bytes});
  const double favoured_byte_rate = bundle_rate * bundle_bytes *
                                    to_positive(load.other_cell_count + load.tiny_cell_count) /
                                    to_positive(load.other_cell_count);
  const bool favours_tiny_cells =
      load.witness_count >= 4 && favoured_byte_rate <= load.max_bundle_byte_rate * pair_share;
  const double spare_byte_rate =
      kWitnessByteRate * pair_share -
      (favours_tiny_cells ? favoured_byte_rate : bundle_rate * bundle_bytes);
  const double statement_rate =
      std::min(kReceivedRequestRate * pair_share,
               spare_byte_rate / static_cast<double>(count_wire_bytes(StatementReply{})));

  const double round_rate =
      std::min(kSentRequestRate / to_positive(load.fleet_witness_count - load.witness_count),
               kDeliveredStatementRate / to_positive(load.host_count) / fleet_witnesses);
  const Duration round_interval =
      std::max(kMinRoundInterval, to_interval(std::max(kMinRoundRate, round_rate)));
  return {.bundle_interval = to_interval(bundle_rate),
          .piggyback_count = load.piggyback_count,
          .statement_interval = to_interval(statement_rate),
          .byte_interval = to_interval(kWitnessByteRate * witness_share),
          .is_overloaded = bundle_rate * to_positive(bundled_count) < kMinBundleRate &&
                           load.piggyback_count == 0,
          .favours_tiny_cells = favours_tiny_cells,
          .relay_count = std::min(load.host_count, kRelayCount),
          .round_interval = round_interval,
          .round_request_count =
              static_cast<std::size_t>(round_interval / to_interval(kSentRequestRate))};
}

}  // namespace

std::vector<CellPlan> compute_traffic_plan(const FleetLayout& layout,
                                           std::span<const std::size_t> witness_counts) {
  const std::size_t fleet_count = std::reduce(witness_counts.begin(), witness_counts.end());
  std::size_t tiny_cell_count = 0;
  for (CellIndex cell = 0; cell < layout.get_cell_count(); ++cell) {
    if (layout.get_cell_hosts(cell).size() <= kMaxTinyCellSize) ++tiny_cell_count;
  }
  std::vector<CellLoad> loads;
  std::vector<CellPlan> plans;
  std::size_t overloaded_count = 0;
  for (CellIndex cell = 0; cell < layout.get_cell_count(); ++cell) {
    loads.push_back({layout.get_cell_hosts(cell).size(), witness_counts[cell], fleet_count,
                     layout.get_cell_count() - 1, tiny_cell_count});
    plans.push_back(compute_cell_plan(loads.back()));
    if (plans.back().is_overloaded) overloaded_count += witness_counts[cell];
  }
  const std::size_t carrier_count = fleet_count - overloaded_count;
  if (overloaded_count == 0 || carrier_count == 0) return plans;
  // The other witnesses repeat each of those heartbeats about as often as their own, which frees
  // half of an overloaded cell's bundle budget for statements.
  for (CellIndex cell = 0; cell < plans.size(); ++cell) {
    CellLoad& load = loads[cell];
    if (plans[cell].is_overloaded) {
      load.max_bundle_byte_rate /= 2;
    } else {
      load.piggyback_count =
          (std::min(load.witness_count, kMaxBundledWitnessCount) * overloaded_count +
           carrier_count - 1) /
          carrier_count;
    }
    plans[cell] = compute_cell_plan(load);
  }
  return plans;
}

}  // namespace tocsin::overlay::lease
