#include "common/digest.h"

// The EVP interface would initialise OpenSSL's providers in every process, and allocate on every
// call (journal/agent-cost.md).
#define OPENSSL_API_COMPAT 10101
#include <openssl/sha.h>

namespace tocsin {

Digest compute_sha256(ByteView input) {
  Digest digest;
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, input.data(), input.size());
  SHA256_Final(digest.bytes.data(), &context);
  return digest;
}

}  // namespace tocsin
