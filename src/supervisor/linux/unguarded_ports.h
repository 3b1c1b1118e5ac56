#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/endpoint.h"
#include "common/time.h"
#include "platform/linux/network/listener_watch.h"

namespace tocsin {

// Finds the public ports that a proxied service listens on although its table lacks them.
class UnguardedPorts {
 public:
  // Call it before the service binds `socket` to a port that is not guarded. After the start, a
  // socket counts only if it lasts, unlike that of one DNS query or one FTP transfer.
  void add_socket(int socket, const Endpoint& requested, bool is_starting);
  // Completes "the service ..." for each such port.
  [[nodiscard]] std::vector<std::string> describe_ports() const;
  [[nodiscard]] bool empty() const { return entries_.empty(); }

 private:
  struct Entry {
    ListenerWatch watch;
    TimePoint report_time;
  };

  std::map<std::pair<Protocol, std::uint16_t>, Entry> entries_;
};

}  // namespace tocsin
