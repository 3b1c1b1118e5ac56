#include "agent/listener_health.h"

#include "platform/routes.h"

namespace tocsin {
namespace {

// Replies to clients of ::1 need no rule.
bool has_ipv6_listener(const GuardServiceSettings& settings) {
  for (std::size_t index = 0; index < settings.count_listeners(); ++index) {
    const Endpoint listen = settings.get_listener(index).listen;
    if (listen.address.find(':') != std::string::npos && !listen.address.starts_with("::ffff:") &&
        !is_loopback(listen))
      return true;
  }
  return false;
}

}  // namespace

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
  std::vector<asio::ip::address> sources = {source};
  if (has_ipv6_listener(settings) && is_routed_locally(asio::ip::address_v6::loopback()))
    sources.emplace_back(asio::ip::address_v6::loopback());
  for (const asio::ip::address& address : sources) {
    // Documentation addresses (RFC 5737 and RFC 3849) stand for any client.
    if (!is_routed_locally(asio::ip::make_address(address.is_v4() ? "192.0.2.1" : "2001:db8::1"),
                           address)) {
      return fmt::format(
          "client_address=\"transparent\" needs a routing rule that returns replies from {} to "
          "this "
          "host; see `ip rule`",
          address.to_string());
    }
  }
  return "";
}

}  // namespace tocsin
