#include "common/digest.h"

#include <openssl/evp.h>

#include <stdexcept>

namespace tocsin {

Digest compute_sha256(ByteView input) {
  // An explicit fetch avoids a provider lookup on every call.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest;
  if (EVP_Digest(input.data(), input.size(), digest.bytes.data(), nullptr, algorithm, nullptr) !=
      1) {
    throw std::runtime_error("EVP_Digest failed for algorithm=SHA256");
  }
  return digest;
}

}  // namespace tocsin
