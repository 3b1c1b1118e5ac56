#pragma once

#include <functional>

#include "guard/kernel/linux/relay_client.h"
#include "guard/proxy/client_session.h"
#include "platform/clock.h"

namespace tocsin {

// A screened session whose input waits in the kernel, and whose replies come from the capture.
class PacketSession : public ClientSession {
 public:
  void add_reply(const CapturedRecord& record) {
    // Screening measures the service's latency up to now, and the record is read later.
    LoggedSession& session = inspector_.get_session();
    if (!session.is_answered)
      session.last_input_time += std::max(Duration(), get_current_time() - record.get_time());
    inspector_.add_output(record.data);
    session.is_answered = true;
  }

 protected:
  PacketSession(ServiceContext& service, RelayClient& relay, std::size_t listener_index,
                const FlowLocation& location)
      : ClientSession(service, listener_index, get_client_endpoint(location.flow)),
        relay_(relay),
        location_(location) {}

  RelayClient& relay_;
  FlowLocation location_;
};

}  // namespace tocsin
