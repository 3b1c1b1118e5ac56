#include "tls/protocol_offer.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <map>

namespace tocsin::tls {
namespace {

constexpr std::size_t kListLengthBytes = 2;
// The list's length, and the type and length of its only name (RFC 6066, 3).
constexpr std::size_t kServerNameOffset = 5;

ProtocolNegotiation& get_negotiation(SSL* connection) {
  return *static_cast<ProtocolNegotiation*>(SSL_get_app_data(connection));
}

ByteView find_extension(SSL* connection, unsigned type) {
  const unsigned char* data = nullptr;
  std::size_t length = 0;
  SSL_client_hello_get0_ext(connection, type, &data, &length);
  return {reinterpret_cast<const char*>(data), length};
}

// The extension is a length byte and a list of two-byte versions (RFC 8446, 4.2.1).
bool offers_tls13(SSL* connection) {
  const ByteView versions = find_extension(connection, TLSEXT_TYPE_supported_versions);
  for (std::size_t offset = 1; offset < versions.size(); offset += 2) {
    if (versions.substr(offset, 2) == "\x03\x04") return true;
  }
  return false;
}

// SSL_get_client_ciphers has no result for a resumed session.
CipherLists list_shared_ciphers(SSL* connection) {
  const unsigned char* identifiers = nullptr;
  const std::size_t length = SSL_client_hello_get0_ciphers(connection, &identifiers);
  const STACK_OF(SSL_CIPHER)* const policy = SSL_get_ciphers(connection);
  std::map<int, const SSL_CIPHER*> remaining;
  for (int index = 0; index < sk_SSL_CIPHER_num(policy); ++index) {
    const SSL_CIPHER* const cipher = sk_SSL_CIPHER_value(policy, index);
    remaining[SSL_CIPHER_get_protocol_id(cipher)] = cipher;
  }
  CipherLists lists;
  for (std::size_t offset = 0; offset + 1 < length; offset += 2) {
    const auto entry = remaining.extract(identifiers[offset] << 8 | identifiers[offset + 1]);
    if (!entry) continue;
    std::string& list =
        SSL_CIPHER_get_kx_nid(entry.mapped()) == NID_kx_any ? lists.tls13 : lists.tls12;
    list.append(list.empty() ? "" : ":").append(SSL_CIPHER_get_name(entry.mapped()));
  }
  return lists;
}

int handle_client_hello(SSL* connection, int* /*alert*/, void* /*argument*/) {
  ProtocolNegotiation& negotiation = get_negotiation(connection);
  if (negotiation.choice) return SSL_CLIENT_HELLO_SUCCESS;
  negotiation.offer = parse_protocol_offer(
      find_extension(connection, TLSEXT_TYPE_server_name),
      find_extension(connection, TLSEXT_TYPE_application_layer_protocol_negotiation));
  negotiation.offer.excludes_tls13 = !offers_tls13(connection);
  negotiation.offer.ciphers = list_shared_ciphers(connection);
  if (negotiation.offer.protocols.empty()) return SSL_CLIENT_HELLO_SUCCESS;
  if (negotiation.is_deferred) return SSL_CLIENT_HELLO_RETRY;
  negotiation.choice = negotiation.offer.get_preferred_protocol();
  return SSL_CLIENT_HELLO_SUCCESS;
}

int select_protocol(SSL* connection, const unsigned char** selected, unsigned char* length,
                    const unsigned char* /*offered*/, unsigned /*offered_bytes*/,
                    void* /*argument*/) {
  const std::optional<Bytes>& choice = get_negotiation(connection).choice;
  if (!choice || choice->empty()) return SSL_TLSEXT_ERR_NOACK;
  *selected = reinterpret_cast<const unsigned char*>(choice->data());
  *length = static_cast<unsigned char>(choice->size());
  return SSL_TLSEXT_ERR_OK;
}

}  // namespace

const Bytes& ProtocolOffer::get_preferred_protocol() const {
  const auto protocol = std::ranges::find(protocols, kHttp1Protocol);
  return protocol == protocols.end() ? protocols.front() : *protocol;
}

ProtocolOffer parse_protocol_offer(ByteView server_name_extension, ByteView protocol_extension) {
  ProtocolOffer offer;
  if (server_name_extension.size() > kServerNameOffset)
    offer.server_name = server_name_extension.substr(kServerNameOffset, TLSEXT_MAXLEN_host_name);
  for (std::size_t offset = kListLengthBytes; offset < protocol_extension.size();) {
    const std::size_t length = static_cast<unsigned char>(protocol_extension[offset++]);
    if (length == 0 || length > protocol_extension.size() - offset) return {};
    if (offer.protocols.size() < ProtocolOffer::kMaxProtocolCount)
      offer.protocols.emplace_back(protocol_extension.substr(offset, length));
    offset += length;
  }
  return offer;
}

void enable_protocol_negotiation(SSL_CTX* context) {
  SSL_CTX_set_client_hello_cb(context, handle_client_hello, nullptr);
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
}

}  // namespace tocsin::tls
