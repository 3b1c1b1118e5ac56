#pragma once

#include <set>

#include "overlay/wan/datagrams.h"
#include "sim/hostile/behaviour.h"

namespace tocsin::hostile {

// The part of an Adversary that attacks the host's partners in other sites.
class WanAttacker {
 public:
  WanAttacker(std::uint64_t random_seed, overlay::NetworkEnvironment& network)
      : random_(random_seed), network_(network) {}

  // Takes each WAN datagram of the Node, also before activation, to learn its partners.
  void send_datagram(overlay::HostIndex peer, ByteView payload, DatagramSecurity security,
                     std::optional<Behaviour> behaviour);
  // Sends every partner the record with its alert, or an offer if it has none.
  void send_record(const overlay::Record& record);
  // Requires an alert of one chunk.
  void send_unchecked_alert(const overlay::Record& record);
  // Asks every partner for an alert with the claim, and for chunks of its first alert.
  void request_uploads(const overlay::Claim& claim);
  // Answers a request for the invented index, or for its alert.
  void answer_catch_up(overlay::HostIndex requester, ByteView payload,
                       const overlay::ServiceBuild& target, Behaviour behaviour);

  // The encoding of an index with one claim for `target`, on which all colluders agree.
  [[nodiscard]] static Bytes make_invented_index(const overlay::ServiceBuild& target);
  // Whether the Node of a host with this behaviour handles the datagram as an honest one would.
  [[nodiscard]] static bool joins_stripes(ByteView payload, Behaviour behaviour);
  // The record of a datagram that holds a whole alert.
  [[nodiscard]] static std::optional<overlay::Record> extract_record(ByteView payload);

 private:
  void broadcast_datagram(const overlay::wan::Datagram& datagram);

  overlay::RandomGenerator random_;
  overlay::NetworkEnvironment& network_;
  std::set<overlay::HostIndex> partners_;
};

}  // namespace tocsin::hostile
