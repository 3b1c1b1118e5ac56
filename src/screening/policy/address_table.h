#pragma once

#include <asio/ip/address.hpp>
#include <cstdint>
#include <deque>
#include <unordered_map>
#include <vector>

#include "common/time.h"

namespace tocsin {

enum class AddressClass : std::uint8_t {
  Known,     // It has sent input for kMinKnownAge or kMinKnownInputCount times, as no worm does.
  New,       // Any other.
  Suspect,   // Not Known, and its /24 (IPv6: /64) has had a hit within kSuspectDuration.
  Attacker,  // It has sent a proven exploit within kAttackerDuration. Benign clients may share it.
};

// Classifies client addresses. A class decides only the order of screening and who may skip it, so
// a client that earns a better one gains no control of the service. No I/O; not thread-safe.
// Each table has at most kMaxAddressCount entries, and then forgets the one that it added first.
class AddressTable {
 public:
  using Address = asio::ip::address;

  static constexpr std::size_t kMaxAddressCount = 65536;
  static constexpr Duration kMinKnownAge = std::chrono::seconds(1);
  static constexpr std::uint32_t kMinKnownInputCount = 256;
  static constexpr std::uint32_t kMinFrequentInputCount = 32;
  static constexpr Duration kSuspectDuration = std::chrono::seconds(10);
  static constexpr Duration kAttackerDuration = std::chrono::minutes(10);

  // Only the input of a New address counts towards Known. Returns the resulting class.
  AddressClass record_input(const Address& client, TimePoint current_time,
                            std::uint32_t min_known_count = kMinKnownInputCount);
  void record_hit(const Address& client, TimePoint current_time);
  // Includes record_hit. The address is New when kAttackerDuration has passed.
  void record_exploit(const Address& client, TimePoint current_time);

  [[nodiscard]] AddressClass classify_address(const Address& client, TimePoint current_time) const;
  // Whether kMinFrequentInputCount of its inputs have counted.
  [[nodiscard]] bool is_frequent_client(const Address& client) const;
  // Requires Known or Attacker.
  [[nodiscard]] std::vector<Address> list_addresses(AddressClass address_class,
                                                    TimePoint current_time) const;
  // How often an address has entered that class. Requires Known or Attacker.
  [[nodiscard]] std::uint64_t count_additions(AddressClass address_class) const {
    return address_class == AddressClass::Known ? known_count_ : attacker_count_;
  }

 private:
  struct Client {
    TimePoint first_input_time;
    std::uint32_t input_count = 0;  // Saturates.
    bool is_known = false;
  };

  template <typename Value>
  struct BoundedMap {
    Value& find_or_add(const Address& address);

    std::unordered_map<Address, Value> values;
    std::deque<Address> insertion_order;
  };
  using ExpiryMap = BoundedMap<TimePoint>;

  [[nodiscard]] static bool contains_address(const ExpiryMap& map, const Address& address,
                                             TimePoint current_time);

  BoundedMap<Client> clients_;
  ExpiryMap attackers_;
  ExpiryMap suspect_subnets_;
  std::uint64_t known_count_ = 0;
  std::uint64_t attacker_count_ = 0;
};

}  // namespace tocsin
