#pragma once

#include <asio/ip/udp.hpp>
#include <optional>
#include <unordered_map>

#include "common/time.h"
#include "roster/roster.h"

namespace tocsin {

// Notices that a peer's key alternates between two processes or addresses, and then forwards the
// messages of their CloneProbe. Neither needs the roster's address, or a route to the other. A
// wrong suspicion costs two datagrams and causes no warning. No I/O; not thread-safe.
//
// The hosts of a site together start at most ten exchanges per second, of at most ten datagrams.
class CloneBroker {
 public:
  using Address = asio::ip::udp::endpoint;

  CloneBroker(const Roster& roster, HostIndex self);

  // Call for each authentic datagram. If this starts an exchange, it returns the key's other
  // address. The caller then invites both processes to send a probe.
  [[nodiscard]] std::optional<Address> record_sender(HostIndex peer, std::uint64_t stream_id,
                                                     const Address& source, TimePoint current_time);
  // Where to forward a message that names the key of `peer`, if anywhere.
  [[nodiscard]] std::optional<Address> route_message(HostIndex peer, const Address& source,
                                                     TimePoint current_time);

 private:
  struct Sender {
    std::uint64_t stream_id = 0;
    Address source;
    TimePoint suspicion_end_time;  // A further change before this time starts an exchange.
  };
  struct Exchange {
    HostIndex peer = 0;
    Address first;
    Address second;
    TimePoint end_time;
    std::size_t remaining_message_count = 0;
  };

  std::unordered_map<HostIndex, Sender> senders_;
  Exchange exchange_;
  Duration exchange_interval_;
  TimePoint next_exchange_time_;
};

}  // namespace tocsin
