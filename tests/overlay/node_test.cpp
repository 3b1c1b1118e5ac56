// One Node, with scripted peers. tests/sim covers whole fleets.
#include "overlay/node.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "overlay/hashing.h"
#include "overlay/protocol/messages.h"
#include "sim/service_model.h"

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;
using sim::Build;
using testing::ElementsAre;

constexpr HostIndex kHostCount = 9;

Record make_record(std::uint32_t variant_index, Build build = Build::Vulnerable,
                   std::uint32_t bug_index = 0) {
  const Bytes encoded_alert = encode_alert(sim::make_exploit_alert({0, variant_index}));
  return {.alert_id = compute_alert_id(encoded_alert),
          .claim = sim::make_claim(build, bug_index),
          .encoded_alert = encoded_alert};
}

// Host 0 is under test, and is the only witness. A host's ID is its index, and its signature is
// that index as text.
class NodeTest : public testing::Test, public NetworkEnvironment, public HostEnvironment {
 protected:
  void create_node(std::uint16_t peer_site_index = 0) {
    std::vector<Member> members;
    for (HostIndex host = 0; host < kHostCount; ++host)
      members.push_back({host, host == 0 ? std::uint16_t{0} : peer_site_index, host == 0});
    node_ = std::make_unique<Node>(Settings{}, std::make_shared<Membership>(1, members), 0, 1,
                                   *this, *this);
  }

  void SetUp() override {
    create_node();
    node_->start({sim::make_service_build(Build::Vulnerable)}, {}, time_);
    for (HostIndex peer = 1; peer < kHostCount; ++peer) open_link(peer);
  }

  void open_link(HostIndex peer, std::uint64_t roster_version = 1) {
    heads_[peer] = 0;
    node_->handle_connected(peer, time_);
    EXPECT_TRUE(deliver_message(peer, Hello{roster_version,
                                            {compute_service_keys(claim_.service, claim_.build_id)},
                                            {Interest::Flood},
                                            1}));
  }

  Result<> deliver_message(HostIndex peer, const Message& message) {
    return node_->handle_message(peer, encode_message(message), time_);
  }

  Result<> push_record(HostIndex peer, Record record, LogKind log = LogKind::Verified) {
    const std::uint64_t head = record.sequence = log == LogKind::Verified ? ++heads_[peer] : 1;
    return deliver_message(peer, RecordBatch{log, head - 1, head, head, false, {record}});
  }

