#pragma once

#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <map>
#include <sstream>
#include <vector>

#include "tls/captured_connection.h"
#include "tls/stream.h"

namespace tocsin::tls {

// What one side has sent in one write.
struct Flight {
  bool is_input = false;
  Bytes bytes;
};

struct SuiteChoice {
  int version = TLS1_3_VERSION;
  std::string name;
  bool encrypts_then_authenticates = true;
};

// A client and a server of OpenSSL in memory. The server's key log is the secret source.
class RecordedConnection final : public SecretSource {
 public:
  explicit RecordedConnection(const SuiteChoice& suite)
      : client_context_(create_context(suite)), server_context_(create_context(suite)) {
    static EVP_PKEY* const key = EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256");
    SSL_CTX* const server = server_context_.get();
    SSL_CTX_use_certificate(server, create_self_signed_certificate(key).get());
    SSL_CTX_use_PrivateKey(server, key);
    SSL_CTX_set_max_early_data(server, 1024);
    SSL_CTX_set_keylog_callback(server, &record_secret);
    SSL_CTX_set_alpn_select_cb(server, &select_last_protocol, nullptr);
    reconnect();
  }

  // Starts a new connection, which resumes the previous session if there is one.
  void reconnect() {
    SSL* const client = SSL_new(client_context_.get());
    if (client_) {
      SSL_shutdown(client_.get());
      SSL_shutdown(server_.get());
      SSL_set_session(client, SSL_get_session(client_.get()));
    }
    client_.reset(client);
    server_.reset(SSL_new(server_context_.get()));
    for (SSL* side : {client_.get(), server_.get()})
      SSL_set_bio(side, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_app_data(server_.get(), this);
    SSL_set_connect_state(client);
    SSL_set_accept_state(server_.get());
    SSL_set_tlsext_host_name(client, "depot.test");
    SSL_set_alpn_protos(client, reinterpret_cast<const unsigned char*>("\2h2\3xyz"), 7);
    flights.clear();
    secrets = {};
  }

  void complete_handshake() {
    for (int count = 0; count < 4; ++count) {
      advance_side(get_client());
      advance_side(get_server());
    }
  }
  // Returns whether the server has accepted it.
  bool send_early_data(ByteView data) {
    std::array<char, 1024> buffer{};
    std::size_t length = 0;
    SSL_write_early_data(get_client(), data.data(), data.size(), &length);
    transfer_output(get_client());
    while (SSL_read_early_data(get_server(), buffer.data(), buffer.size(), &length) ==
           SSL_READ_EARLY_DATA_SUCCESS) {
    }
    transfer_output(get_server());
    SSL_do_handshake(get_client());
    transfer_output(get_client());
    const bool is_accepted = SSL_get_early_data_status(get_server()) == SSL_EARLY_DATA_ACCEPTED;
    if (is_accepted) SSL_read_early_data(get_server(), buffer.data(), buffer.size(), &length);
    SSL_do_handshake(get_server());
    return is_accepted;
  }
  void send_request(ByteView data) { send_data(get_client(), data); }
  void send_reply(ByteView data) { send_data(get_server(), data); }
  // Lets one side read its input and answer.
  void advance_side(SSL* side) {
    std::array<char, 16384> buffer{};
    while (SSL_read(side, buffer.data(), buffer.size()) > 0) {
    }
    transfer_output(side);
  }

  [[nodiscard]] SSL* get_client() const { return client_.get(); }
  [[nodiscard]] SSL* get_server() const { return server_.get(); }

  SessionSecrets find_secrets(ByteView client_random, ByteView server_random) override {
    const bool is_known = client_random == client_random_ &&
                          (server_random.empty() || server_random == secrets.server_random);
    return is_known ? secrets : SessionSecrets();
  }
  std::size_t& get_search_budget() override { return search_budget_bytes; }

  std::vector<Flight> flights;
  SessionSecrets secrets;
  std::size_t search_budget_bytes = std::size_t{64} << 20;

 private:
  static Context create_context(const SuiteChoice& suite) {
    Context context(SSL_CTX_new(TLS_method()), &SSL_CTX_free);
    SSL_CTX_set_security_level(context.get(), 0);
    SSL_CTX_set_min_proto_version(context.get(), suite.version);
    SSL_CTX_set_max_proto_version(context.get(), suite.version);
    if (!suite.encrypts_then_authenticates)
      SSL_CTX_set_options(context.get(), SSL_OP_NO_ENCRYPT_THEN_MAC);
    (suite.version == TLS1_3_VERSION ? SSL_CTX_set_ciphersuites : SSL_CTX_set_cipher_list)(
        context.get(), suite.name.c_str());
    return context;
  }

  static int select_last_protocol(SSL* /*server*/, const unsigned char** selected,
                                  unsigned char* length, const unsigned char* offered,
                                  unsigned offered_bytes, void* /*argument*/) {
    *length = 3;
    *selected = offered + offered_bytes - *length;
    return SSL_TLSEXT_ERR_OK;
  }

  static void record_secret(const SSL* server, const char* line) {
    static const std::map<std::string, Bytes SessionSecrets::*> members = {
        {"CLIENT_RANDOM", &SessionSecrets::master_secret},
        {"CLIENT_EARLY_TRAFFIC_SECRET", &SessionSecrets::client_early_secret},
        {"CLIENT_HANDSHAKE_TRAFFIC_SECRET", &SessionSecrets::client_handshake_secret},
        {"SERVER_HANDSHAKE_TRAFFIC_SECRET", &SessionSecrets::server_handshake_secret},
        {"CLIENT_TRAFFIC_SECRET_0", &SessionSecrets::client_application_secret},
        {"SERVER_TRAFFIC_SECRET_0", &SessionSecrets::server_application_secret}};
    std::string label;
    std::string random;
    std::string secret;
    std::istringstream(line) >> label >> random >> secret;
    if (!members.contains(label)) return;
    auto& self = *static_cast<RecordedConnection*>(SSL_get_app_data(server));
    self.client_random_ = decode_hex(random).value();
    self.secrets.*members.at(label) = decode_hex(secret).value();
    self.secrets.server_random.resize(kRandomBytes);
    SSL_get_server_random(
        server, reinterpret_cast<unsigned char*>(self.secrets.server_random.data()), kRandomBytes);
  }

  [[nodiscard]] SSL* get_peer(const SSL* side) const {
    return side == get_client() ? get_server() : get_client();
  }

  void transfer_output(SSL* side) {
    Bytes bytes(BIO_ctrl_pending(SSL_get_wbio(side)), '\0');
    if (bytes.empty()) return;
    BIO_read(SSL_get_wbio(side), bytes.data(), static_cast<int>(bytes.size()));
    BIO_write(SSL_get_rbio(get_peer(side)), bytes.data(), static_cast<int>(bytes.size()));
    flights.push_back({side == get_client(), std::move(bytes)});
  }

  void send_data(SSL* side, ByteView data) {
    SSL_write(side, data.data(), static_cast<int>(data.size()));
    transfer_output(side);
    advance_side(get_peer(side));
  }

  using Connection = std::unique_ptr<SSL, decltype(&SSL_free)>;

  Context client_context_;
  Context server_context_;
  Connection client_{nullptr, &SSL_free};
  Connection server_{nullptr, &SSL_free};
  Bytes client_random_;
};

}  // namespace tocsin::tls
