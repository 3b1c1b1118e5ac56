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

// A cell sends 0.58 Mbit/s of bundles and statements, of which bundles take at most 0.4 unless they
// are boosted. It sends and receives 0.22 Mbit/s of requests, whose replies take 0.42.
constexpr double kWitnessByteRate = 72'500;
constexpr double kMaxBundleByteRate = 50'000;
constexpr double kRequestRate = 320;
// Frequent small rounds make the traffic even, and a hostile relay's turn short.
constexpr std::size_t kMaxRoundRequestCount = 32;

// Bounds the LAN traffic and CPU time of rounds that overlap while a large cell opens.
constexpr double kDeliveredStatementRate = 400'000;
constexpr double kMinRoundRate = 3;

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
  double sent_request_rate = kRequestRate;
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

  // Requests that the cell does not send leave room for its statements.
  const double witness_byte_rate =
      kWitnessByteRate + (kRequestRate - load.sent_request_rate) *
                             static_cast<double>(count_wire_bytes(StatementRequest{}));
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
      witness_byte_rate * pair_share -
      (favours_tiny_cells ? favoured_byte_rate : bundle_rate * bundle_bytes);
  const double statement_rate =
      spare_byte_rate / static_cast<double>(count_wire_bytes(StatementReply{}));
  const double received_request_rate = kRequestRate + (kRequestRate - load.sent_request_rate) / 2;
  const auto to_statement_interval = [&](double rate) {
    return to_interval(std::min(received_request_rate * pair_share, rate));
  };

  const std::size_t remote_count = load.fleet_witness_count - load.witness_count;
  const std::size_t request_count = std::min(remote_count, kMaxRoundRequestCount);
  const double round_rate = std::min(load.sent_request_rate / to_positive(request_count),
                                     kDeliveredStatementRate / to_positive(load.host_count) /
                                         to_positive(load.witness_count + request_count));
  const Duration round_interval =
      std::max(kMinRoundInterval, to_interval(std::max(kMinRoundRate, round_rate)));
  return {.bundle_interval = to_interval(bundle_rate),
          .piggyback_count = load.piggyback_count,
          .statement_interval = to_statement_interval(statement_rate),
          .closed_statement_interval = to_statement_interval(kClosedCopyCount * statement_rate),
          .byte_interval = to_interval(witness_byte_rate * witness_share),
          .is_overloaded = bundle_rate * to_positive(bundled_count) < kMinBundleRate &&
                           load.piggyback_count == 0,
          .favours_tiny_cells = favours_tiny_cells,
          .relay_count = std::min(load.host_count, kRelayCount),
          .round_interval = round_interval,
          .round_request_count =
              static_cast<std::size_t>(round_interval / to_interval(load.sent_request_rate)),
          .sweep_interval = std::max(
              round_interval, to_interval(load.sent_request_rate / to_positive(remote_count)))};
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
      load.sent_request_rate /= 3;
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
