#pragma once

#include <openssl/types.h>

#include <memory>

#include "common/bytes.h"

namespace tocsin::tls {

// A server's certificate chain and unencrypted private key, as PEM text.
struct Identity {
  Bytes certificate;
  Bytes key;

  bool operator==(const Identity&) const = default;
};

// What decides the cipher suites and signature algorithms that a key can serve.
struct KeyType {
  std::string algorithm = "EC";  // OpenSSL's name.
  std::string group = "P-256";   // Only for EC.
  int bit_count = 0;             // Only for RSA and RSA-PSS.

  auto operator<=>(const KeyType&) const = default;  // NOLINT(modernize-use-nullptr)
};

// The type of the key of the first certificate in PEM text, or the default if that is unusable.
// RSA keys count as 2048 or 3072 bits, because a longer one takes many seconds to generate.
[[nodiscard]] KeyType read_key_type(ByteView certificate);
[[nodiscard]] KeyType get_key_type(const EVP_PKEY* key);
// A new key with a self-signed certificate.
[[nodiscard]] Result<Identity> generate_identity(const KeyType& type = {});

using Certificate = std::unique_ptr<X509, void (*)(X509*)>;
// The name and the validity period are constants. Returns null on failure.
[[nodiscard]] Certificate create_self_signed_certificate(EVP_PKEY* key);

// Describes the first error in the thread's OpenSSL error queue, and clears the queue.
[[nodiscard]] std::string take_openssl_error();
// SSL_get_error(3) requires an empty queue before each call that it explains.
void clear_openssl_errors();

}  // namespace tocsin::tls