  // Peers answer every ping.
  void advance_time(Duration duration) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time; time_ += 5ms) {
      for (const auto& [peer, nonce] : std::exchange(nonces_, {})) {
        EXPECT_TRUE(deliver_message(peer, Pong{nonce, {heads_[peer]}}));
      }
      if (time_ >= timer_deadline_) node_->handle_timer(time_);
    }
  }

  void finish_check(Verdict verdict) {
    node_->handle_check_result(last_check_id_, verdict, claim_.bug_id, time_);
  }

  // Its next alert waits, and that of unthrottled_peer does not.
  void expect_throttled_peer(HostIndex peer, HostIndex unthrottled_peer = 8) {
    checked_variants_.clear();
    ASSERT_TRUE(push_record(peer, make_record(50, Build::Vulnerable, 50)));
    advance_time(1s);
    ASSERT_TRUE(push_record(unthrottled_peer, make_record(51, Build::Vulnerable, 51)));
    EXPECT_THAT(checked_variants_, ElementsAre(51));
  }

  [[nodiscard]] NodeStatus get_status() const { return node_->get_status(time_); }

  void connect_peer(HostIndex /*peer*/) override {}
  void disconnect_peer(HostIndex peer) override { disconnected_peers_.push_back(peer); }
  void send_datagram(HostIndex /*peer*/, ByteView /*payload*/,
                     DatagramSecurity /*security*/) override {}
  void send_message(HostIndex peer, ByteView encoding) override {
    const Message message = decode_message(encoding).value();
    if (const auto* hello = std::get_if<Hello>(&message)) nonces_[peer] = hello->nonce;
    if (const auto* ping = std::get_if<Ping>(&message)) nonces_[peer] = ping->nonce;
    if (const auto* batch = std::get_if<RecordBatch>(&message)) sent_batches_.push_back(*batch);
    sent_roster_chunk_count_ += std::holds_alternative<RosterChunk>(message) ? 1 : 0;
    if (std::holds_alternative<FetchRequest>(message) ||
        std::holds_alternative<RosterRequest>(message)) {
      asked_peers_.push_back(peer);
    }
  }
  std::size_t get_queued_bytes(HostIndex /*peer*/) override { return queued_bytes_; }
  bool is_delivery_stalled(HostIndex /*peer*/) override { return false; }
  Bytes sign_statement(ByteView /*statement*/) override { return "0"; }
  bool verify_statement(HostIndex signer, ByteView /*statement*/, ByteView signature) override {
    return signature == std::to_string(signer);
  }
  void set_timer(TimePoint deadline) override { timer_deadline_ = deadline; }
  void start_check(CheckId check_id, const AlertId& /*alert_id*/, const Alert& alert,
                   CheckAttempt attempt) override {
    last_check_id_ = check_id;
    last_attempt_ = attempt;
    checked_variants_.push_back(sim::parse_exploit(alert).value().variant_index);
  }
  Coverage get_coverage(const Alert& /*alert*/) override { return coverage_; }
  std::optional<Bytes> load_alert(const AlertId& /*alert_id*/) override { return stored_alert_; }
  void set_lease_deadline(TimePoint deadline) override { lease_deadline_ = deadline; }
  void set_closed_services(std::vector<std::string> names) override {
    closed_services_ = std::move(names);
  }
  bool has_sandbox_failure(std::string_view service) override { return service == broken_service_; }
  bool offer_directive(ByteView encoding) override {
    if (encoding != "forged") directives_.emplace(encoding);
    return directives_.contains(Bytes(encoding));
  }
  ByteView get_roster_encoding() override { return "roster"; }
  void offer_roster(Bytes encoding) override { offered_rosters_.push_back(encoding); }

  const Claim claim_ = sim::make_claim(Build::Vulnerable, 0);
  std::unique_ptr<Node> node_;
  std::optional<Bytes> stored_alert_;
  TimePoint time_{1s};
  TimePoint timer_deadline_;
  TimePoint lease_deadline_;
  std::vector<std::string> closed_services_;
  std::string broken_service_;
  std::set<Bytes> directives_;
  std::map<HostIndex, std::uint64_t> heads_;
  std::map<HostIndex, std::uint32_t> nonces_;
  std::size_t queued_bytes_ = 0;
  Coverage coverage_ = Coverage::None;
  CheckId last_check_id_ = 0;
  CheckAttempt last_attempt_;
  std::vector<std::uint32_t> checked_variants_;
  std::vector<RecordBatch> sent_batches_;
  std::vector<HostIndex> disconnected_peers_;
  std::vector<HostIndex> asked_peers_;
  std::vector<Bytes> offered_rosters_;
  int sent_roster_chunk_count_ = 0;
};

TEST_F(NodeTest, forwards_after_the_proof_and_opens_after_the_filter) {
  ASSERT_TRUE(push_record(1, make_record(1)));
  EXPECT_TRUE(sent_batches_.empty());
  finish_check(Verdict::Verified);
  EXPECT_EQ(sent_batches_.size(), kHostCount - 2);
  advance_time(5s);
  EXPECT_EQ(sent_batches_.size(), kHostCount - 1);
  EXPECT_EQ(lease_deadline_, TimePoint{});
  EXPECT_EQ(get_status().lease_state, LeaseState::CatchingUp);
  node_->handle_filter_enforced(claim_, time_);
  advance_time(1s);
  EXPECT_GT(lease_deadline_, time_);
  EXPECT_LT(lease_deadline_, time_ + 3s);
}

