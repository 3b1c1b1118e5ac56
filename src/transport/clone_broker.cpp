#include "transport/clone_broker.h"

#include <algorithm>
#include <utility>

namespace tocsin {
namespace {

using namespace std::chrono_literals;

// A restart or a move is one change. Two live processes cause one after another.
constexpr Duration kSuspicionDuration = 10s;
constexpr Duration kExchangeDuration = 3s;
constexpr Duration kSiteExchangeInterval = 100ms;
// Both processes send a probe, an answer and a confirmation. A sender may repeat one.
constexpr std::size_t kMaxExchangeMessageCount = 8;

}  // namespace

CloneBroker::CloneBroker(const Roster& roster, HostIndex self) : exchange_interval_() {
  for (HostIndex host = 0; host < roster.get_host_count(); ++host) {
    if (roster.get_site_index(host) == roster.get_site_index(self))
      exchange_interval_ += kSiteExchangeInterval;
  }
  exchange_interval_ = std::max(exchange_interval_, kExchangeDuration);
}

std::optional<CloneBroker::Address> CloneBroker::record_sender(HostIndex peer,
                                                               std::uint64_t stream_id,
                                                               const Address& source,
                                                               TimePoint current_time) {
  Sender& sender = senders_.try_emplace(peer, Sender{stream_id, source}).first->second;
  if (sender.stream_id == stream_id && sender.source == source) return std::nullopt;
  const Sender previous =
      std::exchange(sender, {stream_id, source, current_time + kSuspicionDuration});
  if (current_time >= previous.suspicion_end_time || current_time < next_exchange_time_)
    return std::nullopt;
  next_exchange_time_ = current_time + exchange_interval_;
  exchange_ = {peer, previous.source, source, current_time + kExchangeDuration,
               kMaxExchangeMessageCount};
  return previous.source;
}

std::optional<CloneBroker::Address> CloneBroker::route_message(HostIndex peer,
                                                               const Address& source,
                                                               TimePoint current_time) {
  if (peer != exchange_.peer || current_time >= exchange_.end_time ||
      exchange_.remaining_message_count == 0 ||
      (source != exchange_.first && source != exchange_.second)) {
    return std::nullopt;
  }
  --exchange_.remaining_message_count;
  return source == exchange_.first ? exchange_.second : exchange_.first;
}

}  // namespace tocsin
