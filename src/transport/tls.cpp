#include "transport/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <array>
#include <utility>

#include "tls/identity.h"
#include "transport/tls_algorithms.h"

namespace tocsin {
namespace {

constexpr std::array<unsigned char, 6> kName{'t', 'o', 'c', 's', 'i', 'n'};

// Returns null on failure, after which the handshake uses signatures.
SSL_SESSION* create_key_session(SSL* connection, const PreSharedKey& key) {
  constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};
  SSL_SESSION* session = SSL_SESSION_new();
  if (session != nullptr &&
      SSL_SESSION_set1_master_key(session, key.secret.data(), key.secret.size()) == 1 &&
      SSL_SESSION_set1_id_context(session, kName.data(), kName.size()) == 1 &&
      SSL_SESSION_set_cipher(session, SSL_CIPHER_find(connection, kAes128GcmSha256.data())) == 1 &&
      SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1) {
    return session;
  }
  SSL_SESSION_free(session);
  return nullptr;
}

std::string take_openssl_error() {
  const auto error_code = ERR_peek_error();
  std::string reason = tls::take_openssl_error();
  if (ERR_GET_REASON(error_code) == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE) {
    return "the peer rejected this host's key: its roster does not list the key, or lists another "
           "host at this address";
  }
  return reason;
}

}  // namespace

Result<TlsContext> TlsContext::create(const PrivateKey& host_key) {
  TlsContext result;
  result.context_.reset(SSL_CTX_new_ex(get_tls_library_context(), nullptr, TLS_method()),
                        SSL_CTX_free);
  SSL_CTX* context = result.context_.get();
  const tls::Certificate certificate =
      tls::create_self_signed_certificate(host_key.get_openssl_key());
  // SSL_CTX_new_ex has applied the system's policy for arbitrary servers. The peer protocol has one
  // fixed set of algorithms, so this overrides every setting that can exclude one of them.
  if (context != nullptr) {
    constexpr int kSecurityLevel = 2;  // Debian's default.
    SSL_CTX_set_security_level(context, kSecurityLevel);
    SSL_CTX_clear_options(context, SSL_OP_NO_TLSv1_3);
  }
  const bool is_configured =
      context != nullptr && certificate &&
      SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
      SSL_CTX_set1_client_sigalgs_list(context, "ed25519") == 1 &&
      SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
      SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
      SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1 &&
      SSL_CTX_set_num_tickets(context, 0) == 1 &&
      SSL_CTX_set_session_id_context(context, kName.data(), kName.size()) == 1 &&
      SSL_CTX_use_certificate(context, certificate.get()) == 1 &&
      SSL_CTX_use_PrivateKey(context, host_key.get_openssl_key()) == 1;
  if (!is_configured) {
    return make_error("cannot configure TLS: {}", take_openssl_error());
  }
  constexpr long max_certificate_bytes = 2048;
  SSL_CTX_set_max_cert_list(context, max_certificate_bytes);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Replaces chain validation only. OpenSSL still checks the CertificateVerify signature.
  SSL_CTX_set_cert_verify_callback(context, TlsSession::verify_certificate, nullptr);
  SSL_CTX_set_psk_use_session_callback(context, TlsSession::offer_pre_shared_key);
  SSL_CTX_set_psk_find_session_callback(context, TlsSession::find_pre_shared_key);
  return result;
}

void TlsSession::Deleter::operator()(SSL* connection) const { SSL_free(connection); }

Result<std::unique_ptr<TlsSession>> TlsSession::create(
    const TlsContext& context, TlsRole role, KeyVerifier key_verifier,
    const std::optional<PublicKey>& expected_peer_key) {
  std::unique_ptr<TlsSession> session(new TlsSession());
  session->key_verifier_ = std::move(key_verifier);
  session->resumption_cache_ = context.resumption_cache_;
  session->connection_.reset(SSL_new(context.context_.get()));
  SSL* connection = session->connection_.get();
  BIO* bio = connection != nullptr ? BIO_new(get_bio_method()) : nullptr;
  if (bio == nullptr) {
    return make_error("cannot create a TLS session: {}", take_openssl_error());
  }
  BIO_set_data(bio, session.get());
  BIO_set_init(bio, 1);
  SSL_set_bio(connection, bio, bio);
  if (role == TlsRole::Server) {
    SSL_set_accept_state(connection);
    return session;
  }
  if (const auto* entry = expected_peer_key
                              ? context.resumption_cache_->find_by_peer(*expected_peer_key)
                              : nullptr) {
    session->resumption_entry_ = *entry;
  }
  ERR_clear_error();
  TOCSIN_RETURN_IF_ERROR(session->check_return_value(SSL_connect(connection)));
  return session;
}

