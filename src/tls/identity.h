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

// A new P-256 key with a self-signed certificate.
[[nodiscard]] Result<Identity> generate_identity();

using Certificate = std::unique_ptr<X509, void (*)(X509*)>;
// The name and the validity period are constants. Returns null on failure.
[[nodiscard]] Certificate create_self_signed_certificate(EVP_PKEY* key);

// Describes the first error in the thread's OpenSSL error queue, and clears the queue.
[[nodiscard]] std::string take_openssl_error();
// SSL_get_error(3) requires an empty queue before each call that it explains.
void clear_openssl_errors();

}  // namespace tocsin::tls
