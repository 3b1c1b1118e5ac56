#include "guard/kernel/linux/port_table.h"

#include <algorithm>

#include "common/replay_script.h"

namespace tocsin {

PortTable::PortTable(const GuardServiceSettings& configured, std::vector<ListenerSettings> ports,
                     bool has_tls_secrets)
    : has_tls_secrets_(has_tls_secrets) {
  for (std::size_t index = 0; index < configured.count_listeners(); ++index)
    ports_.push_back(configured.get_listener(index));
  ports.resize(std::min(ports.size(), kMaxListenerCount));
  for (ListenerSettings& port : ports) {
    auto index = find_listener(port.protocol, port.listen.port);
    if (!index) index = find_listener(port.protocol, 0);
    port.framing = port.protocol == Protocol::Udp ? Framing::Datagram : Framing::Stream;
    if (!index) continue;
    const ListenerSettings reported = std::exchange(port, ports_[*index]);
    port.uses_tls = reported.uses_tls || (port.uses_tls && port.listen.port != 0);
    port.listen = reported.listen;
  }
  if (!ports.empty()) ports_ = std::move(ports);
}

void PortTable::replace_listeners(GuardServiceSettings& settings) const {
  const ListenerSettings& first = ports_.at(0);
  settings.protocol = first.protocol;
  settings.listen = first.listen;
  settings.framing = first.framing;
  settings.length_prefix = first.length_prefix;
  if (first.uses_tls != settings.tls.has_value())
    settings.tls = first.uses_tls ? std::optional(tls::Identity()) : std::nullopt;
  settings.extra_listeners.assign(ports_.begin() + 1, ports_.end());
}

std::optional<std::size_t> PortTable::find_listener(Protocol protocol, std::uint16_t port) const {
  const auto entry = std::ranges::find_if(ports_, [&](const ListenerSettings& listener) {
    return listener.protocol == protocol && listener.listen.port == port;
  });
  if (entry == ports_.end()) return std::nullopt;
  return entry - ports_.begin();
}

}  // namespace tocsin
