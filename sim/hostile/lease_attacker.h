#pragma once

#include <deque>
#include <set>

#include "overlay/environment.h"
#include "overlay/hashing.h"
#include "overlay/lease/datagrams.h"
#include "sim/hostile/behaviour.h"

namespace tocsin::hostile {

// The part of an activated Adversary that attacks the lease. Under most behaviours the host looks
// alive and stays a witness, but passes on no evidence of others.
class LeaseAttacker {
 public:
  LeaseAttacker(Behaviour behaviour, std::uint64_t random_seed,
                overlay::NetworkEnvironment& network)
      : behaviour_(behaviour), random_(random_seed), network_(network) {}

  void set_false_digest(const overlay::wan::AlertDigest& digest) { false_digest_ = digest; }

  // These two take the lease datagrams to and from the Node.
  void observe_datagram(ByteView payload);
  void send_datagram(overlay::HostIndex peer, ByteView payload, TimePoint current_time);
  // Runs about four times per second.
  void run_attack(TimePoint current_time);

 private:
  struct SavedDatagram {
    TimePoint send_time;
    overlay::HostIndex peer = 0;
    overlay::lease::Datagram datagram;
  };

  [[nodiscard]] bool falsifies_statements() const {
    return false_digest_ || behaviour_ == Behaviour::Lie || behaviour_ == Behaviour::InventDigest;
  }
  void falsify_statement(overlay::lease::Statement& statement);
  void transmit_datagram(overlay::HostIndex peer, const overlay::lease::Datagram& datagram);

  Behaviour behaviour_;
  overlay::RandomGenerator random_;
  overlay::NetworkEnvironment& network_;
  overlay::lease::ShortHash nonce_root_{};  // Of the request that the Node is answering.
  std::set<overlay::lease::WitnessTag> witness_tags_;
  std::set<overlay::HostIndex> witnesses_;
  std::optional<overlay::wan::AlertDigest> false_digest_;
  std::deque<SavedDatagram> saved_datagrams_;
  bool is_carrier_ = false;
};

}  // namespace tocsin::hostile
