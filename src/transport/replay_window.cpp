#include "transport/replay_window.h"

#include <algorithm>

namespace tocsin {
namespace {

constexpr std::size_t kMaxStreamCount = 8;
constexpr std::size_t kMaxCounterCount = 32;

}  // namespace

bool ReplayWindow::try_add_nonce(std::uint64_t stream_id, std::uint32_t counter) {
  const auto stream = std::ranges::find(streams_, stream_id, &Stream::id);
  if (stream == streams_.end()) {
    if (streams_.size() == kMaxStreamCount) streams_.erase(streams_.begin());
    streams_.push_back({stream_id, {counter}});
    return true;
  }
  std::vector<std::uint32_t>& counters = stream->counters;
  const bool is_full = counters.size() == kMaxCounterCount;
  if ((is_full && counter < counters.front()) || std::ranges::binary_search(counters, counter))
    return false;
  if (is_full) counters.erase(counters.begin());
  counters.insert(std::ranges::upper_bound(counters, counter), counter);
  std::rotate(stream, stream + 1, streams_.end());
  return true;
}

}  // namespace tocsin
