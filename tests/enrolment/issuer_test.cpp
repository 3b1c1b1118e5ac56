#include "enrolment/issuer.h"

#include "tests/enrolment/sample_fleet.h"

namespace tocsin {
namespace {

using enrolment::Admission;
using enrolment::Deferral;
using enrolment::Message;
using enrolment::Refusal;
using testing::HasSubstr;

// An issuer, and one host that follows its deltas.
class IssuerTest : public testing::Test {
 protected:
  void start_issuer(const RosterPointer& roster, IssuerRegistry registry = {}) {
    follower_.emplace(roster);
    issuer_.emplace(
        make_sample_key(0), std::move(registry), roster,
        Issuer::Handlers{[this](const PublicKey& /*key*/, const Endpoint& /*address*/,
                                const Message& message) { messages_.push_back(message); },
                         [](const PublicKey& /*key*/) {}, [](auto&&...) {}},
        time_);
  }

  void start_with_token(std::size_t host_count, const IssuerGrant& grant = {}) {
    start_issuer(make_issued_roster(host_count, grant));
    secret_ = require_value(issuer_->create_token("site-0", 100'000, 1000h)).secret;
  }

  // Answers the challenge.
  Message send_request(const RosterHost& host, const Bytes& secret) {
    enrolment::Request request{
        .token_secret = secret, .name = host.name, .port = host.address.port};
    issuer_->handle_request(host.public_key, host.address, request);
    request.cookie = std::get<enrolment::Challenge>(messages_.back()).cookie;
    issuer_->handle_request(host.public_key, host.address, request);
    return messages_.back();
  }
  Message send_join(const RosterHost& host) { return send_request(host, secret_); }
  Message send_renewal(const RosterHost& host) { return send_request(host, {}); }

  void run_for(Duration duration, bool has_lease = true) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time;) {
      time_ = std::min(end_time, issuer_->get_next_time());
      issuer_->advance_time(time_, has_lease);
      const auto revision = require_value(issuer_->make_revision());
      if (!revision) continue;
      issuer_->set_roster(revision->roster);
      delta_sizes_.push_back(revision->delta.size());
      require_value(follower_->offer_update(revision->delta, time_));
      ASSERT_EQ(get_roster().get_revision(), revision->roster->get_revision());
    }
  }

  [[nodiscard]] const Roster& get_roster() const { return *follower_->get_accepted_roster(); }
  [[nodiscard]] std::optional<RosterHost> find_host(std::size_t index) const {
    const auto found = get_roster().find_host(make_sample_key(index).get_public_key());
    return found ? std::optional(get_roster().get_host(*found)) : std::nullopt;
  }

