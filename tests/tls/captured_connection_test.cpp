#include "tls/captured_connection.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <random>

#include "tests/tls/recorded_connection.h"

namespace tocsin::tls {
namespace {

const std::vector<SuiteChoice> kAeadSuites = {{TLS1_3_VERSION, "TLS_AES_128_GCM_SHA256"},
                                              {TLS1_3_VERSION, "TLS_AES_256_GCM_SHA384"},
                                              {TLS1_3_VERSION, "TLS_CHACHA20_POLY1305_SHA256"},
                                              {TLS1_3_VERSION, "TLS_AES_128_CCM_SHA256"},
                                              {TLS1_3_VERSION, "TLS_AES_128_CCM_8_SHA256"},
                                              {TLS1_2_VERSION, "ECDHE-ECDSA-CHACHA20-POLY1305"},
                                              {TLS1_2_VERSION, "ECDHE-ECDSA-AES256-CCM"}};
// After a gap, these decrypt without authentication.
const std::vector<SuiteChoice> kExplicitNonceSuites = {
    {TLS1_2_VERSION, "ECDHE-ECDSA-AES128-GCM-SHA256"},
    {TLS1_2_VERSION, "ECDHE-ECDSA-AES256-GCM-SHA384"},
    {TLS1_2_VERSION, "ECDHE-ECDSA-ARIA128-GCM-SHA256"},
    {TLS1_2_VERSION, "ECDHE-ECDSA-AES256-SHA384"},
    {TLS1_2_VERSION, "ECDHE-ECDSA-AES128-SHA", false},
    {TLS1_1_VERSION, "ECDHE-ECDSA-AES256-SHA"}};
const SuiteChoice& kGcmSuite = kAeadSuites[1];
const SuiteChoice& kChaChaSuite = kAeadSuites[2];

std::vector<SuiteChoice> list_all_suites() {
  std::vector<SuiteChoice> suites = kAeadSuites;
  suites.insert(suites.end(), kExplicitNonceSuites.begin(), kExplicitNonceSuites.end());
  return suites;
}

// Collects what a CapturedConnection returns.
struct Decryption {
  explicit Decryption(SecretSource& secrets) : connection(secrets) {}

  void add_flight(const Flight& flight) {
    if (flight.is_input) connection.add_input(flight.bytes);
    if (!flight.is_input) output += connection.decrypt_output(flight.bytes).value_or("");
    read_input();
  }
  void add_flights(std::span<const Flight> flights) {
    for (const Flight& flight : flights) add_flight(flight);
  }
  void read_input() {
    while (const std::optional<StreamPart> part = connection.read_input()) {
      has_ordered_parts &= part->end_offset > std::exchange(end_offset, part->end_offset);
      has_gap |= part->kind == StreamPart::Kind::Undecryptable;
      if (part->kind == StreamPart::Kind::Plaintext) records.push_back(part->plaintext);
      input += part->plaintext;
    }
  }

