#pragma once

#include <bit>

#include "overlay/context.h"
#include "overlay/documents/datagrams.h"

namespace tocsin::overlay::documents {

inline constexpr std::array kAnnouncedKinds{DocumentKind::Supplement, DocumentKind::Policy,
                                            DocumentKind::AppliedPolicy};

// A part of the DocumentExchange. It names hosts by HostId, because indexes shift with each
// revision of the roster.
class Role : public Component {
 public:
  Role(Context& context, DocumentStore& store) : Component(context), store_(store) {}

 protected:
  void send_datagram(HostIndex host, const Datagram& datagram) {
    if (host != context_.self)
      context_.network.send_datagram(host, encode_datagram(datagram), DatagramSecurity::Sealed);
  }
  [[nodiscard]] bool is_local(HostIndex host) const {
    return context_.membership->is_same_site(context_.self, host);
  }
  [[nodiscard]] std::int64_t get_site_size() const {
    return static_cast<std::int64_t>(context_.membership->get_site_size(context_.self));
  }
  [[nodiscard]] std::int64_t get_fleet_size() const {
    return static_cast<std::int64_t>(context_.membership->get_host_count());
  }

  DocumentStore& store_;
};

// Hosts of other sites share a budget for announcing to `recipient`, which hostile ones can
// exhaust. Between `sender_count` and twice as many are exempt, and none can choose to be. A larger
// count includes them all.
[[nodiscard]] inline bool is_preferred_announcer(HostId sender, HostId recipient,
                                                 std::size_t host_count, std::size_t sender_count) {
  const std::size_t divisor = std::bit_floor(std::max<std::size_t>(host_count / sender_count, 1));
  return mix_bits(mix_bits(sender) ^ recipient) % divisor == 0;
}
inline constexpr std::size_t kAnnouncerCount = 16;

}  // namespace tocsin::overlay::documents
