#include "common/pem_text.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/x509.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "common/digest.h"

namespace tocsin {
namespace {

constexpr ByteView kEndOfKeyMarker = "PRIVATE KEY-----";
constexpr ByteView kWhitespace = " \r\n";

// Returns the text after the first `marker`, or nothing.
ByteView skip_marker(ByteView text, ByteView marker) {
  const std::size_t offset = text.find(marker);
  return offset == ByteView::npos ? ByteView() : text.substr(offset + marker.size());
}

ByteView get_first_word(ByteView text) {
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_first_of(kWhitespace));
}

// Returns an empty string unless base64_text is a certificate.
Bytes extract_public_key(ByteView base64_text) {
  std::vector<unsigned char> encoding(base64_text.size());
  const int length =
      EVP_DecodeBlock(encoding.data(), reinterpret_cast<const unsigned char*>(base64_text.data()),
                      static_cast<int>(base64_text.size()));
  if (length <= 0) return {};
  const unsigned char* cursor = encoding.data();
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(d2i_X509(nullptr, &cursor, length),
                                                                X509_free);
  ERR_clear_error();
  if (!certificate) return {};
  const ASN1_BIT_STRING* const key = X509_get0_pubkey_bitstr(certificate.get());
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(key)),
          static_cast<std::size_t>(ASN1_STRING_length(key))};
}

}  // namespace

ByteView find_key_text(ByteView content) {
  return get_first_word(skip_marker(content, kEndOfKeyMarker));
}

std::set<std::string> list_key_digests(ByteView content) {
  std::set<std::string> digests;
  while (!(content = skip_marker(content, kEndOfKeyMarker)).empty()) {
    digests.insert(compute_sha256(get_first_word(content)).to_hex());
    content = skip_marker(content, kEndOfKeyMarker);  // That of the END line.
  }
  return digests;
}

std::set<std::string> list_certificate_digests(ByteView content) {
  content = skip_marker(content, "BEGIN CERTIFICATE-----");
  Bytes text(content.substr(0, content.find('-')));
  std::erase_if(text, [](char byte) { return kWhitespace.find(byte) != ByteView::npos; });
  std::set<std::string> digests;
  if (text.empty()) return digests;
  digests.insert(compute_sha256(text).to_hex());
  if (const Bytes key = extract_public_key(text); !key.empty())
    digests.insert(compute_sha256(key).to_hex());
  return digests;
}

}  // namespace tocsin
