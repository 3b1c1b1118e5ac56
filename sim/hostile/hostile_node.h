#pragma once

#include <cstdint>
#include <memory>

#include "overlay/environment.h"
#include "overlay/topology/membership.h"
#include "sim/hostile/behaviour.h"

namespace tocsin::hostile {

// A complete overlay peer without I/O, for test processes: it needs only links, a key and a timer.
// It runs the production Node and follows the protocol until activate(), but has no verifier and
// never forwards a true alert. The event functions have the contracts of overlay::Node.
//
// Messages are whole at this level, so the caller splits them for Behaviour::Trickle.
class HostileNode {
 public:
  HostileNode(std::shared_ptr<const overlay::Membership> membership, overlay::HostIndex self,
              std::shared_ptr<const AttackInputs> inputs, std::uint64_t random_seed,
              overlay::NetworkEnvironment& network);
  ~HostileNode();

  void start(TimePoint current_time);
  void activate(Behaviour behaviour, TimePoint current_time);

  void handle_connected(overlay::HostIndex peer, TimePoint current_time);
  void handle_disconnected(overlay::HostIndex peer, TimePoint current_time);
  void handle_message(overlay::HostIndex peer, ByteView message, TimePoint current_time);
  void handle_datagram(std::optional<overlay::HostIndex> sender, ByteView payload,
                       TimePoint current_time);
  void handle_timer(TimePoint current_time);

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace tocsin::hostile
