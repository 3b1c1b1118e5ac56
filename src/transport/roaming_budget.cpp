#include "transport/roaming_budget.h"

#include <algorithm>
#include <bit>

namespace tocsin {
namespace {

using AddressBytes = asio::ip::address_v6::bytes_type;

constexpr Duration kSiteByteInterval = std::chrono::microseconds(40);
constexpr Duration kBurstDuration = std::chrono::seconds(2);
constexpr std::size_t kMaxCreditBytes = 4096;
constexpr int kSubnetPrefixBits = 120;

AddressBytes to_bytes(const asio::ip::address& address) {
  return (address.is_v4() ? asio::ip::make_address_v6(asio::ip::v4_mapped, address.to_v4())
                          : address.to_v6())
      .to_bytes();
}

int count_common_bits(const AddressBytes& first, const AddressBytes& second) {
  const auto [left, right] = std::mismatch(first.begin(), first.end(), second.begin());
  return 8 * static_cast<int>(left - first.begin()) +
         (left == first.end() ? 0 : std::countl_zero(static_cast<std::uint8_t>(*left ^ *right)));
}

// Returns -1 if `sorted_addresses` is empty.
int find_longest_prefix(const std::vector<AddressBytes>& sorted_addresses,
                        const AddressBytes& address) {
  const auto next = std::lower_bound(sorted_addresses.begin(), sorted_addresses.end(), address);
  return std::max(
      next == sorted_addresses.end() ? -1 : count_common_bits(*next, address),
      next == sorted_addresses.begin() ? -1 : count_common_bits(*std::prev(next), address));
}

}  // namespace

void RoamingBudget::record_received_bytes(HostIndex peer, std::size_t byte_count) {
  if (!is_in_own_site(peer)) return;
  std::size_t& credit = credit_bytes_[peer];
  credit = std::min(credit + byte_count, kMaxCreditBytes);
}

bool RoamingBudget::try_send_bytes(HostIndex peer, const asio::ip::address& destination,
                                   std::size_t byte_count, TimePoint current_time) {
  if (!is_in_own_site(peer)) return true;
  if (site_addresses_.empty()) index_addresses();
  const int site_bits = find_longest_prefix(site_addresses_, to_bytes(destination));
  const int other_bits = find_longest_prefix(other_addresses_, to_bytes(destination));
  if (site_bits > other_bits || (site_bits == other_bits && site_bits >= kSubnetPrefixBits))
    return true;
  if (std::size_t& credit = credit_bytes_[peer]; credit >= byte_count) {
    credit -= byte_count;
    return true;
  }
  const TimePoint repayment_time =
      std::max(repayment_time_, current_time) +
      kSiteByteInterval * static_cast<std::int64_t>(byte_count * site_addresses_.size());
  if (repayment_time > current_time + kBurstDuration) return false;
  repayment_time_ = repayment_time;
  return true;
}

void RoamingBudget::index_addresses() {
  for (HostIndex host = 0; host < roster_.get_host_count(); ++host) {
    std::error_code error;
    (is_in_own_site(host) ? site_addresses_ : other_addresses_)
        .push_back(to_bytes(asio::ip::make_address(roster_.get_host(host).address.address, error)));
  }
  std::sort(site_addresses_.begin(), site_addresses_.end());
  std::sort(other_addresses_.begin(), other_addresses_.end());
}

}  // namespace tocsin
