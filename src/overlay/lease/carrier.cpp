#include "overlay/lease/carrier.h"

namespace tocsin::overlay::lease {
namespace {

constexpr std::size_t kRequestTickCount = kFeedRequestInterval / kTick;
// A new root asks in each tick, because witnesses ignore it until its predecessor has timed out.
constexpr std::size_t kTakeoverTickCount = 2 * kRequestTickCount;
constexpr Duration kFeedTimeout = kLeaseDuration - kUrgentRemainder;
// From all carriers of a stripe to one cell, in a tick. The 16 stripes then take 0.076 Mbit/s.
constexpr double kBundleCount = 1.25;
constexpr double kStarvedBundleCount = 3 * kBundleCount;

}  // namespace

void Carrier::run_tick(bool is_starved) {
  const std::optional<Stripe> stripe = state_.get_layout().get_stripe(state_.get_cell());
  if (!stripe) return;
  const bool is_request_due =
      ++tick_count_ % kRequestTickCount == 1 ||
      (tick_count_ < kTakeoverTickCount && state_.get_layout().get_rank(context_.self) > 0);
  HeartbeatBundle bundle;
  for (const WitnessEntry& entry : state_.table.get_entries()) {
    if (compute_stripe(entry.host_id) != stripe || entry.host == context_.self) continue;
    if (is_request_due) state_.send_datagram(entry.host, FeedRequest{});
    if (context_.current_time < entry.feed_time + kFeedTimeout &&
        bundle.heartbeats.size() < kMaxHeartbeatCount) {
      bundle.heartbeats.push_back(entry.get_heartbeat());
    }
  }
  if (!bundle.heartbeats.empty()) send_bundles(*stripe, bundle, is_starved);
}

void Carrier::handle_feed(const FeedHeartbeat& feed) {
  for (WitnessEntry& entry : state_.table.find_entries(feed.heartbeat.witness_tag)) {
    if (state_.table.is_fresh(entry) && entry.position.element == feed.heartbeat.element)
      entry.feed_time = context_.current_time;
  }
}

void Carrier::send_bundles(Stripe stripe, const HeartbeatBundle& bundle, bool is_starved) {
  const FleetLayout& layout = state_.get_layout();
  const auto cells = layout.get_carried_cells();
  bundle_credit_ += (is_starved ? kStarvedBundleCount : kBundleCount) *
                    static_cast<double>(cells.size()) /
                    static_cast<double>(layout.get_carrier_count(stripe));
  if (!cell_cursor_) cell_cursor_ = context_.random.draw_index(cells.size());
  std::vector<HostIndex> receivers;
  for (; bundle_credit_ >= 1; --bundle_credit_) {
    const CellIndex cell = cells[++*cell_cursor_ % cells.size()];
    if (cell != state_.get_cell())
      receivers.push_back(state_.draw_host(state_.get_receivers(cell)));
  }
  state_.send_datagram(receivers, bundle);
}

}  // namespace tocsin::overlay::lease
