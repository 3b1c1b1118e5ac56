#include "transport/tls_algorithms.h"

#include <openssl/core_dispatch.h>
#include <openssl/crypto.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

namespace tocsin {
namespace {

constexpr const char* kProviderName = "tocsin-links";
// The first name of each algorithm in the default provider. ECDSA is never negotiated, but libssl
// disables Ed25519 certificates without it.
constexpr std::array<std::string_view, 9> kAlgorithmNames{"AES-128-GCM", "SHA2-256", "HMAC",
                                                          "TLS13-KDF",   "X25519",   "ED25519",
                                                          "ECDSA",       "CTR-DRBG", "SEED-SRC"};

bool is_needed(int operation, const OSSL_ALGORITHM& algorithm) {
  const std::string_view names = algorithm.algorithm_names;
  const std::string_view name = names.substr(0, names.find(':'));
  if (operation == OSSL_OP_DECODER) {
    const std::string_view properties = algorithm.property_definition;
    return name == "ED25519" && properties.find("SubjectPublicKeyInfo") != std::string_view::npos;
  }
  return std::find(kAlgorithmNames.begin(), kAlgorithmNames.end(), name) != kAlgorithmNames.end();
}

// The default provider, and its needed algorithms for each operation, with a null terminator.
struct AlgorithmSubset {
  OSSL_PROVIDER* provider = OSSL_PROVIDER_try_load(nullptr, "default", /*retain_fallbacks=*/1);
  std::array<std::vector<OSSL_ALGORITHM>, OSSL_OP__HIGHEST + 1> algorithms;

  AlgorithmSubset() {
    for (int operation = 0; provider != nullptr && operation <= OSSL_OP__HIGHEST; ++operation) {
      int is_uncached = 0;
      for (const auto* entry = OSSL_PROVIDER_query_operation(provider, operation, &is_uncached);
           entry != nullptr && entry->algorithm_names != nullptr; ++entry) {
        if (is_needed(operation, *entry)) algorithms[operation].push_back(*entry);
      }
      algorithms[operation].emplace_back();
    }
  }
};

const AlgorithmSubset& get_subset() {
  static const AlgorithmSubset subset;
  return subset;
}

const OSSL_ALGORITHM* query_operation(void* /*provider_context*/, int operation, int* is_uncached) {
  *is_uncached = 0;
  return operation <= OSSL_OP__HIGHEST ? get_subset().algorithms[operation].data() : nullptr;
}

int get_capabilities(void* /*provider_context*/, const char* capability, OSSL_CALLBACK* callback,
                     void* argument) {
  return OSSL_PROVIDER_get_capabilities(get_subset().provider, capability, callback, argument);
}

int initialise_provider(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider_context) {
  using Function = void (*)();
  static const std::array<OSSL_DISPATCH, 3> functions{
      {{OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<Function>(query_operation)},
       {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<Function>(get_capabilities)},
       {0, nullptr}}};
  if (get_subset().provider == nullptr) return 0;
  *provider_functions = functions.data();
  *provider_context = OSSL_PROVIDER_get0_provider_ctx(get_subset().provider);
  return 1;
}

OSSL_LIB_CTX* create_library_context() {
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  if (context != nullptr &&
      OSSL_PROVIDER_add_builtin(context, kProviderName, initialise_provider) == 1 &&
      OSSL_PROVIDER_load(context, kProviderName) != nullptr) {
    return context;
  }
  OSSL_LIB_CTX_free(context);
  return nullptr;
}

}  // namespace

OSSL_LIB_CTX* get_tls_library_context() {
  // Never freed: OpenSSL's own exit handler may run first.
  static OSSL_LIB_CTX* const context = create_library_context();
  return context;
}

}  // namespace tocsin
