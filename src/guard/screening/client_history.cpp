#include "guard/screening/client_history.h"

#include <algorithm>
#include <utility>

namespace tocsin {
namespace {

// Among more attackers, an address with a benign session may be one whose variant was incomplete.
constexpr std::size_t kMaxAttackersPerSharedAddress = 32;

asio::ip::address get_subnet(const asio::ip::address& address) {
  if (address.is_v4()) return asio::ip::address_v4(address.to_v4().to_uint() & 0xffffff00);
  asio::ip::address_v6::bytes_type bytes = address.to_v6().to_bytes();
  std::fill(bytes.begin() + 8, bytes.end(), 0);
  return asio::ip::address_v6(bytes);
}

}  // namespace

void ClientHistory::AddressSet::insert(const asio::ip::address& address, TimePoint current_time) {
  if (insertion_times_.insert_or_assign(address, current_time).second)
    insertion_order_.push_back(address);
  if (insertion_order_.size() <= kMaxClientCount) return;
  insertion_times_.erase(insertion_order_.front());
  insertion_order_.pop_front();
}

bool ClientHistory::AddressSet::contains(const asio::ip::address& address,
                                         TimePoint min_time) const {
  const auto entry = insertion_times_.find(address);
  return entry != insertion_times_.end() && min_time < entry->second;
}

void ClientHistory::mark_attacker(const asio::ip::address& client, TimePoint current_time) {
  if (std::exchange(attack_end_time_, current_time + kAttackerExpiry) < current_time)
    attacker_count_ = shared_address_count_ = 0;
  if (!attackers_.contains(client, current_time - kAttackerExpiry)) {
    ++attacker_count_;
    if (has_benign_session(client, current_time)) ++shared_address_count_;
  }
  attackers_.insert(client, current_time);
  mark_attacking_subnet(client, current_time);
  forget_passes(client);
}

void ClientHistory::mark_attacking_subnet(const asio::ip::address& client, TimePoint current_time) {
  if (!is_in_benign_subnet(client, current_time)) subnet_pass_times_.erase(get_subnet(client));
  attacking_subnets_.insert(get_subnet(client), current_time);
}

void ClientHistory::record_session(AddressSet& clients, const asio::ip::address& client,
                                   TimePoint current_time) {
  const bool was_benign = has_benign_session(client, current_time);
  clients.insert(client, current_time);
  if (was_benign || !has_benign_session(client, current_time)) return;
  if (attackers_.contains(client, current_time - kAttackerExpiry)) ++shared_address_count_;
  benign_session_subnets_.insert(get_subnet(client), current_time);
}

bool ClientHistory::has_benign_session(const asio::ip::address& client,
                                       TimePoint current_time) const {
  return benign_clients_.contains(client, TimePoint::min()) ||
         (login_clients_.contains(client, TimePoint::min()) &&
          !login_abusers_.contains(client, current_time - kAttackerExpiry));
}

void ClientHistory::record_pass(const asio::ip::address& client, TimePoint current_time) {
  if (pass_counts_.size() == kMaxClientCount) pass_counts_.clear();
  std::uint32_t& count = pass_counts_[client];
  if (count == kMinCleanPassCount) return;
  ++count;
  if (subnet_pass_times_.size() == kMaxClientCount) subnet_pass_times_.clear();
  if (subnet_pass_times_.empty()) first_pass_time_ = current_time;
  if (!has_subnet_attacked(client, current_time))
    subnet_pass_times_.try_emplace(get_subnet(client), current_time);
}

ClientClass ClientHistory::classify_client(const asio::ip::address& client,
                                           TimePoint current_time) const {
  const TimePoint min_time = current_time - kAttackerExpiry;
  if (attackers_.contains(client, min_time)) return ClientClass::Attacker;
  if (has_enough_passes(client)) return ClientClass::Clean;
  return has_subnet_attacked(client, current_time) ? ClientClass::AttackerSubnet
                                                   : ClientClass::Unknown;
}

bool ClientHistory::is_hostile(const asio::ip::address& client, TimePoint current_time) const {
  if (kMaxAttackersPerSharedAddress * shared_address_count_ >= attacker_count_ &&
      benign_session_subnets_.contains(get_subnet(client), TimePoint::min()))
    return false;
  return attackers_.contains(client, current_time - kAttackerExpiry) &&
         !has_benign_session(client, current_time);
}

bool ClientHistory::is_in_attacking_subnet(const asio::ip::address& client,
                                           TimePoint current_time) const {
  return attacking_subnets_.contains(get_subnet(client), current_time - kAttackingSubnetExpiry) &&
         !has_enough_passes(client);
}

bool ClientHistory::has_subnet_attacked(const asio::ip::address& client,
                                        TimePoint current_time) const {
  return attacking_subnets_.contains(get_subnet(client), current_time - kAttackerExpiry);
}

bool ClientHistory::is_in_benign_subnet(const asio::ip::address& client,
                                        TimePoint current_time) const {
  const auto entry = subnet_pass_times_.find(get_subnet(client));
  return entry != subnet_pass_times_.end() && current_time - entry->second >= kMinBenignSubnetAge;
}

bool ClientHistory::has_enough_passes(const asio::ip::address& client) const {
  const auto entry = pass_counts_.find(client);
  return entry != pass_counts_.end() && entry->second == kMinCleanPassCount;
}

}  // namespace tocsin