  TimePoint time_ = kStartTime;
  std::optional<Issuer> issuer_;
  std::optional<RosterUpdates> follower_;
  Bytes secret_;
  std::vector<Message> messages_;
  std::vector<std::size_t> delta_sizes_;
};

TEST_F(IssuerTest, host_is_admitted_only_once_signed_and_counts_only_after_its_probation) {
  start_with_token(1, {.probation = 1h});
  EXPECT_TRUE(std::holds_alternative<Deferral>(send_join(make_counted_host(1))));
  run_for(1s);
  EXPECT_EQ(std::get<Admission>(send_join(make_counted_host(1))).peers.size(), 1);
  for (int count = 0; count < 7; ++count) {
    EXPECT_FALSE(find_host(1)->is_counted());
    send_renewal(make_counted_host(1));
    run_for(10min);
  }
  EXPECT_TRUE(find_host(1)->is_counted());
}

TEST_F(IssuerTest, cookie_of_another_address_or_an_old_one_admits_nobody) {
  start_with_token(1);
  const RosterHost host = make_counted_host(1);
  enrolment::Request request{.token_secret = secret_, .name = host.name, .port = 1};
  issuer_->handle_request(host.public_key, host.address, request);
  request.cookie = std::get<enrolment::Challenge>(messages_.back()).cookie;
  issuer_->handle_request(host.public_key, {"192.0.2.9", 17400}, request);
  run_for(2min);
  issuer_->handle_request(host.public_key, host.address, request);
  run_for(1s);
  EXPECT_FALSE(find_host(1));
}

TEST_F(IssuerTest, five_hundred_joins_a_minute_travel_as_small_deltas_that_a_host_accepts_at_once) {
  start_with_token(2, {.rate = {500, 1min}});
  for (std::size_t index = 2; index < 1002; ++index) {
    send_join(make_counted_host(index));
    if (index % 100 == 1) run_for(12s);
  }
  EXPECT_EQ(get_roster().get_host_count(), 1002);
  // sim/churn.cpp assumes these sizes.
  EXPECT_LE(std::ranges::max(delta_sizes_), 128 + 100 * 84);
}

TEST_F(IssuerTest, burst_is_split_into_small_deltas_and_the_excess_is_deferred) {
  start_with_token(2, {.rate = {400, 1h}});
  for (std::size_t index = 2; index < 402; ++index) send_join(make_counted_host(index));
  const auto deferral = std::get<Deferral>(send_join(make_counted_host(402)));
  EXPECT_THAT(deferral.reason, HasSubstr("rate=400/h"));
  EXPECT_EQ(deferral.delay_ms, 9000);
  run_for(1s);
  EXPECT_EQ(get_roster().get_host_count(), 402);
  EXPECT_LE(std::ranges::max(delta_sizes_), overlay::kSmallUpdateBytes);
}

TEST_F(IssuerTest, name_is_taken_only_from_a_silent_host_of_the_same_site) {
  start_with_token(4);
  const auto make_namesake = [](std::size_t index) {
    RosterHost host = make_counted_host(9);
    host.name = make_counted_host(index).name;
    return host;
  };
  send_renewal(make_counted_host(2));
  send_renewal(make_counted_host(3, "site-1"));
  // The issuer, a host that may run version 0.5.0, and a host of another site.
  for (const std::size_t index : {0, 1, 3})
    EXPECT_TRUE(std::holds_alternative<Refusal>(send_join(make_namesake(index))));

  send_join(make_namesake(2));
  issuer_->handle_probe_reply(make_counted_host(2).public_key,
                              {std::get<enrolment::Probe>(messages_.end()[-2]).nonce});
  EXPECT_THAT(std::get<Refusal>(send_join(make_namesake(2))).reason, HasSubstr("is running"));
  for (int count = 0; count < 12; ++count) {
    EXPECT_TRUE(count > 9 || find_host(2));
    send_join(make_namesake(2));
    run_for(400ms);
  }
  EXPECT_FALSE(find_host(2));
  EXPECT_TRUE(find_host(9)->is_on_probation);
  EXPECT_TRUE(std::holds_alternative<Refusal>(send_renewal(make_counted_host(2))));
}

TEST_F(IssuerTest, moved_host_keeps_counting_and_a_clone_moves_nothing) {
  start_with_token(3);
  RosterHost host = make_counted_host(1);
  host.address.address = "192.0.2.1";
  send_renewal(host);
  issuer_->handle_probe_reply(host.public_key,
                              {std::get<enrolment::Probe>(messages_.end()[-2]).nonce});
  EXPECT_THAT(std::get<Refusal>(send_renewal(host)).reason, HasSubstr("is a clone"));
  for (int count = 0; count < 12; ++count) {
    send_renewal(host);
    run_for(400ms);
  }
  EXPECT_EQ(find_host(1), host);
  host.address.address = "192.0.2.2";
  EXPECT_THAT(std::get<Deferral>(send_renewal(host)).reason, HasSubstr("just changed"));
}

TEST_F(IssuerTest, host_expires_only_while_the_issuer_has_a_lease_and_returns) {
  start_with_token(3, {.expiry = 1min});
  send_join(make_counted_host(5));
  run_for(10min, false);
  EXPECT_TRUE(find_host(5));
  run_for(2min);
  EXPECT_FALSE(find_host(5));
  EXPECT_TRUE(find_host(1)) << "a host that has never renewed may run version 0.5.0";
  send_renewal(make_counted_host(5));
  run_for(1s);
  EXPECT_TRUE(find_host(5));
}

TEST_F(IssuerTest, departed_host_stops_counting_long_before_it_expires_and_counts_again_on_return) {
  start_with_token(2, {.probation = 8min});
  for (const std::size_t index : {5, 6}) send_join(make_counted_host(index));
  const auto renew_hosts = [&](Duration duration) {
    for (; duration > 0s; duration -= 1min) {
      send_renewal(make_counted_host(6));
      run_for(1min);
      EXPECT_FALSE(find_host(5)->is_counted());
    }
  };
  send_renewal(make_counted_host(1, "site-1"));
  renew_hosts(12min);
  EXPECT_FALSE(find_host(1)->is_counted());
  EXPECT_TRUE(find_host(6)->is_counted());
  send_renewal(make_counted_host(1, "site-1"));
  run_for(1s);
  send_renewal(make_counted_host(5));
  run_for(1s);
  EXPECT_TRUE(find_host(1)->is_counted() && find_host(5)->is_counted());
  EXPECT_LE(delta_sizes_.back(), 128 + 14);
}

TEST_F(IssuerTest, notices_a_revision_that_it_has_not_signed) {
  start_with_token(2);
  send_join(make_counted_host(5));
  run_for(1s);
  EXPECT_FALSE(issuer_->has_foreign_revision());
  const RosterPointer roster = follower_->get_accepted_roster();
  issuer_->set_roster(
      require_value(Roster::add_supplement(roster, sign_revision(roster, [](auto&) {}))));
  EXPECT_TRUE(issuer_->has_foreign_revision());
  EXPECT_THAT(std::get<Refusal>(send_join(make_counted_host(6))).reason, HasSubstr("is revoked"));
}

TEST_F(IssuerTest, refuses_a_site_that_only_old_witnesses_could_serve) {
  start_with_token(4);
  secret_ = require_value(issuer_->create_token("site-1", 1, 1h)).secret;
  run_for(20s);
  EXPECT_THAT(std::get<Refusal>(send_join(make_counted_host(5))).reason, HasSubstr("before 0.7.0"));
  send_renewal(make_counted_host(3, "site-1"));
  send_join(make_counted_host(5));
  run_for(1s);
  EXPECT_TRUE(find_host(5));
}

TEST_F(IssuerTest, restart_between_the_two_writes_loses_no_admission_or_removal) {
  start_with_token(4);
  send_join(make_counted_host(5));
  require_value(issuer_->remove_hosts({make_counted_host(1).name}));
  ASSERT_TRUE(require_value(issuer_->make_revision()));
  start_issuer(
      make_issued_roster(4),
      require_value(decode_issuer_registry(encode_issuer_registry(issuer_->get_registry()))));
  run_for(1s);
  EXPECT_TRUE(find_host(5));
  EXPECT_FALSE(find_host(1));
}

TEST_F(IssuerTest, next_roster_keeps_only_the_hosts_that_the_operator_has_not_seen) {
  start_with_token(3);
  send_join(make_counted_host(5));
  run_for(1s);
  const std::uint64_t exported_revision = get_roster().get_revision();
  send_join(make_counted_host(6));
  run_for(1s);
  const RosterPointer next = make_issued_roster(2, {.reviewed_revision = exported_revision}, 2);
  issuer_->set_roster(next);
  follower_.emplace(next);
  run_for(1s);
  EXPECT_TRUE(find_host(6));
  for (const std::size_t index : {2, 5})
    EXPECT_TRUE(std::holds_alternative<Refusal>(send_renewal(make_counted_host(index))));
}

TEST_F(IssuerTest, next_roster_voids_the_tokens_only_of_a_backup_that_lacks_a_revocation) {
  start_with_token(3);
  const IssuerRegistry backup = issuer_->get_registry();
  const Bytes other_secret = require_value(issuer_->create_token("site-0", 1, 1h)).secret;
  require_value(issuer_->revoke_token(compute_token_id(secret_), false));
  run_for(1s);
  const RosterPointer next =
      make_issued_roster(3, {.reviewed_revision = get_roster().get_revision()}, 2);
  issuer_->set_roster(next);
  EXPECT_EQ(
      issuer_->find_token_fault(issuer_->get_registry().tokens.at(compute_token_id(other_secret))),
      "");
  start_issuer(next, backup);
  EXPECT_EQ(issuer_->find_token_fault(issuer_->get_registry().tokens.begin()->second), "revoked");
}

TEST_F(IssuerTest, backup_that_lacks_a_revision_of_the_next_roster_has_no_valid_token) {
  start_with_token(3);
  const RosterPointer next = make_issued_roster(3, {.reviewed_revision = 1}, 2);
  start_issuer(require_value(Roster::add_supplement(next, sign_revision(next, [](auto&) {}))),
               IssuerRegistry(issuer_->get_registry()));
  EXPECT_EQ(issuer_->find_token_fault(issuer_->get_registry().tokens.begin()->second), "revoked");
}

TEST_F(IssuerTest, next_roster_undoes_only_the_removals_that_the_operator_has_seen) {
  start_with_token(8);
  const auto remove_host = [&](std::size_t index) {
    require_value(issuer_->remove_hosts({make_counted_host(index).name}));
    run_for(1s);
    EXPECT_FALSE(issuer_->remove_hosts({make_counted_host(index).name}));
  };
  remove_host(1);
  const std::uint64_t exported_revision = get_roster().get_revision();
  remove_host(2);
  start_issuer(
      make_issued_roster(8, {.reviewed_revision = exported_revision}, 2),
      require_value(decode_issuer_registry(encode_issuer_registry(issuer_->get_registry()))));
  run_for(1s);
  EXPECT_TRUE(find_host(1));
  EXPECT_FALSE(find_host(2));
  EXPECT_TRUE(std::holds_alternative<Refusal>(send_renewal(make_counted_host(2))));
  send_join(make_counted_host(2));
  run_for(1s);
  EXPECT_TRUE(find_host(2));
}

}  // namespace
}  // namespace tocsin
