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
// From one cell to another. More bundles would only wake their receivers.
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

CellPlan compute_cell_plan(const FleetLayout& layout, const Committee& committee, CellIndex cell,
                           std::size_t piggyback_count) {
  const std::size_t host_count = layout.get_cell_hosts(cell).size();
  // During a handover, a cell may have a witness of the previous committee only.
  const std::size_t witness_count = std::max<std::size_t>(1, committee.witness_counts[cell]);
  const auto witnesses = static_cast<double>(witness_count);
  const auto destinations = static_cast<double>(std::max<std::size_t>(1, layout.get_cell_count() - 1));
  const double share = std::max(1.0, static_cast<double>(host_count) / kReferenceCellSize) / witnesses;

  const double bundle_bytes = count_bundle_bytes(witness_count + piggyback_count);
  const double bundle_rate =
      std::min({kHeartbeatByteRate / count_bundle_bytes(witness_count), kMaxBundleRate / witnesses,
                kMaxBundleByteRate * share / destinations / bundle_bytes});
  const double spare_byte_rate =
      kWitnessByteRate * share / destinations - bundle_rate * bundle_bytes;
  const double statement_rate =
      std::min(kReceivedRequestRate * share / destinations,
               spare_byte_rate / static_cast<double>(count_wire_bytes(StatementReply{})));

  const std::size_t remote_count = committee.witnesses.size() - committee.witness_counts[cell];
  const double round_rate = std::min(
      kSentRequestRate / static_cast<double>(remote_count + 1),
      kDeliveredStatementRate / static_cast<double>(host_count * committee.witnesses.size() + 1));
  const Duration round_interval =
      std::max(kMinRoundInterval, to_interval(std::max(kMinRoundRate, round_rate)));
  return {.bundle_interval = to_interval(bundle_rate),
          .piggyback_count = piggyback_count,
          .statement_interval = to_interval(statement_rate),
          .byte_interval = to_interval(kWitnessByteRate * share),
          .is_overloaded = bundle_rate * witnesses < kMinBundleRate,
          .relay_count = std::min(host_count, kRelayCount),
          .round_interval = round_interval,
          .round_request_count =
              static_cast<std::size_t>(round_interval / to_interval(kSentRequestRate))};
}

}  // namespace

std::vector<CellPlan> compute_traffic_plan(const FleetLayout& layout, const Committee& committee) {
  std::vector<CellPlan> plans;
  std::size_t overloaded_count = 0;
  for (CellIndex cell = 0; cell < layout.get_cell_count(); ++cell) {
    plans.push_back(compute_cell_plan(layout, committee, cell, 0));
    if (plans.back().is_overloaded) overloaded_count += committee.witness_counts[cell];
  }
  const std::size_t carrier_count = committee.witnesses.size() - overloaded_count;
  if (overloaded_count == 0 || carrier_count == 0) return plans;
  // The other witnesses repeat each of those heartbeats about as often as their own.
  for (CellIndex cell = 0; cell < plans.size(); ++cell) {
    if (plans[cell].is_overloaded) continue;
    const std::size_t count = committee.witness_counts[cell] * overloaded_count;
    plans[cell] =
        compute_cell_plan(layout, committee, cell, (count + carrier_count - 1) / carrier_count);
    plans[cell].is_overloaded = false;
  }
  return plans;
}

}  // namespace tocsin::overlay::lease
