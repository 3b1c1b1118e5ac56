#include "guard/screening/client_history.h"

#include <algorithm>
#include <bit>

namespace tocsin {

std::size_t get_size_class(std::size_t frame_bytes) {
  const std::size_t width = std::bit_width(frame_bytes);
  const std::size_t half_octave = width < 2 ? width : 2 * width + (frame_bytes >> (width - 2) & 1);
  return std::min(half_octave, kSizeClassCount - 1);
}

void ClientHistory::mark_attacker(const asio::ip::address& client, std::size_t frame_bytes,
                                  TimePoint current_time) {
  const Attacker attacker{
      current_time + kAttackerExpiry,
      get_exploit_classes(client, current_time).set(get_size_class(frame_bytes))};
  if (attackers_.insert_or_assign(client, attacker).second) attacker_order_.push_back(client);
  if (attacker_order_.size() > kMaxClientCount) {
    attackers_.erase(attacker_order_.front());
    attacker_order_.pop_front();
  }
  pass_counts_.erase(client);
}

void ClientHistory::record_pass(const asio::ip::address& client) {
  if (pass_counts_.size() == kMaxClientCount) pass_counts_.clear();
  std::uint32_t& count = pass_counts_[client];
  if (count < kMinCleanPassCount && ++count == kMinCleanPassCount) record_benign_session(client);
}

void ClientHistory::record_benign_session(const asio::ip::address& client) {
  if (benign_clients_.size() == kMaxClientCount) benign_clients_.clear();
  benign_clients_.insert(client);
}

SizeClassSet ClientHistory::get_exploit_classes(const asio::ip::address& client,
                                                TimePoint current_time) const {
  const auto attacker = attackers_.find(client);
  const bool is_marked =
      attacker != attackers_.end() && current_time < attacker->second.expiry_time;
  return is_marked ? attacker->second.size_classes : SizeClassSet();
}

bool ClientHistory::is_clean(const asio::ip::address& client, TimePoint current_time) const {
  const auto entry = pass_counts_.find(client);
  return entry != pass_counts_.end() && entry->second == kMinCleanPassCount &&
         !is_attacker(client, current_time);
}

}  // namespace tocsin
