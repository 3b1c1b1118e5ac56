#pragma once

#include <array>
#include <vector>

#include "overlay/wan/datagrams.h"
#include "overlay/wan/stripe_tree.h"

namespace tocsin::overlay::wan {

// One collector's view of one stripe: which chunks its site has, and whether it must fetch the
// others itself. No I/O.
//
// The collectors of a site have a rank for each stripe, and at first only rank 0 fetches it. Each
// review that finds too few new chunks adds four ranks, which ask different sources. The fetchers
// divide the chunks among themselves, and after each other review only those that supplied most
// continue. Only valid chunks count, so neither a hostile collector nor a hostile source can
// prevent its replacement.
class StripeProgress {
 public:
  StripeProgress(std::size_t chunk_count, std::size_t collector_count, std::size_t own_rank,
                 TimePoint current_time);

  // Requires a chunk that is new, and supplier_rank < collector_count.
  void add_chunk(std::size_t index, std::size_t supplier_rank, TimePoint current_time);
  // Returns whether at least min_share of the stripe, or half of the rest, arrived since the last
  // review.
  bool review_progress(double min_share, TimePoint current_time);
  // This host's part, if the chunks are divided among the collectors that supply some.
  [[nodiscard]] StripeShare compute_share() const;

  [[nodiscard]] const std::vector<bool>& get_chunk_flags() const { return has_chunk_; }
  [[nodiscard]] bool is_complete() const { return chunk_count_ == has_chunk_.size(); }
  [[nodiscard]] bool is_fetching() const { return is_fetching_ && !is_complete(); }
  [[nodiscard]] std::size_t get_own_rank() const { return own_rank_; }
  [[nodiscard]] std::size_t get_failure_count() const { return failure_count_; }
  // The reviews in a row that found under a quarter of min_share.
  [[nodiscard]] std::size_t get_stall_count() const { return stall_count_; }
  // From its first chunk to its last, at the rate so far. Duration::max() without a chunk.
  [[nodiscard]] Duration estimate_duration(TimePoint current_time) const;

 private:
  std::vector<bool> has_chunk_;
  std::size_t chunk_count_ = 0;
  std::size_t own_rank_;
  bool is_fetching_;
  std::size_t failure_count_ = 0;
  std::size_t fetcher_count_ = 0;  // The ranks that the failed reviews in a row have started.
  std::size_t stall_count_ = 0;
  std::array<std::size_t, kCollectorCount> supplied_counts_{};  // By rank, since the last review.
  std::vector<TimePoint> supply_times_;  // By rank: of its last chunk, or when it was to start.
  TimePoint first_chunk_time_;
  TimePoint last_chunk_time_;
};

}  // namespace tocsin::overlay::wan
