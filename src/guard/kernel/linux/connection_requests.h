#pragma once

#include <list>
#include <map>

#include "guard/kernel/linux/queued_packet.h"

namespace tocsin {

// Waiting SYNs in the order of their first copies. A retransmission replaces the earlier copy.
class ConnectionRequests {
 public:
  void add_request(QueuedPacket packet) {
    const auto [entry, is_new] = positions_.try_emplace(packet.get_header().flow);
    if (is_new) {
      entry->second = packets_.insert(packets_.end(), std::move(packet));
    } else {
      entry->second->replace_with(std::move(packet));
    }
  }

  void erase_request(const FlowKey& flow) {
    if (const auto entry = positions_.extract(flow)) packets_.erase(entry.mapped());
  }

  // Requires a request.
  [[nodiscard]] QueuedPacket take_first() {
    positions_.erase(packets_.front().get_header().flow);
    QueuedPacket packet = std::move(packets_.front());
    packets_.pop_front();
    return packet;
  }

  // Removes and returns those for which the predicate holds. It is called in order.
  template <typename Predicate>
  std::list<QueuedPacket> take_if(const Predicate& predicate) {
    std::list<QueuedPacket> taken;
    for (auto next = packets_.begin(); next != packets_.end();) {
      const auto packet = next++;
      if (!predicate(*packet)) continue;
      positions_.erase(packet->get_header().flow);
      taken.splice(taken.end(), packets_, packet);
    }
    return taken;
  }

  [[nodiscard]] const std::list<QueuedPacket>& get_packets() const { return packets_; }

 private:
  std::list<QueuedPacket> packets_;
  std::map<FlowKey, std::list<QueuedPacket>::iterator> positions_;
};

}  // namespace tocsin
