#include "agent/listener_health.h"

#include "platform/routes.h"

namespace tocsin {

std::string find_listener_fault(const GuardServiceSettings& settings,
                                const GuardServiceStatus& guard, const Endpoint& backend) {
  if (!guard.listen_error.empty()) return guard.listen_error;
  std::error_code error;
  const asio::ip::address listen = asio::ip::make_address(settings.listen.address, error);
  const bool is_mapped = listen.is_v6() && listen.to_v6().is_v4_mapped();
  if (!listen.is_unspecified() && !is_mapped && !is_routed_locally(listen)) {
    return fmt::format("the address of listen=\"{}\" is not assigned to this host",
                       to_string(settings.listen));
  }
  const asio::ip::address source = asio::ip::make_address(backend.address, error);
  if (error || settings.client_address != ClientAddressMode::Transparent) return "";
  // Documentation addresses (RFC 5737 and RFC 3849) stand for any client.
  if (is_routed_locally(asio::ip::make_address(source.is_v4() ? "192.0.2.1" : "2001:db8::1"),
                        source))
    return "";
  return fmt::format(
      "client_address=\"transparent\" needs a routing rule that returns replies from {} to this "
      "host; see `ip rule`",
      backend.address);
}

}  // namespace tocsin