TEST_F(NodeTest, link_from_another_site_only_delivers_a_newer_roster) {
  create_node(1);
  node_->start({}, {}, time_);
  open_link(1, 0);
  open_link(2, 1);
  for (const HostIndex peer : {3, 4, 5}) open_link(peer, 2);
  ASSERT_TRUE(deliver_message(3, Ping{1}));
  EXPECT_THAT(disconnected_peers_, ElementsAre(1, 2, 3));
  ASSERT_TRUE(deliver_message(4, RosterRequest{0}));
  EXPECT_EQ(sent_roster_chunk_count_, 0);
  // Host 4 offered first, and withholds its roster.
  ASSERT_TRUE(deliver_message(5, RosterChunk{2, 0, 5, "newer"}));
  EXPECT_THAT(offered_rosters_, ElementsAre("newer"));
}

TEST_F(NodeTest, slow_check_keeps_the_lease_closed_although_other_peers_are_a_quorum) {
  ASSERT_TRUE(push_record(1, make_record(1)));
  advance_time(10s);
  EXPECT_EQ(lease_deadline_, TimePoint{});
  // Neither a refuted peer nor a later alert prolongs that.
  finish_check(Verdict::Refuted);
  ASSERT_TRUE(push_record(1, make_record(2)));
  ASSERT_TRUE(push_record(2, make_record(3)));
  advance_time(2s);
  EXPECT_GT(lease_deadline_, time_);
}

TEST_F(NodeTest, peers_that_proved_the_claim_get_only_a_later_offer) {
  ASSERT_TRUE(push_record(1, make_record(1)));
  ASSERT_TRUE(push_record(2, make_record(2)));
  ASSERT_TRUE(push_record(3, make_record(3, Build::Vulnerable, 1)));
  finish_check(Verdict::Verified);
  EXPECT_EQ(std::exchange(sent_batches_, {}).size(), kHostCount - 3);
  advance_time(2s);
  ASSERT_EQ(sent_batches_.size(), 2);
  EXPECT_EQ(sent_batches_[0].records.at(0).encoded_alert, "");
}

TEST_F(NodeTest, repair_follows_every_alert) {
  for (const std::uint32_t bug_index : {0, 1}) {
    const Record record = make_record(bug_index, Build::Vulnerable, bug_index);
    ASSERT_TRUE(push_record(1, record));
    node_->handle_check_result(last_check_id_, Verdict::Verified, record.claim.bug_id, time_);
    node_->handle_filter_enforced(record.claim, time_);
    sent_batches_.clear();
    advance_time(3s);
    EXPECT_EQ(sent_batches_.size(), 1) << "bug_index=" << bug_index;
  }
}

TEST_F(NodeTest, unverifiable_alert_costs_no_penalty_and_holds_no_gate) {
  ASSERT_TRUE(push_record(1, make_record(1)));
  finish_check(Verdict::Unverifiable);
  ASSERT_TRUE(push_record(2, make_record(1)));
  advance_time(5s);
  EXPECT_THAT(checked_variants_, ElementsAre(1));
  EXPECT_GT(lease_deadline_, time_);
  EXPECT_EQ(get_status().counters.penalty_count, 0);
  EXPECT_THAT(get_status().throttled_hosts, ElementsAre());

  node_->handle_replica_change(time_);
  ASSERT_TRUE(push_record(1, make_record(1)));
  advance_time(100ms);
  EXPECT_THAT(checked_variants_, ElementsAre(1, 1));
}

TEST_F(NodeTest, unverifiable_alerts_spend_the_budget_of_their_sender) {
  advance_time(5s);
  std::uint32_t variant = 1;
  for (int step = 0; step < 200; ++step) {
    const std::size_t check_count = checked_variants_.size();
    std::ignore = push_record(1, make_record(variant++));
    advance_time(100ms);
    if (checked_variants_.size() > check_count) finish_check(Verdict::Unverifiable);
  }
  EXPECT_GE(checked_variants_.size(), 2);
  EXPECT_LE(checked_variants_.size(), 7);  // The first, and one for each 4 s.
}

TEST_F(NodeTest, inconclusive_check_is_retried_until_it_has_a_verdict) {
  constexpr std::size_t kAttemptCount = 20;
  advance_time(5s);
  ASSERT_TRUE(push_record(1, make_record(1)));
  for (std::size_t index = 0; index < kAttemptCount; ++index) {
    for (int step = 0; step < 600 && checked_variants_.size() == index; ++step) advance_time(1s);
    ASSERT_EQ(checked_variants_.size(), index + 1);
    finish_check(Verdict::Inconclusive);
  }
}

