#pragma once

#include <unordered_set>

#include "overlay/context.h"
#include "overlay/rate_limiter.h"

namespace tocsin::overlay {

// Spreads the operator's directives, which are opaque here, in datagrams. It needs no lease and no
// link, and sends nothing until a directive exists.
// - Inside a site a new directive is pushed, and hosts compare lists of keys to repair losses.
// - Between sites, directives and lists go to random hosts, at a rate that depends on neither the
//   site's size nor any peer: 160 kbit/s at first, and 5 kbit/s from 6 s after a change. A site
//   answers lists at up to 40 kbit/s.
class DirectiveExchange : public Component {
 public:
  using Component::Component;

  [[nodiscard]] static bool is_own_datagram(ByteView payload) {
    const auto type = static_cast<DatagramType>(payload.empty() ? 0 : payload.front());
    return type >= DatagramType::Directive && type <= DatagramType::KeyListReply;
  }

  // Newest first; at most 128, of at most 1 KiB each.
  void set_directives(std::vector<Bytes> encodings);
  void handle_link_ready(HostIndex peer);
  void handle_datagram(HostIndex sender, ByteView payload);

 private:
  enum class DatagramType : std::uint8_t { Directive = 0x70, KeyList, KeyListReply };

  void run() override;
  void send_datagram(HostIndex peer, DatagramType type, ByteView content);
  // Drops the reply if it would exceed the WAN budget.
  void send_reply(HostIndex peer, DatagramType type, ByteView content);
  void handle_key_list(HostIndex sender, ByteView key_list, bool is_reply);
  void send_to_other_site();
  void schedule_wan_send(std::size_t sent_bytes);
  [[nodiscard]] Duration get_site_send_interval() const;

  std::vector<Bytes> encodings_;
  Bytes key_list_;  // 8 bytes for each directive.
  // Sent a directive that cost a signature check and changed nothing.
  std::unordered_set<HostIndex> ignored_senders_;
  TimePoint ignore_end_time_;
  TimePoint change_time_;
  TimePoint repair_time_;
  TimePoint wan_send_time_;
  Duration scheduled_interval_{};
  RateLimiter wan_reply_budget_;
};

}  // namespace tocsin::overlay
