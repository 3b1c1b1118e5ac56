#include "screening/policy/address_table.h"

#include <algorithm>

namespace tocsin {
namespace {

asio::ip::address get_subnet(const asio::ip::address& address) {
  if (address.is_v4()) return asio::ip::address_v4(address.to_v4().to_uint() & 0xffffff00);
  asio::ip::address_v6::bytes_type bytes = address.to_v6().to_bytes();
  std::fill(bytes.begin() + 8, bytes.end(), 0);
  return asio::ip::address_v6(bytes);
}

}  // namespace

template <typename Value>
Value& AddressTable::BoundedMap<Value>::find_or_add(const Address& address) {
  const auto [entry, is_new] = values.try_emplace(address);
  if (is_new) insertion_order.push_back(address);
  if (insertion_order.size() > kMaxAddressCount) {
    values.erase(insertion_order.front());
    insertion_order.pop_front();
  }
  return entry->second;
}

bool AddressTable::contains_address(const ExpiryMap& map, const Address& address,
                                    TimePoint current_time) {
  const auto entry = map.values.find(address);
  return entry != map.values.end() && current_time < entry->second;
}

AddressClass AddressTable::record_input(const Address& client, TimePoint current_time,
                                        std::uint32_t min_known_count) {
  const AddressClass address_class = classify_address(client, current_time);
  if (address_class > AddressClass::New) return address_class;
  Client& entry = clients_.find_or_add(client);
  if (entry.input_count == 0) entry.first_input_time = current_time;
  entry.input_count = std::min(entry.input_count + 1, kMinKnownInputCount);
  if (!entry.is_known && (entry.input_count >= min_known_count ||
                          current_time - entry.first_input_time >= kMinKnownAge)) {
    entry.is_known = true;
    ++known_count_;
  }
  return entry.is_known ? AddressClass::Known : AddressClass::New;
}

void AddressTable::record_hit(const Address& client, TimePoint current_time) {
  suspect_subnets_.find_or_add(get_subnet(client)) = current_time + kSuspectDuration;
}

void AddressTable::record_exploit(const Address& client, TimePoint current_time) {
  record_hit(client, current_time);
  if (!contains_address(attackers_, client, current_time)) ++attacker_count_;
  attackers_.find_or_add(client) = current_time + kAttackerDuration;
  if (const auto entry = clients_.values.find(client); entry != clients_.values.end())
    entry->second = {};
}

AddressClass AddressTable::classify_address(const Address& client, TimePoint current_time) const {
  if (const auto entry = clients_.values.find(client);
      entry != clients_.values.end() && entry->second.is_known)
    return AddressClass::Known;
  if (contains_address(attackers_, client, current_time)) return AddressClass::Attacker;
  return contains_address(suspect_subnets_, get_subnet(client), current_time)
             ? AddressClass::Suspect
             : AddressClass::New;
}

bool AddressTable::is_frequent_client(const Address& client) const {
  const auto entry = clients_.values.find(client);
  return entry != clients_.values.end() && entry->second.input_count >= kMinFrequentInputCount;
}

std::vector<asio::ip::address> AddressTable::list_addresses(AddressClass address_class,
                                                            TimePoint current_time) const {
  std::vector<Address> addresses;
  if (address_class == AddressClass::Known) {
    for (const auto& [address, client] : clients_.values) {
      if (client.is_known) addresses.push_back(address);
    }
    return addresses;
  }
  for (const auto& [address, expiry_time] : attackers_.values) {
    if (current_time < expiry_time) addresses.push_back(address);
  }
  return addresses;
}

}  // namespace tocsin
