#pragma once

#include <asio/ip/address.hpp>
#include <cstdint>
#include <deque>
#include <unordered_map>

#include "common/time.h"

namespace tocsin {

// In order of increasing risk.
enum class ClientClass : std::uint8_t {
  Clean,  // kMinCleanPassCount of its inputs have passed since the last that did not.
  Unknown,
  AttackerSubnet,  // Not clean, and an exploit came from its /24 (IPv6: /64).
  Attacker,        // An exploit came from the address, which benign clients may share.
};

// What screening has seen from each client address. It decides only the order of screening, who
// may skip it and who may be shed, so a client that trains it gains no control of the service. No
// I/O.
class ClientHistory {
 public:
  static constexpr std::size_t kMaxClientCount = 65536;  // Of each kind.
  static constexpr Duration kAttackerExpiry = std::chrono::minutes(10);
  static constexpr Duration kAttackingSubnetExpiry = std::chrono::seconds(3);
  // The harmless requests of a flood can make an address clean before its exploits have run.
  static constexpr Duration kMinBenignSubnetAge = std::chrono::seconds(2);
  // A worm's first session is its exploit, and has fewer batches than this.
  static constexpr std::uint32_t kMinCleanPassCount = 32;

  void mark_attacker(const asio::ip::address& client, TimePoint current_time);
  // For input that is probably an exploit.
  void mark_attacking_subnet(const asio::ip::address& client, TimePoint current_time);
  void record_pass(const asio::ip::address& client, TimePoint current_time);
  // For a session that has ended without a rejection, or is longer than a worm's.
  void record_benign_session(const asio::ip::address& client, TimePoint current_time) {
    record_session(benign_clients_, client, current_time);
  }
  // The same, for a session that has obtained a token and used none. It counts as benign until
  // record_login_abuse shows that the client's exploits begin with one.
  void record_login(const asio::ip::address& client, TimePoint current_time) {
    record_session(login_clients_, client, current_time);
  }
  void record_login_abuse(const asio::ip::address& client, TimePoint current_time) {
    login_abusers_.insert(client, current_time);
  }
  void forget_passes(const asio::ip::address& client) { pass_counts_.erase(client); }

  [[nodiscard]] ClientClass classify_client(const asio::ip::address& client,
                                            TimePoint current_time) const;

  // Whether it is an attacker without a benign session. Only such a client's input is shed untried.
  // Where attackers share addresses with benign clients, none in those clients' subnets is: its
  // next session may be its first benign one.
  [[nodiscard]] bool is_hostile(const asio::ip::address& client, TimePoint current_time) const;

  // Whether its subnet is sending exploits now, and its own latest inputs have not all passed.
  [[nodiscard]] bool is_in_attacking_subnet(const asio::ip::address& client,
                                            TimePoint current_time) const;

  // Within kAttackerExpiry.
  [[nodiscard]] bool has_subnet_attacked(const asio::ip::address& client,
                                         TimePoint current_time) const;
  // Whether input of its subnet has been passing for kMinBenignSubnetAge, and had been so at any
  // exploit from there.
  [[nodiscard]] bool is_in_benign_subnet(const asio::ip::address& client,
                                         TimePoint current_time) const;
  // Whether input has been passing for long enough that the usual subnets are known as benign.
  [[nodiscard]] bool are_subnets_known(TimePoint current_time) const {
    return current_time - 2 * kMinBenignSubnetAge >= first_pass_time_;
  }

 private:
  // Holds the time at which each address was last inserted. When it is full, the earliest is
  // forgotten.
  class AddressSet {
   public:
    void insert(const asio::ip::address& address, TimePoint current_time);
    [[nodiscard]] bool contains(const asio::ip::address& address, TimePoint min_time) const;

   private:
    std::unordered_map<asio::ip::address, TimePoint> insertion_times_;
    std::deque<asio::ip::address> insertion_order_;
  };

  void record_session(AddressSet& clients, const asio::ip::address& client, TimePoint current_time);
  [[nodiscard]] bool has_benign_session(const asio::ip::address& client,
                                        TimePoint current_time) const;
  [[nodiscard]] bool has_enough_passes(const asio::ip::address& client) const;

  AddressSet attackers_;
  AddressSet attacking_subnets_;
  AddressSet benign_clients_;
  AddressSet benign_session_subnets_;
  // Of the current attack, which ends after kAttackerExpiry without a new exploit.
  std::size_t attacker_count_ = 0;
  std::size_t shared_address_count_ = 0;  // Attackers that have also had a benign session.
  TimePoint attack_end_time_;
  AddressSet login_clients_;
  AddressSet login_abusers_;
  // The time of each subnet's first pass, unless an exploit followed too soon.
  std::unordered_map<asio::ip::address, TimePoint> subnet_pass_times_;
  TimePoint first_pass_time_ = TimePoint::max();
  std::unordered_map<asio::ip::address, std::uint32_t> pass_counts_;
};

}  // namespace tocsin
