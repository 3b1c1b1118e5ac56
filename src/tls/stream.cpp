#include "tls/stream.h"

#include <openssl/buffer.h>
#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

namespace tocsin::tls {
namespace {

constexpr std::size_t kMaxIdleBufferBytes = 8192;
constexpr std::size_t kMaxTicketCount = 64;

using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;

Bio open_text(ByteView text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

// OpenSSL would otherwise prompt on the terminal.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*argument*/) {
  return -1;
}

// SSL_get_servername(3) reports the name of a resumed TLS 1.2 session only if it was accepted.
int accept_server_name(SSL* /*connection*/, int* /*alert*/, void* /*argument*/) {
  return SSL_TLSEXT_ERR_OK;
}

Context create_context(const SSL_METHOD* method) {
  Context context(SSL_CTX_new(method), SSL_CTX_free);
  if (!context) return context;
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  // Clients still resume with tickets, which take no memory here.
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  return context;
}

SSL_CTX* get_client_context() {
  static const Context context = [] {
    Context result = create_context(TLS_client_method());
    if (result) {
      SSL_CTX_set_cert_verify_callback(
          result.get(), [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
    }
    return result;
  }();
  return context.get();
}

Result<> use_certificate_chain(SSL_CTX* context, ByteView text) {
  const Bio bio = open_text(text);
  const auto read_certificate = [&] {
    return Certificate(PEM_read_bio_X509(bio.get(), nullptr, refuse_passphrase, nullptr),
                       X509_free);
  };
  Certificate certificate = read_certificate();
  bool is_valid = certificate && SSL_CTX_use_certificate(context, certificate.get()) == 1;
  while (is_valid && (certificate = read_certificate())) {
    is_valid = SSL_CTX_add1_chain_cert(context, certificate.get()) == 1;
  }
  if (!is_valid || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return make_error("expected a chain of PEM certificates: {}", take_openssl_error());
  }
  ERR_clear_error();
  return {};
}

// OpenSSL invalidates the session of a connection that ends without close_notify, so none is
// shared.
std::shared_ptr<SSL_SESSION> copy_session(const SSL_SESSION* session) {
  return {SSL_SESSION_dup(session), SSL_SESSION_free};
}

// A server that accepts a TLS 1.2 ticket adopts the ID that the client sent (RFC 5077, 3.4).
void renew_session_id(SSL_SESSION* session) {
  std::array<unsigned char, SSL_MAX_SSL_SESSION_ID_LENGTH> session_id{};
  RAND_bytes(session_id.data(), session_id.size());
  SSL_SESSION_set1_id(session, session_id.data(), session_id.size());
}

// Lists the client's groups that the system's policy permits, with the negotiated one first.
std::vector<int> list_shared_groups(SSL* connection) {
  if (SSL_get0_session(connection) == nullptr) return {};  // SSL_get_negotiated_group needs one.
  std::vector<int> groups(std::max(SSL_get_shared_group(connection, -1), 0L));
  for (std::size_t index = 0; index < groups.size(); ++index)
    groups[index] = static_cast<int>(SSL_get_shared_group(connection, static_cast<long>(index)));
  const auto negotiated = std::ranges::find(groups, SSL_get_negotiated_group(connection));
  if (negotiated != groups.end()) std::rotate(groups.begin(), negotiated, negotiated + 1);
  return groups;
}

// A memory BIO never shrinks, and most connections are idle.
void release_large_buffer(BIO* bio) {
  if (BIO_ctrl_pending(bio) != 0) return;
  BUF_MEM* buffer = nullptr;
  BIO_get_mem_ptr(bio, &buffer);
  if (buffer->max <= kMaxIdleBufferBytes) return;
  if (BUF_MEM* empty_buffer = BUF_MEM_new()) BIO_set_mem_buf(bio, empty_buffer, BIO_CLOSE);
}

}  // namespace

Result<Context> create_server_context(const Identity& identity) {
  ERR_clear_error();
  Context context = create_context(TLS_server_method());
  if (!context) return make_error("cannot configure TLS: {}", take_openssl_error());
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_num_tickets(context.get(), 0);  // See Stream::write_plaintext.
  SSL_CTX_set_tlsext_servername_callback(context.get(), accept_server_name);
  enable_protocol_negotiation(context.get());
  TOCSIN_RETURN_IF_ERROR(use_certificate_chain(context.get(), identity.certificate));
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      PEM_read_bio_PrivateKey(open_text(identity.key).get(), nullptr, refuse_passphrase, nullptr),
      EVP_PKEY_free);
  if (!key) return make_error("expected an unencrypted PEM key: {}", take_openssl_error());
  if (SSL_CTX_use_PrivateKey(context.get(), key.get()) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error("the key does not belong to the certificate: {}", take_openssl_error());
  }
  return context;
}

ClientRequest make_client_request(const TlsParameters& parameters, ByteView first_message) {
  const bool implies_http2 =
      parameters.application_protocol.empty() && first_message.starts_with("PRI * HTTP/2.0");
  return {parameters.server_name, implies_http2 ? "h2" : parameters.application_protocol};
}

Stream::Stream(SSL_CTX* context) : connection_(SSL_new(context), SSL_free) {
  Bio input(BIO_new(BIO_s_mem()), BIO_free);
  Bio output(BIO_new(BIO_s_mem()), BIO_free);
  if (connection_ && input && output) {
    SSL_set_bio(connection_.get(), input.release(), output.release());
  } else {
    connection_.reset();
    error_ = take_openssl_error();
  }
}

Stream Stream::accept(const Context& context, bool defers_protocol) {
  Stream stream(context.get());
  if (!stream.connection_) return stream;
  stream.negotiation_ = std::make_unique<ProtocolNegotiation>();
  stream.negotiation_->is_deferred = defers_protocol;
  SSL_set_app_data(stream.connection_.get(), stream.negotiation_.get());
  SSL_set_accept_state(stream.connection_.get());
  return stream;
}

Stream Stream::create_client(const ProtocolOffer& offer) {
  Stream stream(get_client_context());
  SSL* const connection = stream.connection_.get();
  if (connection == nullptr) return stream;
  if (!offer.server_name.empty()) SSL_set_tlsext_host_name(connection, offer.server_name.c_str());
  Bytes list;
  for (const Bytes& name : offer.protocols) {
    if (!name.empty()) list += static_cast<char>(name.size()) + name;
  }
  SSL_set_alpn_protos(connection, reinterpret_cast<const unsigned char*>(list.data()), list.size());
  if (offer.excludes_tls13) SSL_set_max_proto_version(connection, TLS1_2_VERSION);
  if (!offer.ciphers.tls12.empty()) SSL_set_cipher_list(connection, offer.ciphers.tls12.c_str());
  if (!offer.ciphers.tls13.empty()) SSL_set_ciphersuites(connection, offer.ciphers.tls13.c_str());
  SSL_set_connect_state(connection);
  return stream;
}

Stream Stream::connect_with_offer(const ProtocolOffer& offer) {
  Stream stream = create_client(offer);
  stream.withholds_finished_ = true;
  stream.advance_handshake();
  return stream;
}

const ProtocolOffer* Stream::get_pending_offer() const {
  const bool is_pending = negotiation_ && error_.empty() && !negotiation_->choice &&
                          !negotiation_->offer.protocols.empty();
  return is_pending ? &negotiation_->offer : nullptr;
}

Bytes Stream::get_application_protocol() const {
  const unsigned char* protocol = nullptr;
  unsigned length = 0;
  SSL_get0_alpn_selected(connection_.get(), &protocol, &length);
  return {protocol, protocol + length};
}

Stream Stream::connect(const ClientRequest& request, TicketCache* tickets) {
  Stream stream = create_client({request.server_name,
                                 {request.application_protocol},
                                 request.excludes_tls13 || request.is_limited_to_tls12,
                                 request.ciphers});
  SSL* const connection = stream.connection_.get();
  if (connection == nullptr) return stream;
  if (std::vector<int> groups = request.groups; !groups.empty())
    SSL_set1_groups(connection, groups.data(), static_cast<long>(groups.size()));
  if (tickets != nullptr) {
    stream.tickets_ = tickets;
    stream.request_ = request;
    if (const auto ticket = tickets->find(request); ticket != tickets->end() && ticket->second) {
      const auto session = copy_session(ticket->second.get());
      if (session && request.is_limited_to_tls12) renew_session_id(session.get());
      stream.has_offered_ticket_ = SSL_set_session(connection, session.get()) == 1;
    }
  }
  stream.advance_handshake();
  return stream;
}

void Stream::add_ciphertext(ByteView ciphertext) {
  if (!error_.empty() || has_received_close_notify_ || ciphertext.empty()) return;
  if (BIO_write_ex(SSL_get_rbio(connection_.get()), ciphertext.data(), ciphertext.size(),
                   nullptr) != 1) {
    error_ = take_openssl_error();
  }
}

std::size_t Stream::read_plaintext(std::span<char> buffer) {
  advance_handshake();
  // Some servers issue tickets and then fail the handshakes that present them.
  if (tickets_ != nullptr && !is_established_ && !error_.empty() && tickets_->contains(request_))
    tickets_->at(request_) = nullptr;
  if (!is_established_ || !error_.empty()) return 0;
  clear_openssl_errors();
  BIO* const output = SSL_get_wbio(connection_.get());
  const std::size_t output_bytes = BIO_ctrl_pending(output);
  std::size_t total_bytes = 0;
  for (std::size_t length = 0; total_bytes < buffer.size(); total_bytes += length) {
    if (SSL_read_ex(connection_.get(), &buffer[total_bytes], buffer.size() - total_bytes,
                    &length) != 1) {
      handle_failed_call(0);
      break;
    }
    save_ticket();
  }
  // OpenSSL answers each request with a warning, which a peer that never reads could accumulate.
  if (error_.empty() && BIO_ctrl_pending(output) > output_bytes &&
      SSL_version(connection_.get()) < TLS1_3_VERSION) {
    error_ = "the peer requested renegotiation";
  }
  release_large_buffer(SSL_get_rbio(connection_.get()));
  return total_bytes;
}

Bytes Stream::decrypt(ByteView ciphertext) {
  add_ciphertext(ciphertext);
  Bytes plaintext;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> buffer;
  for (std::size_t length = buffer.size(); length == buffer.size();) {
    length = read_plaintext(buffer);
    plaintext.append(buffer.data(), length);
  }
  return plaintext;
}

void Stream::write_plaintext(ByteView plaintext) {
  if (!error_.empty() || plaintext.empty()) return;
  if (!is_established_) {
    unsent_plaintext_ += plaintext;
    return;
  }
  // A client that never reads would reset the connection by closing it with a ticket unread, and so
  // discard its own unsent data. The TLS 1.3 ticket therefore precedes the first plain text.
  if (!std::exchange(has_written_plaintext_, true) && SSL_is_server(connection_.get()) == 1)
    SSL_new_session_ticket(connection_.get());
  if (std::size_t length = 0;
      SSL_write_ex(connection_.get(), plaintext.data(), plaintext.size(), &length) != 1) {
    error_ = take_openssl_error();
  }
}

void Stream::end_output() {
  if (is_established_ && error_.empty() && SSL_shutdown(connection_.get()) < 0) ERR_clear_error();
}

bool Stream::is_finished_withheld() const {
  char first_byte = 0;
  return withholds_finished_ && error_.empty() &&
         SSL_get_finished(connection_.get(), &first_byte, sizeof(first_byte)) > 0;
}

Bytes Stream::take_ciphertext() {
  if (!connection_ || is_finished_withheld()) return {};
  BIO* const output = SSL_get_wbio(connection_.get());
  Bytes ciphertext(BIO_ctrl_pending(output), '\0');
  if (ciphertext.empty()) return ciphertext;
  BIO_read(output, ciphertext.data(), static_cast<int>(ciphertext.size()));
  release_large_buffer(output);
  return ciphertext;
}

// Only that message gives a client the server's signature algorithms.
bool Stream::has_certificate_request() const {
  return SSL_get_sigalgs(connection_.get(), -1, nullptr, nullptr, nullptr, nullptr, nullptr) > 0;
}

TlsParameters Stream::get_parameters() const {
  const char* name = SSL_get_servername(connection_.get(), TLSEXT_NAMETYPE_host_name);
  return {name == nullptr ? "" : name, get_application_protocol()};
}

ClientRequest Stream::get_client_request() const {
  TlsParameters parameters = get_parameters();
  return {.server_name = std::move(parameters.server_name),
          .application_protocol = std::move(parameters.application_protocol),
          .groups = list_shared_groups(connection_.get()),
          .excludes_tls13 = SSL_version(connection_.get()) < TLS1_3_VERSION,
          .ciphers = negotiation_->offer.ciphers};
}

void Stream::advance_handshake() {
  if (is_established_ || !error_.empty()) return;
  clear_openssl_errors();
  if (const int result = SSL_do_handshake(connection_.get()); result != 1) {
    return handle_failed_call(result);
  }
  is_established_ = true;
  write_plaintext(std::exchange(unsent_plaintext_, {}));
}

void Stream::save_ticket() {
  TicketCache* const tickets = std::exchange(tickets_, nullptr);
  if (tickets == nullptr || (tickets->contains(request_) && !tickets->at(request_))) return;
  const SSL_SESSION* const session = SSL_get0_session(connection_.get());
  tickets->erase(request_);
  if ((SSL_version(connection_.get()) < TLS1_3_VERSION && !request_.is_limited_to_tls12) ||
      SSL_SESSION_has_ticket(session) == 0)
    return;
  if (tickets->size() == kMaxTicketCount) tickets->clear();
  if (auto copy = copy_session(session)) tickets->emplace(std::move(request_), std::move(copy));
}

void Stream::handle_failed_call(int result) {
  const int code = SSL_get_error(connection_.get(), result);
  if (code == SSL_ERROR_ZERO_RETURN) {
    has_received_close_notify_ = true;
  } else if (code != SSL_ERROR_WANT_READ && code != SSL_ERROR_WANT_CLIENT_HELLO_CB) {
    error_ = take_openssl_error();
  }
}

}  // namespace tocsin::tls