TEST_F(NodeTest, refuted_peer_stays_throttled_after_it_reconnects) {
  advance_time(100ms);
  ASSERT_TRUE(push_record(1, make_record(1)));
  finish_check(Verdict::Refuted);
  node_->handle_disconnected(1, time_);
  open_link(1);
  ASSERT_TRUE(push_record(1, make_record(2)));
  ASSERT_TRUE(push_record(2, make_record(3)));
  advance_time(1s);
  EXPECT_THAT(checked_variants_, ElementsAre(1, 3));
  EXPECT_EQ(get_status().counters.penalty_count, 1);
  EXPECT_THAT(get_status().muted_hosts, ElementsAre());
  EXPECT_THAT(get_status().throttled_hosts, ElementsAre(1));
  EXPECT_TRUE(sent_batches_.empty());
}

TEST_F(NodeTest, garbled_copy_and_false_claim_do_not_suppress_the_true_alert) {
  advance_time(100ms);
  Record garbled = make_record(1);
  garbled.encoded_alert.back() ^= 1;
  EXPECT_FALSE(push_record(1, garbled));
  EXPECT_THAT(get_status().muted_hosts, ElementsAre(1));
  ASSERT_TRUE(push_record(2, make_record(1, Build::Vulnerable, 99)));
  finish_check(Verdict::Verified);
  EXPECT_EQ(sent_batches_.at(0).records.at(0).claim, claim_);
  EXPECT_THAT(get_status().muted_hosts, ElementsAre(1));
  node_->handle_filter_enforced(claim_, time_);
  EXPECT_EQ(get_status().counters.penalty_count, 1);
  expect_throttled_peer(2);
}

TEST_F(NodeTest, penalises_the_origin_of_a_relayed_forgery_and_the_relay_of_a_bad_signature) {
  advance_time(100ms);
  Record record = make_record(1);
  record.origin_id = 5;
  record.signature = "wrong";
  EXPECT_FALSE(push_record(1, record, LogKind::Relayed));
  record.signature = "5";
  ASSERT_TRUE(push_record(2, record, LogKind::Relayed));
  finish_check(Verdict::Refuted);
  EXPECT_THAT(get_status().muted_hosts, ElementsAre(1));
  EXPECT_EQ(get_status().counters.penalty_count, 2);
  expect_throttled_peer(5, /*unthrottled_peer=*/2);
}

TEST_F(NodeTest, unsigned_forgery_does_not_use_up_the_check_for_another_build) {
  advance_time(100ms);
  for (HostIndex peer = 1; peer <= 5; ++peer) {
    ASSERT_TRUE(push_record(peer, make_record(peer, Build::LargerBuffer)));
    finish_check(Verdict::Refuted);
    advance_time(2s);
  }
  EXPECT_EQ(checked_variants_.size(), 5);
  EXPECT_TRUE(get_status().muted_hosts.empty());
}

TEST_F(NodeTest, closed_host_limits_the_checks_of_a_forger_that_reports_another_build) {
  ASSERT_TRUE(push_record(1, make_record(100)));
  finish_check(Verdict::Verified);  // The lease stays closed until its filter is enforced.
  ASSERT_TRUE(push_record(2, make_record(101, Build::Vulnerable, 1)));
  advance_time(600ms);
  finish_check(Verdict::Refuted);
  const ServiceBuild build = sim::make_service_build(Build::LargerBuffer);
  ASSERT_TRUE(deliver_message(
      3, Hello{1, {compute_service_keys(build.service, build.build_id)}, {Interest::Flood}}));
  advance_time(400ms);
  checked_variants_.clear();
  for (std::uint32_t variant = 0; variant < 50; ++variant) {
    ASSERT_TRUE(push_record(3, make_record(variant, Build::LargerBuffer)));
    finish_check(Verdict::Refuted);
    advance_time(30ms);
  }
  ASSERT_NE(get_status().lease_state, LeaseState::Open);
  EXPECT_THAT(checked_variants_.size(), testing::AnyOf(3, 4));
}

