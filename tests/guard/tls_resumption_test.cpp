#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "tests/support/result_matchers.h"
#include "tls/stream.h"

namespace tocsin {
namespace {

class TlsResumptionTest : public testing::Test {
 protected:
  // Returns what the client receives of a greeting. Neither side sends close_notify.
  Bytes run_session(const std::string& server_name = "depot.test") {
    tls::Stream client =
        tls::Stream::connect({server_name, "", is_limited_to_tls12_, groups_}, &tickets_);
    tls::Stream server = tls::Stream::accept(context_);
    server.write_plaintext("hello");
    Bytes greeting;
    for (int round = 0; round < 3; ++round) {
      std::ignore = server.decrypt(client.take_ciphertext());
      greeting += client.decrypt(server.take_ciphertext());
    }
    received_server_name_ = server.get_client_request().server_name;
    received_groups_ = server.get_client_request().groups;
    return greeting;
  }

  tls::Context context_ =
      require_value(tls::create_server_context(require_value(tls::generate_identity())));
  tls::TicketCache tickets_;
  bool is_limited_to_tls12_ = false;
  std::vector<int> groups_;
  std::vector<int> received_groups_;
  std::string received_server_name_;
};

TEST_F(TlsResumptionTest, resumes_only_for_the_same_server_name) {
  for (const char* name : {"a.test", "a.test", "b.test", "a.test"})
    EXPECT_EQ(run_session(name), "hello");
  EXPECT_EQ(SSL_CTX_sess_hits(context_.get()), 2);
}

TEST_F(TlsResumptionTest,
       reports_the_permitted_groups_of_the_client_with_the_negotiated_one_first) {
  SSL_CTX_set1_groups_list(context_.get(), "P-384:P-256");
  SSL_CTX_set_options(context_.get(), SSL_OP_CIPHER_SERVER_PREFERENCE);
  groups_ = {NID_X9_62_prime256v1, NID_secp521r1, NID_secp384r1};
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(run_session(), "hello");
    EXPECT_EQ(received_groups_, (std::vector{NID_X9_62_prime256v1, NID_secp384r1}));
  }
  EXPECT_EQ(SSL_CTX_sess_hits(context_.get()), 1);
}

TEST_F(TlsResumptionTest, sends_nothing_after_the_handshake_until_there_is_plain_text) {
  tls::Stream client = tls::Stream::connect({});
  tls::Stream server = tls::Stream::accept(context_);
  std::ignore = server.decrypt(client.take_ciphertext());
  std::ignore = client.decrypt(server.take_ciphertext());
  client.write_plaintext("record");
  EXPECT_EQ(server.decrypt(client.take_ciphertext()), "record");
  EXPECT_EQ(server.take_ciphertext(), "");
}

TEST_F(TlsResumptionTest, shares_no_session_id_of_an_earlier_version) {
  SSL_CTX_set_max_proto_version(context_.get(), TLS1_2_VERSION);
  for (int index = 0; index < 2; ++index) EXPECT_EQ(run_session(), "hello");
  EXPECT_EQ(SSL_CTX_sess_hits(context_.get()), 0);
}

TEST_F(TlsResumptionTest, resumes_an_earlier_version_on_request) {
  is_limited_to_tls12_ = true;
  for (int index = 0; index < 3; ++index) EXPECT_EQ(run_session(), "hello");
  EXPECT_EQ(SSL_CTX_sess_hits(context_.get()), 2);
}

TEST_F(TlsResumptionTest, stops_resuming_once_a_ticket_has_failed_a_handshake) {
  // Without a session ID context, this makes resumption a fatal error.
  SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER, nullptr);
  EXPECT_EQ(run_session(), "hello");
  run_session();
  for (int index = 0; index < 3; ++index) EXPECT_EQ(run_session(), "hello");
}

TEST_F(TlsResumptionTest, keeps_the_server_name_of_a_resumed_earlier_version) {
  is_limited_to_tls12_ = true;
  for (int index = 0; index < 2; ++index) run_session();
  EXPECT_EQ(SSL_CTX_sess_hits(context_.get()), 1);
  EXPECT_EQ(received_server_name_, "depot.test");
}

// A server stream with an established TLS 1.2 connection to a plain OpenSSL client.
class TlsServerTest : public TlsResumptionTest {
 protected:
  void SetUp() override {
    SSL_set_max_proto_version(client_.get(), TLS1_2_VERSION);
    SSL_set_bio(client_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(client_.get());
    for (int round = 0; round < 3; ++round) exchange_handshake_messages();
    ASSERT_TRUE(server_.is_established());
  }

  void exchange_handshake_messages() {
    SSL_do_handshake(client_.get());
    Bytes request(BIO_ctrl_pending(SSL_get_wbio(client_.get())), '\0');
    BIO_read(SSL_get_wbio(client_.get()), request.data(), static_cast<int>(request.size()));
    std::ignore = server_.decrypt(request);
    const Bytes reply = server_.take_ciphertext();
    BIO_write(SSL_get_rbio(client_.get()), reply.data(), static_cast<int>(reply.size()));
  }

  tls::Context client_context_{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  std::unique_ptr<SSL, void (*)(SSL*)> client_{SSL_new(client_context_.get()), SSL_free};
  tls::Stream server_ = tls::Stream::accept(context_);
};

TEST_F(TlsServerTest, fails_when_the_client_requests_renegotiation) {
  ASSERT_EQ(SSL_renegotiate(client_.get()), 1);
  exchange_handshake_messages();
  EXPECT_EQ(server_.get_error(), "the peer requested renegotiation");
}

TEST_F(TlsServerTest, ignores_an_earlier_error_of_the_thread) {
  ERR_raise(ERR_LIB_USER, ERR_R_INTERNAL_ERROR);
  EXPECT_EQ(server_.decrypt(""), "");
  EXPECT_EQ(server_.get_error(), "");
}

}  // namespace
}  // namespace tocsin
