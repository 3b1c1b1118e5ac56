#include "overlay/directive_exchange.h"

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

// With 30% hostile, the pushes miss one host in 70,000.
constexpr int kPushCount = 16;
constexpr int kMaxRepairCount = 16;
constexpr Duration kRepairInterval = 2s;
constexpr Duration kIgnorePeriod = 10s;
constexpr std::size_t kKeyBytes = sizeof(std::uint64_t);
constexpr std::size_t kTypicalDatagramBytes = 200;
constexpr std::uint64_t kKeyListDivisor = 3;
constexpr Duration kSiteReplyByteInterval = 200us;
constexpr Duration kReplyBurst = 4s;

}  // namespace

void DirectiveExchange::set_directives(std::vector<Bytes> encodings) {
  const std::vector<Bytes> previous = std::exchange(encodings_, std::move(encodings));
  key_list_.clear();
  for (const Bytes& encoding : encodings_) append_big_endian(key_list_, compute_key(encoding));
  const auto added = std::ranges::find_if(encodings_, [&](const Bytes& encoding) {
    return std::ranges::count(previous, encoding) == 0;
  });
  if (added == encodings_.end()) return;
  for (int count = 0; count < kPushCount; ++count) {
    send_datagram(
        context_.draw_site_host(context_.membership->get_member(context_.self).site_index),
        DatagramType::Directive, *added);
  }
  change_time_ = get_time();
  repair_time_ = get_time() + context_.random.draw_duration(kRepairInterval);
  schedule_wan_send(0);
  schedule_run();
}

void DirectiveExchange::handle_link_ready(HostIndex peer) {
  if (!encodings_.empty() && context_.membership->is_same_site(peer, context_.self))
    send_datagram(peer, DatagramType::KeyList, key_list_);
}

void DirectiveExchange::handle_datagram(HostIndex sender, ByteView payload) {
  const auto type = static_cast<DatagramType>(payload.front());
  const ByteView content = payload.substr(1);
  if (type != DatagramType::Directive)
    return handle_key_list(sender, content, type == DatagramType::KeyListReply);
  if (get_time() >= ignore_end_time_) {
    ignored_senders_.clear();
    ignore_end_time_ = get_time() + kIgnorePeriod;
  }
  if (!ignored_senders_.contains(sender) && !context_.host.offer_directive(content))
    ignored_senders_.insert(sender);
}

void DirectiveExchange::handle_key_list(HostIndex sender, ByteView key_list, bool is_reply) {
  if (key_list == key_list_) return;
  std::unordered_set<ByteView> peer_keys;
  for (std::size_t offset = 0; offset < key_list.size(); offset += kKeyBytes)
    peer_keys.insert(key_list.substr(offset, kKeyBytes));
  int sent_count = 0;
  for (std::size_t index = 0; index < encodings_.size(); ++index) {
    if (peer_keys.erase(ByteView(key_list_).substr(index * kKeyBytes, kKeyBytes)) == 0 &&
        sent_count++ < kMaxRepairCount) {
      send_reply(sender, DatagramType::Directive, encodings_[index]);
    }
  }
  if (!is_reply && !peer_keys.empty()) send_reply(sender, DatagramType::KeyListReply, key_list_);
}

void DirectiveExchange::run() {
  if (encodings_.empty()) return;
  if (await_time(repair_time_)) {
    send_datagram(
        context_.draw_site_host(context_.membership->get_member(context_.self).site_index),
        DatagramType::KeyList, key_list_);
    repair_time_ = get_time() + kRepairInterval;
    schedule_run(repair_time_);
  }
  if (context_.membership->get_site_count() > 1 && await_time(wan_send_time_)) send_to_other_site();
}

void DirectiveExchange::send_to_other_site() {
  RandomGenerator& random = context_.random;
  // The rate has fallen since this send was scheduled.
  if (random.draw_duration(get_site_send_interval()) > scheduled_interval_)
    return schedule_wan_send(0);
  // Directives, mostly new ones, need no reply. A list of keys finds any other that a site lacks.
  const bool is_key_list = encodings_.size() > 1 && random.draw_index(kKeyListDivisor) == 0;
  const Bytes& content =
      is_key_list ? key_list_
                  : encodings_[random.draw_index(2) *
                               random.draw_index(1 + random.draw_index(encodings_.size()))];
  send_datagram(context_.draw_remote_host(),
                is_key_list ? DatagramType::KeyList : DatagramType::Directive, content);
  schedule_wan_send(content.size() + get_datagram_overhead_bytes(DatagramSecurity::Sealed));
}

void DirectiveExchange::schedule_wan_send(std::size_t sent_bytes) {
  scheduled_interval_ = get_site_send_interval();
  const std::size_t factor = 2 * context_.count_sharing_hosts() *
                             std::max(sent_bytes, kTypicalDatagramBytes) / kTypicalDatagramBytes;
  wan_send_time_ =
      get_time() + 1ms +
      context_.random.draw_duration(scheduled_interval_ * static_cast<std::int64_t>(factor));
  schedule_run(wan_send_time_);
}

Duration DirectiveExchange::get_site_send_interval() const {
  return std::clamp<Duration>((get_time() - change_time_) / 20, 10ms, 300ms);
}

void DirectiveExchange::send_reply(HostIndex peer, DatagramType type, ByteView content) {
  const auto site_size =
      static_cast<std::int64_t>(context_.membership->get_site_size(context_.self));
  const std::int64_t byte_count =
      std::ssize(content) +
      static_cast<std::int64_t>(get_datagram_overhead_bytes(DatagramSecurity::Sealed));
  if (context_.membership->is_same_site(peer, context_.self) ||
      wan_reply_budget_.try_add_cost(get_time(), kSiteReplyByteInterval * byte_count * site_size,
                                     kReplyBurst)) {
    send_datagram(peer, type, content);
  }
}

void DirectiveExchange::send_datagram(HostIndex peer, DatagramType type, ByteView content) {
  if (peer == context_.self) return;
  context_.network.send_datagram(peer, Bytes(1, static_cast<char>(type)).append(content),
                                 DatagramSecurity::Sealed);
}

}  // namespace tocsin::overlay
