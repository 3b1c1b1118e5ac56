#include "tls/hello_messages.h"

#include <optional>

#include "common/tls_parameters.h"
#include "tls/protocol_offer.h"

namespace tocsin::tls {
namespace {

enum class Extension : std::uint8_t { ServerName = 0, Protocol = 16, EncryptThenMac = 22 };

// SHA-256 of "HelloRetryRequest"; RFC 8446, section 4.1.3.
constexpr ByteView kRetryRandom =
    "\xcf\x21\xad\x74\xe5\x9a\x61\x11\xbe\x1d\x8c\x02\x1e\x65\xb8\x91"
    "\xc2\xa2\x11\x16\x7a\xbb\x8c\x5e\x07\x9e\x09\xe2\xc8\xa8\x33\x9c";

// These three consume the start of `input`, or all of it if it is too short.
ByteView take_bytes(ByteView& input, std::size_t length) {
  const ByteView bytes = input.substr(0, length);
  input.remove_prefix(bytes.size());
  return bytes;
}

template <typename Integer>
Integer take_integer(ByteView& input) {
  const ByteView bytes = take_bytes(input, sizeof(Integer));
  return bytes.size() == sizeof(Integer) ? load_big_endian<Integer>(bytes) : 0;
}

template <typename Length>
ByteView take_vector(ByteView& input) {
  const std::size_t length = take_integer<Length>(input);
  return take_bytes(input, length);
}

// `input` starts with the length of the extensions.
std::optional<ByteView> find_extension(ByteView input, Extension type) {
  for (ByteView extensions = take_vector<std::uint16_t>(input); !extensions.empty();) {
    const auto found_type = take_integer<std::uint16_t>(extensions);
    const ByteView data = take_vector<std::uint16_t>(extensions);
    if (found_type == static_cast<std::uint16_t>(type)) return data;
  }
  return std::nullopt;
}

Bytes take_random(ByteView& input) {
  const ByteView random = take_bytes(input, kRandomBytes);
  return Bytes(random.size() == kRandomBytes && random != kRetryRandom ? random : "");
}

}  // namespace

ClientHello parse_client_hello(ByteView body) {
  take_integer<std::uint16_t>(body);  // The version.
  ClientHello hello{.random = take_random(body)};
  take_vector<std::uint8_t>(body);   // The session ID,
  take_vector<std::uint16_t>(body);  // the cipher suites,
  take_vector<std::uint8_t>(body);   // and the compression methods.
  hello.server_name =
      parse_protocol_offer(find_extension(body, Extension::ServerName).value_or(""), "")
          .server_name.substr(0, kMaxTlsParameterBytes);
  return hello;
}

ServerHello parse_server_hello(ByteView body) {
  ServerHello hello{.legacy_version = take_integer<std::uint16_t>(body)};
  hello.random = take_random(body);
  take_vector<std::uint8_t>(body);  // The session ID.
  hello.suite_id = take_integer<std::uint16_t>(body);
  take_integer<std::uint8_t>(body);  // The compression method.
  hello.encrypts_then_authenticates = find_extension(body, Extension::EncryptThenMac).has_value();
  hello.application_protocol = parse_encrypted_extensions(body);
  return hello;
}

Bytes parse_encrypted_extensions(ByteView body) {
  const ProtocolOffer offer =
      parse_protocol_offer("", find_extension(body, Extension::Protocol).value_or(""));
  return offer.protocols.empty() ? Bytes() : offer.protocols.front();
}

bool is_server_response(ByteView output) {
  if (output.size() <= kRecordHeaderBytes || output[1] != 3) return false;
  return RecordType(output[0]) == RecordType::Alert
             ? load_big_endian<std::uint16_t>(output.substr(3)) == 2
             : RecordType(output[0]) == RecordType::Handshake &&
                   MessageType(output[kRecordHeaderBytes]) == MessageType::ServerHello;
}

}  // namespace tocsin::tls
