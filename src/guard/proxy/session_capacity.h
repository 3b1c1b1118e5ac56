#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <map>

namespace tocsin {

class Listener;
class ServiceContext;

// Divides a service's session limit among its listeners, so that none can starve another.
// - TCP connections leave every other listener an eighth of its equal share.
// - UDP flows use what TCP connections leave. Any new session replaces the flow, of any listener,
//   that has been silent longest in both directions.
class SessionCapacity {
 public:
  using FlowHandle = std::list<std::function<void()>>::iterator;

  explicit SessionCapacity(const ServiceContext& service) : service_(service) {}

  [[nodiscard]] bool has_connection_capacity() const;
  [[nodiscard]] bool can_accept_connection(const Listener* listener) const;
  // Follows the construction of the ClientSession. May destroy flows, like make_room_*.
  void add_connection(const Listener* listener);
  void remove_connections(const Listener* listener, std::size_t connection_count);

  void make_room_for_flow();
  // destroy_flow must lead to remove_flow.
  [[nodiscard]] FlowHandle add_flow(std::function<void()> destroy_flow);
  void record_activity(FlowHandle flow) { flows_.splice(flows_.end(), flows_, flow); }
  void remove_flow(FlowHandle flow) { flows_.erase(flow); }
  // For the flow of the latest record_activity, which stays.
  [[nodiscard]] bool make_room_for_side_port();

 private:
  // Returns whether new_session_count more sessions fit.
  bool evict_flows(std::size_t new_session_count, std::size_t kept_flow_count);

  const ServiceContext& service_;
  std::map<const Listener*, std::size_t> connection_counts_;
  std::size_t connection_count_ = 0;
  std::list<std::function<void()>> flows_;  // The idlest is first.
};

}  // namespace tocsin
