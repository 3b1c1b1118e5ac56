#pragma once

struct ossl_lib_ctx_st;

namespace tocsin {

// Returns an OpenSSL library context that offers only the algorithms of peer links, or null if
// OpenSSL cannot create it. The implementations are those of the default provider. Thread-safe.
//
// OpenSSL 3.0 compares every key manager with every decoder for each certificate that it parses.
// With the full default provider that costs more than the cryptography of the handshake.
[[nodiscard]] ossl_lib_ctx_st* get_tls_library_context();

}  // namespace tocsin