TEST_F(NodeTest, fetches_few_relayed_offers_behind_a_backlog_but_each_for_its_own_build) {
  advance_time(2s);
  const auto make_relayed_record = [](std::uint32_t variant, Build build) {
    Record record = make_record(variant, build, variant);
    record.origin_id = 1 + variant % (kHostCount - 1);
    record.signature = std::to_string(record.origin_id);
    return record;
  };
  const auto offer_record = [this](const Record& record) {
    Record offer = record;
    offer.encoded_alert.clear();
    EXPECT_TRUE(push_record(1, offer, LogKind::Relayed));
    return !std::exchange(asked_peers_, {}).empty() && push_record(1, record, LogKind::Relayed);
  };
  std::size_t fetched_count = 0;
  for (std::uint32_t variant = 0; variant < 200; ++variant)
    fetched_count += offer_record(make_relayed_record(variant, Build::LargerBuffer)) ? 1 : 0;
  EXPECT_GE(fetched_count, kHostCount - 1);
  EXPECT_LE(fetched_count, 32);
  EXPECT_TRUE(offer_record(make_relayed_record(200, Build::Vulnerable)));
}

TEST_F(NodeTest, forgers_that_report_another_build_end_up_sharing_one_budget) {
  advance_time(2s);
  ASSERT_EQ(get_status().lease_state, LeaseState::Open);
  const ServiceBuild build = sim::make_service_build(Build::LargerBuffer);
  for (HostIndex peer = 1; peer < kHostCount; ++peer) {
    ASSERT_TRUE(deliver_message(
        peer, Hello{1, {compute_service_keys(build.service, build.build_id)}, {Interest::Flood}}));
  }
  for (std::uint32_t variant = 0; variant < 1200; ++variant) {
    Record record = make_record(variant, Build::LargerBuffer);
    record.is_contested = true;
    ASSERT_TRUE(push_record(1 + variant % (kHostCount - 1), record));
    finish_check(Verdict::Refuted);
    advance_time(50ms);
  }
  // Three checks for each of the eight forgers, a burst of three, and one per 2 s for a minute.
  EXPECT_GT(checked_variants_.size(), 8 * 3);
  EXPECT_LE(checked_variants_.size(), 8 * 3 + 3 + 30);
}

TEST_F(NodeTest, after_a_forgery_streams_wait_and_alerts_with_two_senders_do_not) {
  advance_time(100ms);
  ASSERT_TRUE(push_record(1, make_record(1)));
  advance_time(20ms);
  finish_check(Verdict::Refuted);
  for (const std::uint32_t variant : {2, 3}) ASSERT_TRUE(push_record(2, make_record(variant)));
  ASSERT_TRUE(push_record(3, make_record(4)));
  for (const HostIndex peer : {4, 5}) ASSERT_TRUE(push_record(peer, make_record(5)));
  EXPECT_THAT(checked_variants_, ElementsAre(1, 5));
  finish_check(Verdict::Refuted);
  advance_time(300ms);
  finish_check(Verdict::Refuted);
  advance_time(3s);
  EXPECT_THAT(checked_variants_, ElementsAre(1, 5, 4));
}

TEST_F(NodeTest, isolated_forgery_delays_an_alert_with_one_sender_by_one_check) {
  advance_time(100ms);
  for (const HostIndex peer : {1, 2}) {
    advance_time(2s);
    ASSERT_TRUE(push_record(peer, make_record(peer)));
    advance_time(20ms);
    finish_check(Verdict::Refuted);
  }
  ASSERT_TRUE(push_record(3, make_record(3)));
  advance_time(30ms);
  EXPECT_THAT(checked_variants_, ElementsAre(1, 2, 3));
}

TEST_F(NodeTest, catch_up_keeps_the_budget_for_single_alerts_of_unchosen_peers) {
  ASSERT_TRUE(push_record(1, make_record(1)));
  finish_check(Verdict::Refuted);
  for (HostIndex peer = 2; peer <= 6; ++peer) {
    ASSERT_TRUE(deliver_message(peer, Hello{1, {}, {Interest::Flood}, 1}));
    ASSERT_TRUE(push_record(peer, make_record(std::min(peer, 5U))));
  }
  ASSERT_NE(get_status().lease_state, LeaseState::Open);
  EXPECT_THAT(checked_variants_, ElementsAre(1, 5));
}

