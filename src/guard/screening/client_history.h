#pragma once

#include <asio/ip/address.hpp>
#include <bitset>
#include <cstdint>
#include <deque>
#include <unordered_map>
#include <unordered_set>

#include "common/time.h"

namespace tocsin {

// Frame lengths, in half octaves.
inline constexpr std::size_t kSizeClassCount = 64;
using SizeClassSet = std::bitset<kSizeClassCount>;
[[nodiscard]] std::size_t get_size_class(std::size_t frame_bytes);

// What screening has seen from each client address. It decides only the order of screening and who
// may skip it, so a client that trains it gains no control of the service. No I/O.
class ClientHistory {
 public:
  static constexpr std::size_t kMaxClientCount = 65536;  // Of each kind.
  static constexpr Duration kAttackerExpiry = std::chrono::minutes(10);
  // A worm's first session is its exploit, and has fewer batches than this.
  static constexpr std::uint32_t kMinCleanPassCount = 32;

  void mark_attacker(const asio::ip::address& client, std::size_t frame_bytes,
                     TimePoint current_time);
  void record_pass(const asio::ip::address& client);
  // The session has ended, and all its screened input has passed.
  void record_benign_session(const asio::ip::address& client);
  void forget_passes(const asio::ip::address& client) { pass_counts_.erase(client); }

  // The size classes of the client's blocked frames.
  [[nodiscard]] SizeClassSet get_exploit_classes(const asio::ip::address& client,
                                                 TimePoint current_time) const;
  [[nodiscard]] bool is_attacker(const asio::ip::address& client, TimePoint current_time) const {
    return get_exploit_classes(client, current_time).any();
  }
  [[nodiscard]] bool is_clean(const asio::ip::address& client, TimePoint current_time) const;
  [[nodiscard]] bool has_benign_session(const asio::ip::address& client) const {
    return benign_clients_.contains(client);
  }

 private:
  struct Attacker {
    TimePoint expiry_time;
    SizeClassSet size_classes;
  };

  std::unordered_map<asio::ip::address, Attacker> attackers_;
  std::deque<asio::ip::address> attacker_order_;  // The earliest is forgotten first.
  std::unordered_map<asio::ip::address, std::uint32_t> pass_counts_;
  std::unordered_set<asio::ip::address> benign_clients_;
};

}  // namespace tocsin
