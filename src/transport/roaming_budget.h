#pragma once

#include <array>
#include <asio/ip/address.hpp>
#include <unordered_map>
#include <vector>

#include "common/time.h"
#include "roster/roster.h"

namespace tocsin {

// Limits datagrams to hosts of this site that appear outside it. The overlay treats those as LAN
// traffic, so a hostile key could otherwise direct all of that over the WAN.
//
// Each such host gets as many bytes as it has sent. All hosts of the site together add 25 kB/s. An
// address is inside the site if it shares a longer prefix with one of the site's roster addresses
// than with any other site's, or an equally long one that leaves at most 8 bits.
class RoamingBudget {
 public:
  // `roster` must outlive the budget.
  RoamingBudget(const Roster& roster, HostIndex self) : roster_(roster), self_(self) {}

  // These two are for addresses other than the peer's in the roster.
  void record_received_bytes(HostIndex peer, std::size_t byte_count);
  [[nodiscard]] bool try_send_bytes(HostIndex peer, const asio::ip::address& destination,
                                    std::size_t byte_count, TimePoint current_time);

 private:
  using AddressBytes = asio::ip::address_v6::bytes_type;

  [[nodiscard]] bool is_in_own_site(HostIndex host) const {
    return roster_.get_site_index(host) == roster_.get_site_index(self_);
  }
  void index_addresses();

  const Roster& roster_;
  HostIndex self_;
  // Sorted, and filled on first use.
  std::vector<AddressBytes> site_addresses_;
  std::vector<AddressBytes> other_addresses_;
  std::unordered_map<HostIndex, std::size_t> credit_bytes_;
  TimePoint repayment_time_;
};

}  // namespace tocsin