TEST_F(NodeTest, slow_checks_overlap_up_to_the_limit) {
  advance_time(100ms);
  for (HostIndex peer = 1; peer <= 5; ++peer) ASSERT_TRUE(push_record(peer, make_record(peer)));
  EXPECT_EQ(checked_variants_.size(), 1);
  advance_time(5s);
  EXPECT_EQ(checked_variants_.size(), 3);
}

TEST_F(NodeTest, retries_an_inconclusive_check_a_bounded_number_of_times_without_a_penalty) {
  ASSERT_TRUE(push_record(1, make_record(1)));
  for (std::uint32_t attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(last_attempt_.index, attempt);
    finish_check(Verdict::Inconclusive);
    advance_time(60ms * (1 << 2 * attempt));
  }
  for (int count = 0; count < 20; ++count) {
    finish_check(Verdict::Inconclusive);
    advance_time(1s);
  }
  EXPECT_EQ(checked_variants_.size(), 4);
  EXPECT_TRUE(get_status().muted_hosts.empty());
  EXPECT_EQ(get_status().lease_state, LeaseState::Open);
}

TEST_F(NodeTest, quarter_of_the_peers_overtakes_a_retry_that_yields_the_cpu) {
  advance_time(100ms);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(push_record(1, make_record(1)));
  finish_check(Verdict::Inconclusive);
  advance_time(100ms);
  ASSERT_EQ(checked_variants_.size(), 2);
  EXPECT_FALSE(last_attempt_.has_many_senders);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(push_record(2, make_record(1)));
  ASSERT_EQ(checked_variants_.size(), 2);
  for (const HostIndex peer : {3, 6}) ASSERT_TRUE(push_record(peer, make_record(1)));
  ASSERT_EQ(checked_variants_.size(), 3);
  EXPECT_TRUE(last_attempt_.has_many_senders);
  EXPECT_EQ(last_attempt_.index, 1);

  Record relayed = make_record(2);
  relayed.origin_id = 5;
  relayed.signature = "5";
  ASSERT_TRUE(push_record(4, relayed, LogKind::Relayed));
  EXPECT_THAT(checked_variants_, ElementsAre(1, 1, 1, 2));
}

TEST_F(NodeTest, screening_covers_variants_of_its_bug_but_not_a_second_bug) {
  node_->publish_alert(claim_, make_record(1).encoded_alert, time_);
  ASSERT_TRUE(push_record(1, make_record(2)));
  coverage_ = Coverage::Screened;
  node_->handle_filter_enforced(claim_, time_);
  ASSERT_TRUE(push_record(1, make_record(3, Build::Vulnerable, 1)));
  EXPECT_THAT(checked_variants_, ElementsAre(3));
}

TEST_F(NodeTest, undelivered_offer_delays_the_fetch_once) {
  Record offer = make_record(1);
  offer.encoded_alert.clear();
  for (HostIndex peer = 1; peer <= 3; ++peer) ASSERT_TRUE(push_record(peer, offer));
  EXPECT_THAT(asked_peers_, ElementsAre(1));
  advance_time(160ms);
  EXPECT_THAT(asked_peers_, ElementsAre(1, 2, 3));
}

TEST_F(NodeTest, closed_host_fetches_no_other_copy_during_the_first_check) {
  Record offer = make_record(1);
  ASSERT_TRUE(push_record(1, offer));
  offer.encoded_alert.clear();
  ASSERT_TRUE(push_record(2, offer));
  advance_time(400ms);
  EXPECT_THAT(asked_peers_, ElementsAre());
  finish_check(Verdict::Inconclusive);
  advance_time(160ms);
  EXPECT_THAT(asked_peers_, ElementsAre(2));
}

