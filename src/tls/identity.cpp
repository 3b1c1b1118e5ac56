#include "tls/identity.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rsa.h>
#include <openssl/x509.h>

#include <array>

namespace tocsin::tls {
namespace {

template <typename Writer>
Result<Bytes> write_pem(Writer write_object) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> bio(BIO_new(BIO_s_mem()), BIO_free);
  if (!bio || write_object(bio.get()) != 1) {
    return make_error("cannot write PEM text: {}", take_openssl_error());
  }
  char* data = nullptr;
  const long length = BIO_get_mem_data(bio.get(), &data);
  return Bytes(data, length);
}

EVP_PKEY* generate_key(const KeyType& type) {
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(
      EVP_PKEY_CTX_new_from_name(nullptr, type.algorithm.c_str(), nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* key = nullptr;
  if (context && EVP_PKEY_keygen_init(context.get()) > 0 &&
      (type.group.empty() || EVP_PKEY_CTX_set_group_name(context.get(), type.group.c_str()) > 0) &&
      (type.bit_count == 0 || EVP_PKEY_CTX_set_rsa_keygen_bits(context.get(), type.bit_count) > 0))
    EVP_PKEY_generate(context.get(), &key);
  return key;
}

}  // namespace

KeyType read_key_type(ByteView certificate) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> bio(
      BIO_new_mem_buf(certificate.data(), static_cast<int>(certificate.size())), BIO_free);
  std::array<char, 1> empty_passphrase{};  // OpenSSL would otherwise prompt on the terminal.
  const Certificate parsed(
      bio ? PEM_read_bio_X509(bio.get(), nullptr, nullptr, empty_passphrase.data()) : nullptr,
      X509_free);
  return get_key_type(parsed ? X509_get0_pubkey(parsed.get()) : nullptr);
}

KeyType get_key_type(const EVP_PKEY* key) {
  KeyType type;
  const int algorithm = key == nullptr ? EVP_PKEY_NONE : EVP_PKEY_get_base_id(key);
  if (algorithm == EVP_PKEY_RSA || algorithm == EVP_PKEY_RSA_PSS) {
    type = {EVP_PKEY_get0_type_name(key), "", EVP_PKEY_get_bits(key) < 3072 ? 2048 : 3072};
  } else if (algorithm == EVP_PKEY_ED25519 || algorithm == EVP_PKEY_ED448) {
    type = {EVP_PKEY_get0_type_name(key), ""};
  } else if (std::array<char, 64> name{};
             algorithm == EVP_PKEY_EC &&
             EVP_PKEY_get_group_name(key, name.data(), name.size(), nullptr) == 1) {
    type.group = name.data();
  }
  ERR_clear_error();
  return type;
}

Certificate create_self_signed_certificate(EVP_PKEY* key) {
  constexpr std::array<unsigned char, 6> kName{'t', 'o', 'c', 's', 'i', 'n'};
  Certificate certificate(X509_new(), X509_free);
  X509* fields = certificate.get();
  const bool is_complete =
      fields != nullptr &&
      X509_NAME_add_entry_by_NID(X509_get_subject_name(fields), NID_commonName, MBSTRING_ASC,
                                 kName.data(), kName.size(), -1, 0) == 1 &&
      X509_set_issuer_name(fields, X509_get_subject_name(fields)) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(fields), "19700101000000Z") == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(fields), "99991231235959Z") == 1 &&
      X509_set_pubkey(fields, key) == 1 && X509_sign(fields, key, nullptr) > 0;
  if (!is_complete) certificate.reset();
  return certificate;
}

Result<Identity> generate_identity(const KeyType& type) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(generate_key(type), EVP_PKEY_free);
  if (!key) return make_error("cannot generate a TLS key: {}", take_openssl_error());
  const Certificate certificate = create_self_signed_certificate(key.get());
  if (!certificate) return make_error("cannot create a certificate: {}", take_openssl_error());
  const auto write_certificate = [&](BIO* bio) {
    return PEM_write_bio_X509(bio, certificate.get());
  };
  const auto write_key = [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  };
  TOCSIN_ASSIGN_OR_RETURN(certificate_text, write_pem(write_certificate));
  TOCSIN_ASSIGN_OR_RETURN(key_text, write_pem(write_key));
  return Identity{std::move(certificate_text), std::move(key_text)};
}

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "the peer ended the session";
}

// ERR_clear_error visits every slot, even of an empty queue.
void clear_openssl_errors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

}  // namespace tocsin::tls
