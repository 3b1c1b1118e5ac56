#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "overlay/types.h"

namespace tocsin::overlay {

struct Member;

using CellIndex = std::uint32_t;
// Selects a committee. It starts at zero with each roster version or new witness, and only rises.
using Epoch = std::uint8_t;

// Selects the witnesses whose heartbeats one carrier passes on.
using Stripe = std::uint8_t;

inline constexpr std::size_t kMaxWitnessCount = 128;
inline constexpr std::size_t kMaxTinyCellSize = 16;
inline constexpr std::size_t kStripeCount = 16;

[[nodiscard]] Stripe compute_stripe(std::uint64_t host_id);

// The most hosts of a sample that are hostile or in a given third of the fleet, except with
// probability 1e-6.
[[nodiscard]] std::size_t count_max_uninformed_hosts(std::size_t host_count,
                                                     std::size_t sample_count);

// The hosts whose evidence makes a lease.
struct Committee {
  std::vector<HostIndex> witnesses;
  std::size_t quorum = 0;
  std::size_t max_hostile_count = 0;
  // This many are honest and outside any third of the fleet, so they know what that third missed.
  std::size_t min_informed_count = 0;
  std::vector<std::uint8_t> witness_counts;  // By CellIndex.
};

// The roles that one roster version gives its hosts (docs/lease.md). All choices are by hash of the
// host's key, so a small roster change moves few roles. Immutable.
class FleetLayout {
 public:
  explicit FleetLayout(const std::vector<Member>& members);

  // A cell is a site, or a part of a site that is too large for one set of relays.
  [[nodiscard]] std::size_t get_cell_count() const { return cells_.size(); }
  [[nodiscard]] CellIndex get_cell(HostIndex host) const { return positions_[host].cell; }
  // In rank order: counted hosts first, and then by hash.
  [[nodiscard]] std::span<const HostIndex> get_cell_hosts(CellIndex cell) const {
    return cells_[cell].hosts;
  }
  [[nodiscard]] std::span<const HostIndex> get_counted_hosts(CellIndex cell) const {
    return get_cell_hosts(cell).first(cells_[cell].counted_count);
  }
  // The index of `host` in get_cell_hosts().
  [[nodiscard]] std::size_t get_rank(HostIndex host) const { return positions_[host].rank; }

  // There are too many for 1% of the hosts to deprive each of its quorum.
  [[nodiscard]] std::size_t get_committee_count() const { return committees_.size(); }
  [[nodiscard]] const Committee& get_committee(Epoch epoch) const {
    return committees_[epoch % committees_.size()];
  }
  // Equal for layouts whose committees have the same witnesses and quorums.
  [[nodiscard]] std::uint64_t get_committee_key() const { return committee_key_; }

  [[nodiscard]] std::size_t get_tiny_cell_count() const { return tiny_cell_count_; }
  // With hundreds of cells, no witness can reach each one often enough. The small cells then get
  // heartbeats from carriers, of which each small cell without a witness has one.
  [[nodiscard]] bool has_carriers() const { return !carried_cells_.empty(); }
  [[nodiscard]] std::span<const CellIndex> get_carried_cells() const { return carried_cells_; }
  [[nodiscard]] bool is_carried(CellIndex cell) const { return cells_[cell].is_carried; }
  // Absent if the cell has no carrier.
  [[nodiscard]] std::optional<Stripe> get_stripe(CellIndex cell) const {
    return cells_[cell].stripe;
  }
  // Among how many carriers the work of `stripe` is divided. Some may not exist, because one
  // carrier's share has a limit.
  [[nodiscard]] std::size_t get_carrier_count(Stripe stripe) const {
    return carrier_counts_[stripe];
  }

 private:
  struct Cell {
    std::vector<HostIndex> hosts;
    std::size_t counted_count = 0;
    bool is_carried = false;
    std::optional<Stripe> stripe;
  };
  struct Position {
    CellIndex cell = 0;
    std::uint32_t rank = 0;
  };

  void add_cells(const std::vector<Member>& members, const std::vector<HostIndex>& site_hosts);
  void assign_carriers(const std::vector<Member>& members);

  std::vector<Cell> cells_;
  std::vector<Position> positions_;
  std::vector<Committee> committees_;
  std::uint64_t committee_key_ = 0;
  std::size_t tiny_cell_count_ = 0;
  std::vector<CellIndex> carried_cells_;
  std::array<std::size_t, kStripeCount> carrier_counts_{};
};

}  // namespace tocsin::overlay
