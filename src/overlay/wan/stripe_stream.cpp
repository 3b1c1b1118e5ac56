#include "overlay/wan/stripe_stream.h"

#include <algorithm>
#include <bit>

namespace tocsin::overlay::wan {
namespace {

using namespace std::chrono_literals;

constexpr double kMinWindow = 3;
constexpr double kQueuedShare = 0.7;  // Of the nominal window.
constexpr double kWindowGain = 0.5;   // In each round trip.
constexpr double kLossDecrement = 0.5;
constexpr Duration kInitialRoundTrip = 400ms;
constexpr Duration kTimeoutMargin = 30ms;  // Acknowledgements are delayed.
// A subscriber that still needs chunks acknowledges several times in this interval.
constexpr Duration kSubscriptionLifetime = 1s;
constexpr std::size_t kMaxMeanCopyCount = 4;
// At 50% loss, a short stripe can need many more copies than the mean.
constexpr std::size_t kMinBudgetedChunkCount = 96;

// By rendezvous hashing, so that a change of the fetchers moves few chunks, which may be in flight.
bool is_in_share(std::size_t chunk_index, StripeShare share) {
  const auto compute_weight = [&](std::uint8_t rank) { return mix_bits(chunk_index << 8 | rank); };
  for (std::uint8_t rank = 0; share.other_rank_mask >> rank != 0; ++rank) {
    if ((share.other_rank_mask >> rank & 1) != 0 &&
        compute_weight(rank) > compute_weight(share.rank))
      return false;
  }
  return true;
}

}  // namespace

StripeStream::StripeStream(std::size_t chunk_count, const Settings& settings)
    : chunks_(chunk_count),
      window_(std::max(static_cast<double>(settings.initial_window), kMinWindow)),
      max_queued_count_(kQueuedShare * static_cast<double>(settings.nominal_window)) {}

std::optional<std::size_t> StripeStream::take_next_chunk(const std::vector<bool>& is_available,
                                                         TimePoint current_time) {
  if (static_cast<double>(count_in_flight()) >= window_ ||
      sent_count_ >= kMaxMeanCopyCount * std::max(chunks_.size(), kMinBudgetedChunkCount))
    return std::nullopt;
  const auto find_chunk = [&](const auto& predicate) -> std::optional<std::size_t> {
    for (std::size_t offset = 0; offset < chunks_.size(); ++offset) {
      const std::size_t index = (first_index_ + offset) % chunks_.size();
      if (is_available[index] && chunks_[index].is_requested && predicate(chunks_[index]))
        return index;
    }
    return std::nullopt;
  };
  auto index = find_chunk([](const Chunk& chunk) { return chunk.state == State::Unsent; });
  // A second loss of one of the last chunks would cost another round trip.
  if (!index && chunks_.back().send_count > 0) {
    index = find_chunk([](const Chunk& chunk) {
      return chunk.state == State::InFlight && chunk.send_count % 2 == 0;
    });
  }
  if (index) {
    chunks_[*index] = {State::InFlight, true, chunks_[*index].send_count + 1, ++sent_count_,
                       current_time};
  }
  return index;
}

void StripeStream::handle_acknowledgement(const std::vector<bool>& has_chunk,
                                          const std::vector<bool>& is_delivered, StripeShare share,
                                          TimePoint current_time) {
  acknowledgement_time_ = current_time;
  const auto in_flight_count = static_cast<double>(count_in_flight());
  const Chunk* newest = nullptr;
  double arrived_count = 0;
  for (std::size_t index = 0; index < chunks_.size(); ++index) {
    Chunk& chunk = chunks_[index];
    if (!has_chunk[index]) continue;
    if (chunk.state == State::InFlight && is_delivered[index]) {
      ++arrived_count;
      // It is unknown which copy of a repeated chunk has arrived.
      if (chunk.send_count == 1 && (newest == nullptr || chunk.send_number > newest->send_number))
        newest = &chunk;
    }
    chunk.state = State::Acknowledged;
  }
  select_requested_chunks(share);
  if (newest == nullptr) return;
  round_trip_ = current_time - newest->send_time;
  min_round_trip_ = std::min(min_round_trip_, *round_trip_);
  const double queued_count = in_flight_count * to_milliseconds(*round_trip_ - min_round_trip_) /
                              to_milliseconds(*round_trip_ + 1us);
  // The fetchers of a site together take the share of one stream.
  const double max_queued_count = max_queued_count_ / (1 + std::popcount(share.other_rank_mask));
  if (queued_count > max_queued_count || 2 * in_flight_count > window_)
    window_ +=
        kWindowGain * (max_queued_count - queued_count) * std::min(arrived_count / window_, 1.0);
  for (Chunk& chunk : chunks_) {
    if (chunk.state != State::InFlight || chunk.send_number > newest->send_number) continue;
    chunk.state = State::Unsent;
    window_ -= kLossDecrement;
  }
  window_ = std::max(window_, kMinWindow);
}

void StripeStream::suspend_sending() {
  for (Chunk& chunk : chunks_) chunk.is_requested = false;
}

TimePoint StripeStream::expire_chunks(TimePoint current_time) {
  if (current_time > acknowledgement_time_ + kSubscriptionLifetime) return kNever;
  const Duration timeout = round_trip_.value_or(kInitialRoundTrip) * 9 / 8 + kTimeoutMargin;
  TimePoint next_time = kNever;
  for (Chunk& chunk : chunks_) {
    if (chunk.state != State::InFlight) continue;
    if (chunk.send_time + timeout > current_time) {
      next_time = std::min(next_time, chunk.send_time + timeout);
    } else {
      chunk.state = State::Unsent;
      window_ = std::max(window_ - kLossDecrement, kMinWindow);
    }
  }
  return next_time;
}

void StripeStream::select_requested_chunks(StripeShare share) {
  for (std::size_t index = 0; index < chunks_.size(); ++index)
    chunks_[index].is_requested =
        chunks_[index].state != State::Acknowledged && is_in_share(index, share);
  first_index_ = 0;
  if (std::ranges::any_of(chunks_, &Chunk::is_requested)) return;
  // Subscribers that go beyond their shares start at different chunks.
  first_index_ = mix_bits(share.rank) % chunks_.size();
  for (Chunk& chunk : chunks_) chunk.is_requested = true;
}

std::size_t StripeStream::count_in_flight() const {
  return std::ranges::count(chunks_, State::InFlight, &Chunk::state);
}

}  // namespace tocsin::overlay::wan
