#include "overlay/wan/stripe_progress.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tocsin::overlay::wan {
namespace {

// A collector gets no share once this host has supplied a chunk so long after its last one.
constexpr Duration kSupplyTimeout = std::chrono::milliseconds(150);
constexpr std::size_t kAddedFetcherCount = 4;

}  // namespace

StripeProgress::StripeProgress(std::size_t chunk_count, std::size_t collector_count,
                               std::size_t own_rank, TimePoint current_time)
    : has_chunk_(chunk_count),
      own_rank_(own_rank),
      is_fetching_(own_rank == 0),
      supply_times_(collector_count, kDistantPast) {
  supply_times_.front() = current_time;
}

void StripeProgress::add_chunk(std::size_t index, std::size_t supplier_rank,
                               TimePoint current_time) {
  has_chunk_[index] = true;
  if (chunk_count_++ == 0) first_chunk_time_ = current_time;
  last_chunk_time_ = current_time;
  ++supplied_counts_[supplier_rank];
  supply_times_[supplier_rank] = current_time;
}

bool StripeProgress::review_progress(double min_share, TimePoint current_time) {
  const auto counts = std::exchange(supplied_counts_, {});
  const std::size_t new_count = std::reduce(counts.begin(), counts.end());
  const auto min_count =
      static_cast<std::size_t>(min_share * static_cast<double>(has_chunk_.size()));
  stall_count_ = 4 * new_count > min_count ? 0 : stall_count_ + 1;
  if (new_count > min_count || new_count >= has_chunk_.size() - chunk_count_) {
    // The best supplier may have stopped at the last review, with chunks in flight. It resumes.
    is_fetching_ = 2 * counts[own_rank_] > std::ranges::max(counts);
    fetcher_count_ = 0;
    return true;
  }
  ++failure_count_;
  fetcher_count_ = std::min(fetcher_count_ + kAddedFetcherCount, supply_times_.size());
  is_fetching_ |= own_rank_ < fetcher_count_;
  std::replace(supply_times_.begin(),
               supply_times_.begin() + static_cast<std::ptrdiff_t>(fetcher_count_), kDistantPast,
               current_time);
  return false;
}

StripeShare StripeProgress::compute_share() const {
  StripeShare share{static_cast<std::uint8_t>(own_rank_)};
  for (std::size_t rank = 0; rank < supply_times_.size(); ++rank) {
    if (rank != own_rank_ && supply_times_[rank] + kSupplyTimeout > supply_times_[own_rank_])
      share.other_rank_mask |= 1U << rank;
  }
  return share;
}

Duration StripeProgress::estimate_duration(TimePoint current_time) const {
  if (chunk_count_ == 0) return Duration::max();
  return ((is_complete() ? last_chunk_time_ : current_time) - first_chunk_time_) *
         std::ssize(has_chunk_) / static_cast<Duration::rep>(chunk_count_);
}

}  // namespace tocsin::overlay::wan
