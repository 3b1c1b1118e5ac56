#pragma once

#include <map>
#include <optional>
#include <utility>
#include <variant>

#include "overlay/wan/datagrams.h"

namespace tocsin::overlay::wan {

// For an index node or an alert.
using IndexRequest = std::variant<IndexHash, ClaimRequest>;

// Requests that wait for a witness's reply budget.
//
// Sites get equal shares of the bytes, by start-time fair queueing. Each holds one request: that of
// its host with the fewest replies so far. A salted hash breaks ties, so repetition gains nothing.
class RequestQueue {
 public:
  explicit RequestQueue(Context& context) : context_(context) {}

  void add_request(HostIndex requester, IndexRequest request, std::uint32_t reply_count);
  [[nodiscard]] std::optional<std::pair<HostIndex, IndexRequest>> pop_request();
  // Required for every reply from the budget, whether or not its request waited.
  void charge_site(HostIndex requester, std::size_t byte_count);

 private:
  struct Entry {
    HostId requester_id = 0;
    IndexRequest request;
    TimePoint expiry_time = kDistantPast;
    std::uint64_t salt = 0;
    std::pair<std::uint32_t, std::uint64_t> rank;  // The lowest wins.
  };

  Context& context_;
  // Both by site index.
  std::map<std::uint16_t, Entry> entries_;
  std::map<std::uint16_t, std::uint64_t> finish_tags_;
  std::uint64_t virtual_time_ = 0;  // In bytes, like the tags.
};

}  // namespace tocsin::overlay::wan
