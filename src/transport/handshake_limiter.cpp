#include "transport/handshake_limiter.h"

#include "platform/random.h"

namespace tocsin {

HandshakeLimiter::HandshakeLimiter() { append_big_endian(salt_, generate_random_uint64()); }

TimePoint HandshakeLimiter::get_available_time(const asio::ip::address& address) const {
  return address_budgets_[compute_index(address.to_string())].get_available_time();
}

void HandshakeLimiter::charge_handshake(const asio::ip::address& address, TimePoint current_time) {
  address_budgets_[compute_index(address.to_string())].take_tokens(current_time);
}

void HandshakeLimiter::handle_authentication(const asio::ip::address& address, const PublicKey& key,
                                             TimePoint current_time) {
  if (key_budgets_[compute_index(key.get_bytes())].try_take_tokens(current_time)) {
    address_budgets_[compute_index(address.to_string())].return_token();
  }
}

std::size_t HandshakeLimiter::compute_index(ByteView source) const {
  return std::hash<Bytes>{}(salt_ + Bytes(source)) % kBucketCount;
}

}  // namespace tocsin
