#pragma once

#include <optional>
#include <vector>

#include "guard/guard_settings.h"

namespace tocsin {

// The ports of an attached service that its replicas have too, by listener index.
class PortTable {
 public:
  PortTable() = default;
  // Each port takes its framing from the configured listener with the same protocol and number, or
  // else from one without a number, which says nothing of its TLS. Without `ports`, the configured
  // listeners are the ports.
  PortTable(const GuardServiceSettings& configured, std::vector<ListenerSettings> ports,
            bool has_tls_secrets = false);

  // Makes the ports the listeners of `settings`.
  void replace_listeners(GuardServiceSettings& settings) const;

  [[nodiscard]] std::optional<std::size_t> find_listener(Protocol protocol,
                                                         std::uint16_t port) const;
  [[nodiscard]] bool uses_tls(std::size_t listener_index) const {
    return listener_index < ports_.size() && ports_[listener_index].uses_tls;
  }
  [[nodiscard]] bool has_plain_text(std::size_t listener_index) const {
    return has_tls_secrets_ || !uses_tls(listener_index);
  }
  [[nodiscard]] const std::vector<ListenerSettings>& get_ports() const { return ports_; }

  bool operator==(const PortTable&) const = default;

 private:
  std::vector<ListenerSettings> ports_;
  bool has_tls_secrets_ = false;
};

}  // namespace tocsin
