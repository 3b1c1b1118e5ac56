#include "enrolment/messages.h"

#include "transport/transport.h"

namespace tocsin::enrolment {

WireHost to_wire_host(const RosterHost& host) {
  return {overlay::copy_to_array<KeyBytes>(host.public_key.get_bytes()),
          host.name,
          host.site,
          host.address.address,
          host.address.port,
          static_cast<std::uint8_t>(host.is_intermittent),
          static_cast<std::uint8_t>(host.is_installed)};
}

RosterHost from_wire_host(const WireHost& host) {
  return {host.name,
          host.site,
          {host.address, host.port},
          PublicKey::from_bytes(overlay::view_bytes(host.key)).value(),
          host.is_intermittent != 0,
          host.is_installed != 0};
}

std::uint64_t get_request_id(const Message& message) {
  return std::visit(
      [](const auto& content) -> std::uint64_t {
        if constexpr (requires { content.request_id; }) return content.request_id;
        return 0;
      },
      message);
}

Bytes encode_message(const Message& message) {
  return overlay::encode_variant(message, kFirstUserIntroductionType);
}

Result<Message> decode_message(ByteView payload) {
  return overlay::decode_variant<Message>(payload, kFirstUserIntroductionType);
}

}  // namespace tocsin::enrolment
