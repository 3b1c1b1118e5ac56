#include "guard/proxy/session_capacity.h"

#include <algorithm>

#include "guard/service_context.h"

namespace tocsin {
namespace {

// Each UDP flow takes one of the host's ephemeral ports, of which Linux has 28,232 by default.
constexpr std::size_t kMaxUdpFlowCount = 8192;

}  // namespace

bool SessionCapacity::has_connection_capacity() const {
  return connection_count_ < service_.resources.get_session_limit(service_);
}

bool SessionCapacity::can_accept_connection(const Listener* listener) const {
  if (!connection_counts_.contains(listener)) return has_connection_capacity();
  const std::size_t limit = service_.resources.get_session_limit(service_);
  const std::size_t listener_count = service_.settings.count_listeners();
  const std::size_t min_share = std::max<std::size_t>(1, limit / listener_count / 8);
  std::size_t unavailable_count = (listener_count - connection_counts_.size()) * min_share;
  for (const auto& [other, count] : connection_counts_)
    unavailable_count += other == listener ? count : std::max(count, min_share);
  return unavailable_count < limit;
}

void SessionCapacity::add_connection(const Listener* listener) {
  ++connection_counts_[listener];
  ++connection_count_;
  evict_flows(0, 0);
}

void SessionCapacity::remove_connections(const Listener* listener, std::size_t connection_count) {
  connection_count_ -= connection_count;
  if ((connection_counts_[listener] -= connection_count) == 0) connection_counts_.erase(listener);
}

SessionCapacity::FlowHandle SessionCapacity::add_flow(std::function<void()> destroy_flow) {
  return flows_.insert(flows_.end(), std::move(destroy_flow));
}

bool SessionCapacity::make_room_for_side_port() { return evict_flows(1, 1); }

void SessionCapacity::make_room_for_flow() { evict_flows(1, 0); }

bool SessionCapacity::evict_flows(std::size_t new_session_count, std::size_t kept_flow_count) {
  if (flows_.empty()) return false;
  const std::size_t limit = std::min(service_.resources.get_session_limit(service_),
                                     connection_count_ + kMaxUdpFlowCount);
  while (service_.open_session_count + new_session_count > limit) {
    if (flows_.size() <= kept_flow_count) return false;
    const std::function<void()> destroy_flow = flows_.front();
    destroy_flow();
  }
  return true;
}

}  // namespace tocsin
