#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/tls_parameters.h"
#include "tls/identity.h"
#include "tls/protocol_offer.h"

struct ssl_session_st;

// TLS between a service and its clients, without I/O. Peer links use src/transport.
namespace tocsin::tls {

// Copies share the context. A stream keeps its context alive.
using Context = std::shared_ptr<SSL_CTX>;

// Accepts TLS 1.2 and later, and requests no client certificate.
[[nodiscard]] Result<Context> create_server_context(const Identity& identity);

// What a client asks for. Empty members are not sent.
struct ClientRequest {
  std::string server_name;
  Bytes application_protocol;
  // For replicas. TLS 1.2 resumes without a key exchange, and here with a new session ID each time.
  bool is_limited_to_tls12 = false;
  // Key exchange groups as NIDs, preferred first. Empty selects those of the system's policy.
  std::vector<int> groups;
  bool excludes_tls13 = false;  // Unlike is_limited_to_tls12, it enables no resumption.
  CipherLists ciphers;

  auto operator<=>(const ClientRequest&) const = default;  // NOLINT(modernize-use-nullptr)
};

// One server's latest TLS 1.3 ticket for each request, at most 64. Resuming saves the certificate's
// parsing, the signature and its check. A ticket is kept only if it preceded all plain text from
// the server. Earlier versions resume only on request, because a service may identify clients by
// their session ID. A null entry turns resumption off.
using TicketCache = std::map<ClientRequest, std::shared_ptr<ssl_session_st>>;

// Without an application protocol in `parameters`, an HTTP/2 preface in first_message selects h2.
[[nodiscard]] ClientRequest make_client_request(const TlsParameters& parameters,
                                                ByteView first_message);

// One end of a connection. After each call, send what take_ciphertext returns. Not thread-safe.
class Stream {
 public:
  // With defers_protocol, the handshake of a client that offers application protocols pauses until
  // select_protocol. Otherwise the stream takes ProtocolOffer::get_preferred_protocol.
  [[nodiscard]] static Stream accept(const Context& context, bool defers_protocol = false);
  // Does not authenticate the server, so it is only for private ports of this host.
  // `tickets` must outlive the stream.
  [[nodiscard]] static Stream connect(const ClientRequest& request, TicketCache* tickets = nullptr);
  // Lets the server choose among several application protocols. The flight with the Finished
  // message is withheld until release_finished, so the server's handshake is not complete before.
  [[nodiscard]] static Stream connect_with_offer(const ProtocolOffer& offer);

  // Null unless the handshake has paused.
  [[nodiscard]] const ProtocolOffer* get_pending_offer() const;
  // An empty name selects none. The next advance_handshake continues.
  void select_protocol(Bytes name) { negotiation_->choice = std::move(name); }
  [[nodiscard]] Bytes get_application_protocol() const;

  [[nodiscard]] bool is_finished_withheld() const;
  void release_finished() { withholds_finished_ = false; }

  void add_ciphertext(ByteView ciphertext);
  void advance_handshake();
  // Advances the handshake and decrypts. More may be available only if the buffer was filled.
  [[nodiscard]] std::size_t read_plaintext(std::span<char> buffer);
  // add_ciphertext, and then all the plain text that is available.
  [[nodiscard]] Bytes decrypt(ByteView ciphertext);
  // Plain text waits for the end of the handshake.
  void write_plaintext(ByteView plaintext);
  // Sends close_notify, if the handshake is complete. Input can still be read.
  void end_output();
  [[nodiscard]] Bytes take_ciphertext();

  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] bool has_failed_to_resume() const {
    return has_offered_ticket_ && !is_established_ && !error_.empty();
  }
  [[nodiscard]] bool has_received_close_notify() const { return has_received_close_notify_; }
  // For a client, which never has a certificate.
  [[nodiscard]] bool has_certificate_request() const;
  // Not empty once the stream has failed. It then transfers no more plain text.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  // These two are for an established stream from accept().
  [[nodiscard]] TlsParameters get_parameters() const;
  [[nodiscard]] ClientRequest get_client_request() const;

 private:
  explicit Stream(SSL_CTX* context);
  [[nodiscard]] static Stream create_client(const ProtocolOffer& offer);
  void save_ticket();
  void handle_failed_call(int result);

  std::unique_ptr<SSL, void (*)(SSL*)> connection_;
  std::unique_ptr<ProtocolNegotiation> negotiation_;  // Only for a stream from accept().
  TicketCache* tickets_ = nullptr;  // Null once no ticket of this stream can be saved.
  ClientRequest request_;
  Bytes unsent_plaintext_;
  std::string error_;
  bool is_established_ = false;
  bool has_offered_ticket_ = false;
  bool withholds_finished_ = false;
  bool has_written_plaintext_ = false;
  bool has_received_close_notify_ = false;
};

}  // namespace tocsin::tls