  CapturedConnection connection;
  std::vector<Bytes> records;
  Bytes input;
  Bytes output;
  std::int64_t end_offset = 0;
  bool has_gap = false;
  bool has_ordered_parts = true;
};

// Keeps only the flights before first_index and from end_index on.
void add_flights_with_gap(Decryption& decryption, std::span<const Flight> flights,
                          std::size_t first_index, std::size_t end_index) {
  decryption.add_flights(flights.first(first_index));
  std::size_t missing_bytes = 0;
  for (const Flight& flight : flights.subspan(first_index, end_index - first_index))
    missing_bytes += flight.is_input ? flight.bytes.size() : 0;
  decryption.connection.add_input_gap(missing_bytes);
  decryption.add_flights(flights.subspan(end_index));
}

class CapturedSuite : public testing::TestWithParam<SuiteChoice> {
 protected:
  RecordedConnection peers_{GetParam()};
  Decryption decryption_{peers_};
};

INSTANTIATE_TEST_SUITE_P(Suites, CapturedSuite, testing::ValuesIn(list_all_suites()),
                         [](const auto& parameter) {
                           std::string name = parameter.param.name;
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

TEST_P(CapturedSuite, decrypts_a_resumed_session_with_its_parameters) {
  peers_.complete_handshake();
  peers_.reconnect();
  peers_.complete_handshake();
  ASSERT_TRUE(SSL_session_reused(peers_.get_server()));
  peers_.send_reply("greeting");
  peers_.send_request("request");
  decryption_.add_flights(peers_.flights);
  EXPECT_EQ(decryption_.input, "request");
  EXPECT_EQ(decryption_.output, "greeting");
  EXPECT_FALSE(decryption_.has_gap);
  EXPECT_EQ(decryption_.connection.get_parameters(), (TlsParameters{"depot.test", "xyz"}));
}

TEST_P(CapturedSuite, resumes_inside_a_long_connection_from_the_start_of_the_hellos) {
  peers_.complete_handshake();
  for (int count = 0; count < 1000; ++count) {
    peers_.send_request("lost request");
    peers_.send_reply("lost reply");
  }
  peers_.send_request(Bytes(1000, 'x'));
  peers_.send_request("request");
  peers_.send_reply("reply");
  std::vector<Flight> flights = peers_.flights;
  flights[0].bytes.resize(60);
  flights[1].bytes.resize(200);
  flights[flights.size() - 3].bytes.erase(0, 500);
  add_flights_with_gap(decryption_, flights, 2, flights.size() - 3);
  EXPECT_EQ(decryption_.input, "request");
  EXPECT_EQ(decryption_.output, "reply");
  EXPECT_TRUE(decryption_.has_gap);
}

TEST_P(CapturedSuite, decrypts_the_start_of_a_truncated_reply_and_the_next_one) {
  peers_.complete_handshake();
  peers_.send_reply(Bytes(40000, 'x'));
  peers_.flights.back().bytes.resize(4096);
  peers_.send_request("request");
  peers_.send_reply("reply");
  decryption_.add_flights(peers_.flights);
  const std::size_t prefix_bytes = decryption_.output.find('r');
  EXPECT_EQ(decryption_.output, Bytes(prefix_bytes, 'x') + "reply");
  EXPECT_GE(prefix_bytes, GetParam().name.find("CCM") == std::string::npos ? 4000U : 0U);
  EXPECT_FALSE(decryption_.has_gap);
}

TEST_P(CapturedSuite, input_is_undecryptable_without_the_secrets) {
  peers_.complete_handshake();
  peers_.send_request("request");
  peers_.secrets = {};
  decryption_.add_flights(peers_.flights);
  EXPECT_TRUE(decryption_.has_gap);
  EXPECT_EQ(decryption_.input, "");
  EXPECT_FALSE(decryption_.connection.awaits_secret());
  EXPECT_EQ(decryption_.connection.has_secrets(), false);
}

TEST(CapturedConnection, computes_the_sequence_number_of_gcm_without_a_search) {
  for (const SuiteChoice& suite : {kGcmSuite, kChaChaSuite}) {
    RecordedConnection peers(suite);
    peers.search_budget_bytes = 0;
    peers.complete_handshake();
    for (int count = 0; count < 100; ++count) peers.send_request(std::to_string(count));
    Decryption decryption(peers);
    add_flights_with_gap(decryption, peers.flights, 2, peers.flights.size() - 1);
    EXPECT_EQ(decryption.input, suite.name == kGcmSuite.name ? "99" : "");
  }
}

TEST(CapturedConnection, follows_key_updates_inside_a_gap) {
  for (const SuiteChoice& suite : {kGcmSuite, kChaChaSuite}) {
    RecordedConnection peers(suite);
    peers.complete_handshake();
    for (int count = 0; count < 3; ++count) {
      SSL_key_update(peers.get_client(), SSL_KEY_UPDATE_NOT_REQUESTED);
      peers.send_request("lost");
    }
    peers.send_request("request");
    Decryption decryption(peers);
    add_flights_with_gap(decryption, peers.flights, 2, peers.flights.size() - 1);
    EXPECT_EQ(decryption.input, "request");
  }
}

TEST(CapturedConnection, decrypts_after_a_hello_retry_request) {
  RecordedConnection peers(kGcmSuite);
  SSL_set1_groups_list(peers.get_client(), "X25519:P-256");
  SSL_set1_groups_list(peers.get_server(), "P-256");
  peers.complete_handshake();
  peers.send_request("request");
  ASSERT_EQ(parse_server_hello(peers.flights[1].bytes.substr(9)).random, "");
  Decryption decryption(peers);
  decryption.add_flights(peers.flights);
  EXPECT_EQ(decryption.input, "request");
  EXPECT_FALSE(decryption.has_gap);
}

TEST(CapturedConnection, decrypts_early_data_only_if_the_server_accepts_it) {
  for (const bool is_accepted : {true, false}) {
    RecordedConnection peers(kGcmSuite);
    peers.complete_handshake();
    peers.reconnect();
    if (!is_accepted)
      SSL_set_allow_early_data_cb(
          peers.get_server(), [](SSL*, void*) { return 0; }, nullptr);
    ASSERT_EQ(peers.send_early_data("early "), is_accepted);
    peers.complete_handshake();
    peers.send_request("request");
    Decryption decryption(peers);
    decryption.add_flights(peers.flights);
    EXPECT_EQ(decryption.input, is_accepted ? "early request" : "request");
  }
}

TEST(CapturedConnection, awaits_the_secret_that_follows_the_finished_message) {
  RecordedConnection peers(kGcmSuite);
  peers.complete_handshake();
  peers.send_request("request");
  const Bytes secret = std::exchange(peers.secrets.client_application_secret, "");
  // Neither yields the server's secret, so they are ignored.
  peers.secrets.tls13_master_secret = peers.secrets.server_finished_hash = Bytes(48, 'x');
  Decryption decryption(peers);
  decryption.add_flights(peers.flights);
  EXPECT_EQ(decryption.connection.get_awaited_record_end(),
            decryption.end_offset + std::ssize(peers.flights.back().bytes));
  peers.secrets.client_application_secret = secret;
  decryption.read_input();
  EXPECT_EQ(decryption.input, "request");
  EXPECT_FALSE(decryption.has_gap);
}

TEST(CapturedConnection, input_after_a_renegotiation_is_undecryptable) {
  RecordedConnection peers(kExplicitNonceSuites[3]);
  SSL_set_options(peers.get_server(), SSL_OP_ALLOW_CLIENT_RENEGOTIATION);
  peers.complete_handshake();
  peers.send_request("request");
  Decryption decryption(peers);
  decryption.add_flights(std::exchange(peers.flights, {}));
  SSL_renegotiate(peers.get_client());
  SSL_do_handshake(peers.get_client());
  peers.complete_handshake();
  peers.send_request("later");
  decryption.add_flights(peers.flights);
  EXPECT_EQ(decryption.input, "request");
  EXPECT_TRUE(decryption.has_gap);
}

TEST(CapturedConnection, skips_a_proxy_header_and_passes_plain_text) {
  RecordedConnection peers(kGcmSuite);
  peers.complete_handshake();
  peers.send_request("request");
  for (const Bytes& header : {Bytes("PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n"),
                              decode_hex("0d0a0d0a000d0a515549540a200000020000").value()}) {
    Decryption decryption(peers);
    for (const char byte : header) decryption.add_flight({true, {byte}});
    decryption.add_flights(peers.flights);
    EXPECT_EQ(decryption.input, "request");
  }
  Decryption decryption(peers);
  decryption.add_flights(std::vector<Flight>{{true, "P"}, {true, "UT /"}, {false, "400"}});
  EXPECT_EQ(decryption.input + decryption.output, "PUT /400");
}

struct RandomSession {
  std::vector<Bytes> requests;
  Bytes input;
  Bytes output;
};

RandomSession run_random_session(RecordedConnection& peers, std::mt19937& random) {
  RandomSession session;
  peers.complete_handshake();
  for (std::size_t count = random() % 12; count > 0; --count) {
    const Bytes data(1 + random() % (random() % 4 == 0 ? 16384 : 100), static_cast<char>(random()));
    const bool is_input = random() % 2 == 0;
    if (SSL_version(peers.get_client()) == TLS1_3_VERSION && random() % 4 == 0)
      SSL_key_update(is_input ? peers.get_client() : peers.get_server(), int(random() % 2));
    is_input ? peers.send_request(data) : peers.send_reply(data);
    (is_input ? session.input : session.output) += data;
    if (is_input) session.requests.push_back(data);
  }
  return session;
}

std::vector<Flight> split_flights(std::span<const Flight> flights, std::mt19937& random) {
  std::vector<Flight> segments;
  for (const auto& [is_input, bytes] : flights) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += segments.back().bytes.size())
      segments.push_back({is_input, bytes.substr(offset, 1 + random() % (2 << random() % 11))});
  }
  return segments;
}

RC_GTEST_PROP(CapturedConnection, any_segmentation_gives_the_plain_text, (std::uint32_t seed)) {
  std::mt19937 random(seed);
  const std::vector<SuiteChoice> suites = list_all_suites();
  RecordedConnection peers(suites[random() % suites.size()]);
  const RandomSession session = run_random_session(peers, random);
  Decryption decryption(peers);
  std::int64_t input_bytes = 0;
  for (const Flight& segment : split_flights(peers.flights, random)) {
    decryption.add_flight(segment);
    input_bytes += segment.is_input ? std::ssize(segment.bytes) : 0;
  }
  RC_ASSERT(decryption.records == session.requests);
  RC_ASSERT(decryption.output == session.output);
  RC_ASSERT(decryption.end_offset == input_bytes);
  RC_ASSERT_FALSE(decryption.has_gap);
}

RC_GTEST_PROP(CapturedConnection, damaged_input_gives_only_records_that_the_client_has_sent,
              (std::uint32_t seed)) {
  std::mt19937 random(seed);
  const std::vector<SuiteChoice> suites = list_all_suites();
  const std::size_t suite_index = random() % suites.size();
  RecordedConnection peers(suites[suite_index]);
  peers.search_budget_bytes = 1 << 20;
  const RandomSession session = run_random_session(peers, random);
  Decryption decryption(peers);
  for (Flight segment : split_flights(peers.flights, random)) {
    const std::uint32_t damage = random() % 64;
    if (damage == 0) segment.bytes[random() % segment.bytes.size()] = static_cast<char>(random());
    if (damage == 1) decryption.add_flight(segment);
    if (damage == 2 && segment.is_input) decryption.connection.add_input_gap(segment.bytes.size());
    if (damage > 3 || damage < 2) decryption.add_flight(segment);
  }
  RC_ASSERT(decryption.has_ordered_parts);
  if (suite_index >= kAeadSuites.size() || decryption.connection.is_plaintext()) return;
  auto request = session.requests.begin();
  for (const Bytes& record : decryption.records) {
    request = std::find(request, session.requests.end(), record);
    RC_ASSERT(request++ != session.requests.end());
  }
}

RC_GTEST_PROP(HelloMessages, results_are_bounded_for_any_bytes, (const Bytes& body)) {
  RC_ASSERT(parse_client_hello(body).server_name.size() <= kMaxTlsParameterBytes);
  RC_ASSERT(parse_server_hello(body).random.size() % kRandomBytes == 0U);
  RC_ASSERT(parse_encrypted_extensions(body).size() <= kMaxTlsParameterBytes);
}

TEST(HelloMessages, an_echo_of_the_client_hello_is_no_server_response) {
  RecordedConnection peers(kGcmSuite);
  peers.complete_handshake();
  EXPECT_FALSE(is_server_response(peers.flights[0].bytes));
  EXPECT_TRUE(is_server_response(peers.flights[1].bytes));
  EXPECT_TRUE(is_server_response(decode_hex("15030300020228").value()));
  EXPECT_FALSE(is_server_response("HTTP/1.1 400 Bad Request"));
}

}  // namespace
}  // namespace tocsin::tls
