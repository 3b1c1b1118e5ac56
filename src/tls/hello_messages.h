#pragma once

#include <cstdint>

#include "common/bytes.h"

// The unencrypted start of a TLS connection. The parsers take the body of a handshake message,
// which may lack its end, and return the fields that precede the first error.
namespace tocsin::tls {

inline constexpr std::size_t kRecordHeaderBytes = 5;
inline constexpr std::size_t kMessageHeaderBytes = 4;
inline constexpr std::size_t kRandomBytes = 32;

enum class RecordType : std::uint8_t { ChangeCipherSpec = 20, Alert, Handshake, ApplicationData };

enum class MessageType : std::uint8_t {
  ClientHello = 1,
  ServerHello = 2,
  EndOfEarlyData = 5,
  EncryptedExtensions = 8,
  Finished = 20,
  KeyUpdate = 24,
};

struct ClientHello {
  Bytes random;
  Bytes server_name;
};

struct ServerHello {
  Bytes random;  // Empty in a HelloRetryRequest.
  std::uint16_t legacy_version = 0;
  std::uint16_t suite_id = 0;
  bool encrypts_then_authenticates = false;  // RFC 7366.
  Bytes application_protocol;

  [[nodiscard]] bool is_tls13() const { return suite_id >> 8 == 0x13; }
};

[[nodiscard]] ClientHello parse_client_hello(ByteView body);
[[nodiscard]] ServerHello parse_server_hello(ByteView body);
// Returns the application protocol that an EncryptedExtensions message selects.
[[nodiscard]] Bytes parse_encrypted_extensions(ByteView body);

// Whether a server's output starts with a ServerHello or an alert.
[[nodiscard]] bool is_server_response(ByteView output);

}  // namespace tocsin::tls
