#pragma once

#include <array>
#include <asio/ip/address.hpp>
#include <cstdint>

#include "common/token_bucket.h"
#include "roster/keys.h"

namespace tocsin {

// Bounds the key exchanges and signatures that one source address can demand to 64, and then 10 per
// second. A handshake is refunded if it authenticates a key that has not reconnected too often, so
// any number of hosts can share an address. Memory is constant: sources are hashed to buckets.
class HandshakeLimiter {
 public:
  HandshakeLimiter();

  [[nodiscard]] TimePoint get_available_time(const asio::ip::address& address) const;
  void charge_handshake(const asio::ip::address& address, TimePoint current_time);
  void handle_authentication(const asio::ip::address& address, const PublicKey& key,
                             TimePoint current_time);

 private:
  static constexpr std::size_t kBucketCount = 512;

  [[nodiscard]] std::size_t compute_index(ByteView source) const;

  Bytes salt_;
  std::array<TokenBucket<64, 100>, kBucketCount> address_budgets_;
  std::array<TokenBucket<8, 2000>, kBucketCount> key_budgets_;
};

}  // namespace tocsin
