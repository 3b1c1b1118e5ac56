#include "overlay/wan/request_queue.h"

#include <algorithm>

namespace tocsin::overlay::wan {
namespace {

constexpr Duration kRequestLifetime = std::chrono::seconds(10);

}  // namespace

void RequestQueue::add_request(HostIndex requester, IndexRequest request,
                               std::uint32_t reply_count) {
  const Member& member = context_.membership->get_member(requester);
  Entry& entry = entries_[member.site_index];
  const bool is_free = entry.expiry_time <= context_.current_time;
  const std::uint64_t salt = is_free ? context_.random.draw_integer() : entry.salt;
  const std::pair rank(reply_count, mix_bits(salt ^ member.host_id));
  if (is_free || rank <= entry.rank || entry.requester_id == member.host_id) {
    entry = {member.host_id, request, context_.current_time + kRequestLifetime, salt, rank};
  }
}

std::optional<std::pair<HostIndex, IndexRequest>> RequestQueue::pop_request() {
  while (!entries_.empty()) {
    const auto next = std::ranges::min_element(
        entries_, {}, [&](const auto& entry) { return finish_tags_[entry.first]; });
    const Entry entry = next->second;
    entries_.erase(next);
    const auto requester = context_.membership->find_host(entry.requester_id);
    if (requester && context_.current_time < entry.expiry_time)
      return std::pair(*requester, entry.request);
  }
  return std::nullopt;
}

void RequestQueue::charge_site(HostIndex requester, std::size_t byte_count) {
  std::uint64_t& finish_tag = finish_tags_[context_.membership->get_member(requester).site_index];
  virtual_time_ = std::max(virtual_time_, finish_tag);
  finish_tag = virtual_time_ + byte_count;
}

}  // namespace tocsin::overlay::wan