Result<ByteView> TlsSession::decrypt_record(ByteView& ciphertext, std::span<char> buffer) {
  input_ = ciphertext;
  std::size_t byte_count = 0;
  tls::clear_openssl_errors();
  const int return_value =
      is_authenticated_ ? SSL_read_ex(connection_.get(), buffer.data(), buffer.size(), &byte_count)
                        : SSL_do_handshake(connection_.get());
  ciphertext = std::exchange(input_, {});
  TOCSIN_RETURN_IF_ERROR(check_return_value(return_value));
  has_incomplete_record_ = return_value != 1;
  if (!is_authenticated_ && return_value == 1) {
    TOCSIN_RETURN_IF_ERROR(finish_handshake());
    is_authenticated_ = true;
  }
  return ByteView(buffer.data(), byte_count);
}

bool TlsSession::is_resumed() const { return SSL_session_reused(connection_.get()) == 1; }

Result<> TlsSession::finish_handshake() {
  const auto entry = std::exchange(resumption_entry_, {});
  if (is_resumed()) {
    if (!entry) return make_error("TLS: the session was resumed without a known key");
    peer_key_ = entry->peer_key;
    return key_verifier_(peer_key_);  // The roster may have changed.
  }
  constexpr std::string_view kLabel = "EXPORTER-tocsin-resumption";
  std::array<PreSharedKey, 2> keys{};  // For dials by this session's client, and by its server.
  if (SSL_export_keying_material(connection_.get(), reinterpret_cast<unsigned char*>(keys.data()),
                                 sizeof(keys), kLabel.data(), kLabel.size(), nullptr, 0, 0) == 1) {
    const std::size_t own_index = SSL_is_server(connection_.get());
    resumption_cache_->add_entry({peer_key_, keys[own_index], keys[1 - own_index]});
  }
  return {};
}

Result<> TlsSession::encrypt_bytes(ByteView plaintext) {
  std::size_t byte_count = 0;
  tls::clear_openssl_errors();
  return check_return_value(
      SSL_write_ex(connection_.get(), plaintext.data(), plaintext.size(), &byte_count));
}

Bytes TlsSession::take_output() { return std::exchange(output_, {}); }

Result<> TlsSession::check_return_value(int return_value) {
  if (return_value == 1 || SSL_get_error(connection_.get(), return_value) == SSL_ERROR_WANT_READ) {
    return {};
  }
  return make_error("TLS: {}", key_rejection_.value_or(take_openssl_error()));
}

// OpenSSL's memory BIOs keep their peak capacity, and asio::ssl::stream keeps four 17 KiB buffers
// per link. This BIO reads from the caller's buffer and appends to output_.
const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tocsin");
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return method;
  }();
  return shared_method;
}

int TlsSession::read_input(BIO* bio, char* buffer, std::size_t capacity, std::size_t* byte_count) {
  ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  *byte_count = input.copy(buffer, capacity);
  if (*byte_count == 0) {
    BIO_set_retry_read(bio);
    return 0;
  }
  input.remove_prefix(*byte_count);
  return 1;
}

int TlsSession::write_output(BIO* bio, const char* data, std::size_t size,
                             std::size_t* byte_count) {
  static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(data, size);
  *byte_count = size;
  return 1;
}

TlsSession& TlsSession::get_session(const SSL* connection) {
  return *static_cast<TlsSession*>(BIO_get_data(SSL_get_rbio(connection)));
}

int TlsSession::offer_pre_shared_key(SSL* connection, const EVP_MD* /*digest*/,
                                     const unsigned char** identity, std::size_t* identity_bytes,
                                     SSL_SESSION** key) {
  *key = nullptr;
  if (const auto& entry = get_session(connection).resumption_entry_) {
    *identity = entry->outbound.identity.data();
    *identity_bytes = entry->outbound.identity.size();
    *key = create_key_session(connection, entry->outbound);
  }
  return 1;
}

// OpenSSL uses the first identity that this function knows, and checks that the dialler has its
// key.
int TlsSession::find_pre_shared_key(SSL* connection, const unsigned char* identity,
                                    std::size_t identity_bytes, SSL_SESSION** key) {
  TlsSession& session = get_session(connection);
  const auto* entry =
      session.resumption_cache_->find_by_inbound_identity({identity, identity_bytes});
  // A key that is no longer acceptable gets its TLS alert from the handshake with signatures.
  if (entry != nullptr && !session.key_verifier_(entry->peer_key)) entry = nullptr;
  session.resumption_entry_ = entry != nullptr ? std::optional(*entry) : std::nullopt;
  *key = entry != nullptr ? create_key_session(connection, entry->inbound) : nullptr;
  return 1;
}

int TlsSession::verify_certificate(X509_STORE_CTX* store_context, void* /*unused*/) {
  const auto* connection = static_cast<SSL*>(
      X509_STORE_CTX_get_ex_data(store_context, SSL_get_ex_data_X509_STORE_CTX_idx()));
  TlsSession* session = &get_session(connection);
  const auto key =
      PublicKey::from_openssl_key(X509_get0_pubkey(X509_STORE_CTX_get0_cert(store_context)));
  const Result<> verdict = key.and_then(session->key_verifier_);
  if (!verdict) {
    session->key_rejection_ = verdict.error().message;
    X509_STORE_CTX_set_error(store_context, X509_V_ERR_CERT_REJECTED);
    return 0;
  }
  session->peer_key_ = *key;
  return 1;
}

}  // namespace tocsin
