#include "common/endpoint.h"

#include <asio/ip/address.hpp>
#include <charconv>

#include "common/bytes.h"

namespace tocsin {

Result<Endpoint> parse_endpoint(std::string_view text) {
  const std::size_t colon_offset = text.rfind(':');
  if (colon_offset == std::string_view::npos) {
    return make_error("endpoint=\"{}\" is not ADDRESS:PORT", escape_bytes(text));
  }
  std::uint16_t port = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data() + colon_offset + 1, end, port).ptr != end || port == 0) {
    return make_error("endpoint=\"{}\" has no port in 1..65535", escape_bytes(text));
  }
  std::string_view host = text.substr(0, colon_offset);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  std::error_code error;
  const auto address = asio::ip::make_address(host, error);
  if (error || address.is_v6() != has_brackets || host.find('\0') != std::string_view::npos) {
    return make_error("endpoint=\"{}\" has no numeric IPv4 or bracketed IPv6 address",
                      escape_bytes(text));
  }
  return Endpoint{address.to_string(), port};
}

std::string to_string(const Endpoint& endpoint) {
  if (endpoint.address.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", endpoint.address, endpoint.port);
  }
  return fmt::format("{}:{}", endpoint.address, endpoint.port);
}

bool is_loopback(const Endpoint& endpoint) {
  std::error_code error;
  return asio::ip::make_address(endpoint.address, error).is_loopback();
}

}  // namespace tocsin
