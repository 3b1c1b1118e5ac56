#pragma once

#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

// Rescues a carried cell whose lease is about to end, such as one with few honest hosts to receive
// bundles. Its share of statements is too small for that. Its relays instead poll the first hosts
// of cells with a carrier, and one answer renews the whole lease.
class RemotePoll {
 public:
  explicit RemotePoll(SharedState& state) : state_(state), context_(state.context) {}

  // `needy_count` hosts of the cell have demanded statements. Their relays share its budget.
  void run_tick(std::size_t needy_count);
  void handle_poll(HostIndex sender);

 private:
  SharedState& state_;
  Context& context_;
  RateLimiter poll_limiter_;
  RateLimiter answer_limiter_;
};

}  // namespace tocsin::overlay::lease
