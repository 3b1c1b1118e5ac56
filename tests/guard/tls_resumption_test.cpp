#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "tests/support/result_matchers.h"
#include "tls/stream.h"

namespace tocsin {
namespace {

class TlsResumptionTest : public testing::Test {
 protected:
  // Returns what the client receives of a greeting. Neither side sends close_notify.
  Bytes run_session(const std::string& server_name = "depot.test") {
    tls::Stream client = tls::Stream::connect({server_name, "", is_limited_to_tls12_}, &tickets_);
    tls::Stream server = tls::Stream::accept(context_);
    server.write_plaintext("hello");
    Bytes greeting;
    for (int round = 0; round < 3; ++round) {
      std::ignore = server.decrypt(client.take_ciphertext());
      greeting += client.decrypt(server.take_ciphertext());
    }
    return greeting;
  }

  tls::Context context_ =
      require_value(tls::create_server_context(require_value(tls::generate_identity())));
  tls::TicketCache tickets_;
  bool is_limited_to_tls12_ = false;
};

TEST_F(TlsResumptionTest, resumes_only_for_the_same_server_name) {
  for (const char* name : {"a.test", "a.test", "b.test", "a.test"})
    EXPECT_EQ(run_session(name), "hello");
  EXPECT_EQ(SSL_CTX_sess_hits(context_.get()), 2);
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

}  // namespace
}  // namespace tocsin
