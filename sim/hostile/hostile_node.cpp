#include "sim/hostile/hostile_node.h"

#include <utility>

#include "sim/hostile/adversary.h"
#include "sim/hostile/empty_host.h"

namespace tocsin::hostile {

class HostileNode::Components {
 public:
  Components(std::shared_ptr<const overlay::Membership> membership, overlay::HostIndex self,
             std::shared_ptr<const AttackInputs> inputs, std::uint64_t random_seed,
             overlay::NetworkEnvironment& network)
      : target(inputs->target),
        adversary(std::move(inputs), random_seed, network),
        node({.is_flooding_enabled = false}, std::move(membership), self, ~random_seed, adversary,
             host) {}

  overlay::ServiceBuild target;
  EmptyHost host;
  Adversary adversary;
  overlay::Node node;
};

HostileNode::HostileNode(std::shared_ptr<const overlay::Membership> membership,
                         overlay::HostIndex self, std::shared_ptr<const AttackInputs> inputs,
                         std::uint64_t random_seed, overlay::NetworkEnvironment& network)
    : components_(std::make_unique<Components>(std::move(membership), self, std::move(inputs),
                                               random_seed, network)) {}

HostileNode::~HostileNode() = default;

void HostileNode::start(TimePoint current_time) {
  components_->node.start({components_->target}, {}, current_time);
}

void HostileNode::activate(Behaviour behaviour, TimePoint current_time) {
  components_->adversary.activate(behaviour, current_time);
}

void HostileNode::handle_connected(overlay::HostIndex peer, TimePoint current_time) {
  components_->adversary.handle_connected(components_->node, peer, current_time);
}

void HostileNode::handle_disconnected(overlay::HostIndex peer, TimePoint current_time) {
  components_->adversary.handle_disconnected(components_->node, peer, current_time);
}

void HostileNode::handle_message(overlay::HostIndex peer, ByteView message,
                                 TimePoint current_time) {
  components_->adversary.handle_message(components_->node, peer, message, current_time);
}

void HostileNode::handle_datagram(std::optional<overlay::HostIndex> sender, ByteView payload,
                                  TimePoint current_time) {
  components_->adversary.handle_datagram(components_->node, sender, payload, current_time);
}

void HostileNode::handle_timer(TimePoint current_time) {
  components_->adversary.handle_timer(components_->node, current_time);
}

}  // namespace tocsin::hostile