TEST_F(NodeTest, dials_wait_for_the_first_build_or_the_maximum_delay) {
  for (const bool has_build : {true, false}) {
    nonces_.clear();
    create_node();
    node_->start({}, {}, time_, /*max_dial_delay=*/1s);
    advance_time(900ms);
    EXPECT_EQ(get_status().counters.dial_count, 0);
    if (has_build) node_->set_services({sim::make_service_build(Build::Vulnerable)}, time_);
    advance_time(has_build ? 0ms : 110ms);
    EXPECT_EQ(get_status().counters.dial_count, kHostCount - 1);
  }
}

TEST_F(NodeTest, fetch_waits_for_a_full_link_and_reports_an_unreadable_alert) {
  node_->publish_alert(claim_, make_record(1).encoded_alert, time_);
  sent_batches_.clear();
  queued_bytes_ = 1 << 20;
  ASSERT_TRUE(deliver_message(1, FetchRequest{LogKind::Verified, {1, 7}}));
  advance_time(100ms);
  EXPECT_TRUE(sent_batches_.empty());
  queued_bytes_ = 0;
  advance_time(100ms);
  EXPECT_THAT(sent_batches_.at(0).missing_sequences, ElementsAre(1, 7));
}

TEST_F(NodeTest, peer_gets_no_alert_that_it_cannot_decode) {
  ASSERT_TRUE(
      deliver_message(1, Hello{.roster_version = 1,
                               .services = {compute_service_keys(claim_.service, claim_.build_id)},
                               .link_state = {Interest::Flood},
                               .max_alert_version = 0,
                               .is_extended = false}));
  Alert alert = sim::make_exploit_alert({0, 1});
  alert.layout.routes.resize(alert.messages.size(), {.tls = {.server_name = "depot.test"}});
  stored_alert_ = encode_alert(alert);
  sent_batches_.clear();
  node_->publish_alert(claim_, *stored_alert_, time_);
  EXPECT_EQ(std::ranges::count_if(sent_batches_,
                                  [](const RecordBatch& batch) {
                                    return !batch.records.at(0).encoded_alert.empty();
                                  }),
            kHostCount - 2);
  sent_batches_.clear();
  for (const HostIndex peer : {1, 2})
    ASSERT_TRUE(deliver_message(peer, FetchRequest{LogKind::Verified, {1}}));
  EXPECT_THAT(sent_batches_.at(0).missing_sequences, ElementsAre(1));
  EXPECT_EQ(sent_batches_.at(1).records.at(0).encoded_alert, stored_alert_);
}

TEST_F(NodeTest, flooding_peer_has_a_bounded_queue_and_is_disconnected) {
  for (std::uint32_t variant = 0; variant < 10'000; ++variant)
    ASSERT_TRUE(push_record(1, make_record(variant)));
  EXPECT_EQ(get_status().queued_alert_count, 128);
  EXPECT_THAT(disconnected_peers_, ElementsAre(1));
}

TEST_F(NodeTest, roster_download_moves_past_peers_that_stall_or_lie) {
  for (HostIndex peer = 1; peer <= 3; ++peer) {
    node_->handle_disconnected(peer, time_);
    open_link(peer, 2);
  }
  advance_time(1600ms);
  ASSERT_TRUE(deliver_message(1, RosterChunk{2, 0, 4, "late"}));
  ASSERT_TRUE(deliver_message(2, RosterChunk{2, 0, 3, "bad"}));
  advance_time(600ms);
  EXPECT_THAT(asked_peers_, ElementsAre(1, 2, 3));
  EXPECT_THAT(offered_rosters_, ElementsAre("bad"));
}

TEST_F(NodeTest, neighbour_that_trickles_a_roster_delays_no_other) {
  for (HostIndex peer = 1; peer <= 2; ++peer) {
    node_->handle_disconnected(peer, time_);
    open_link(peer, 2);
  }
  for (std::size_t index = 0; index < 2; ++index) {
    ASSERT_TRUE(
        deliver_message(1, RosterChunk{2, index * kRosterChunkBytes, kMaxRosterTransferBytes,
                                       Bytes(kRosterChunkBytes, 'x')}));
    advance_time(1s);
  }
  ASSERT_TRUE(deliver_message(2, RosterChunk{2, 0, 5, "newer"}));
  EXPECT_THAT(offered_rosters_, ElementsAre("newer"));
}

TEST_F(NodeTest, remote_host_that_trickles_a_roster_delays_no_other) {
  create_node(1);
  node_->start({}, {}, time_);
  open_link(1, 2);
  ASSERT_TRUE(deliver_message(
      1, RosterChunk{2, 0, kMaxRosterTransferBytes, Bytes(kRosterChunkBytes, 'x')}));
  open_link(2, 2);
  EXPECT_THAT(asked_peers_, ElementsAre(1, 1, 2));
  ASSERT_TRUE(deliver_message(2, RosterChunk{2, 0, 5, "newer"}));
  EXPECT_THAT(offered_rosters_, ElementsAre("newer"));
}

TEST_F(NodeTest, late_service_catches_up_while_the_other_serves) {
  const ServiceBuild other{"other", {}};
  advance_time(100ms);
  node_->set_services({other}, time_);
  advance_time(1s);
  node_->set_services({other, sim::make_service_build(Build::Vulnerable)}, time_);
  ASSERT_TRUE(push_record(1, make_record(1)));
  for (const bool is_verified : {false, true}) {
    if (is_verified) finish_check(Verdict::Verified);
    advance_time(11s);
    EXPECT_GT(lease_deadline_, time_);
    EXPECT_THAT(closed_services_, ElementsAre(claim_.service));
    EXPECT_THAT(get_status().overdue_services, ElementsAre(claim_.service));
  }
  node_->handle_filter_enforced(claim_, time_);
  EXPECT_THAT(closed_services_, ElementsAre());
  EXPECT_EQ(get_status().counters.lease_lapse_count, 0);
}

TEST_F(NodeTest, extended_build_stays_open_and_does_not_open_a_closed_service) {
  const ServiceBuild other{"other", {}};
  const ServiceBuild build = sim::make_service_build(Build::Vulnerable);
  const ServiceBuild earlier_build{build.service, {}};
  advance_time(100ms);
  node_->set_services({other, earlier_build}, time_);
  advance_time(1s);
  node_->set_services({other, build}, time_, build.service);
  EXPECT_THAT(closed_services_, ElementsAre());
  node_->set_services({other, earlier_build}, time_);
  EXPECT_THAT(closed_services_, ElementsAre(build.service));
  node_->set_services({other, build}, time_, build.service);
  EXPECT_THAT(closed_services_, ElementsAre(build.service));
}

TEST_F(NodeTest, unenforced_proof_closes_only_its_own_service) {
  node_->set_services({{"other", {}}, sim::make_service_build(Build::Vulnerable)}, time_);
  node_->publish_alert(claim_, make_record(1).encoded_alert, time_);
  advance_time(1s);
  EXPECT_GT(lease_deadline_, time_);
  EXPECT_THAT(closed_services_, ElementsAre(claim_.service));
}

TEST_F(NodeTest, sandbox_failure_of_one_service_does_not_delay_the_senders_other_alerts) {
  node_->set_services({{"other", {}}, sim::make_service_build(Build::Vulnerable)}, time_);
  advance_time(1s);
  broken_service_ = "other";
  for (std::uint32_t variant = 1; variant <= 3; ++variant) {
    Alert alert = sim::make_exploit_alert({0, variant});
    alert.service = "other";
    const Bytes encoding = encode_alert(alert);
    ASSERT_TRUE(push_record(
        1,
        {.alert_id = compute_alert_id(encoding), .claim = {"other"}, .encoded_alert = encoding}));
    for (int count = 0; count < 4; ++count) {
      finish_check(Verdict::Inconclusive);
      advance_time(1s);
    }
  }
  ASSERT_TRUE(push_record(1, make_record(4)));
  EXPECT_EQ(checked_variants_.back(), 4);
}

TEST_F(NodeTest, copies_of_a_directive_do_not_make_the_host_ignore_its_sender) {
  for (const char* payload : {"\x70one", "\x70one", "\x70two"})
    node_->handle_datagram(1, payload, time_);
  for (const char* content : {"forged", "three"})
    node_->handle_datagram(2, Bytes(1, '\x70') + content, time_);
  EXPECT_THAT(directives_, ElementsAre("one", "two"));
}

}  // namespace
}  // namespace tocsin::overlay
