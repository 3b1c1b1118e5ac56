// What a host accepts from a holder of the issuer's key.
#include <random>

#include "tests/enrolment/sample_fleet.h"

namespace tocsin {
namespace {

using Edit = std::function<void(SupplementContent&)>;

class StolenKey : public testing::Test {
 protected:
  Result<> offer_revision(const Edit& edit) {
    return updates_.offer_update(sign_revision(updates_.get_newest_roster(), edit), time_);
  }

  Result<> offer_hosts(std::size_t count) {
    return offer_revision([&](SupplementContent& content) {
      for (; count > 0; --count) add_host(content, make_counted_host(next_index_++));
    });
  }

  void advance_time(Duration duration) { updates_.accept_ready_roster(time_ += duration); }
  [[nodiscard]] const Roster& get_roster() const { return *updates_.get_accepted_roster(); }

  RosterUpdates updates_{
      make_issued_roster(10, {.sites = {"site-0"}, .rate = {5, 1min}, .probation = 16h})};
  TimePoint time_ = kStartTime;
  std::size_t next_index_ = 10;
};

TEST_F(StolenKey, cannot_change_other_sites_or_impersonate_a_host) {
  const auto add = [](const RosterHost& host) -> Edit {
    return [host](SupplementContent& content) { add_host(content, host); };
  };
  RosterHost namesake = make_counted_host(20);
  namesake.name = make_counted_host(9).name;
  RosterHost lookalike = make_counted_host(20);
  Bytes key(make_counted_host(9).public_key.get_bytes());
  key.back() ^= 1;
  lookalike.public_key = require_value(PublicKey::from_bytes(key));

  EXPECT_TRUE(has_error(offer_revision(add(make_counted_host(20, "site-1"))), "may not add host="));
  EXPECT_TRUE(has_error(offer_revision(add(make_counted_host(20, "new"))), "may not add site=new"));
  EXPECT_TRUE(has_error(offer_revision([](auto& content) { content.removed_indexes = {9}; }),
                        "may not remove"));
  EXPECT_TRUE(has_error(offer_revision(add(namesake)), "twice"));
  EXPECT_TRUE(has_error(offer_revision(add(lookalike)), "start alike"));
  EXPECT_TRUE(has_error(offer_revision(add(make_counted_host(3))), "twice"));
  EXPECT_EQ(updates_.get_newest_roster()->get_revision(), 1);
}

TEST_F(StolenKey, cannot_widen_its_grant_or_sign_for_the_operator) {
  IssuerGrant grant = get_roster().get_supplement()->grant;
  grant.rate.count = 1000;
  EXPECT_TRUE(has_error(offer_revision([&](SupplementContent& content) {
                          content.encoded_grant =
                              require_value(sign_issuer_grant(grant, make_sample_key(0)));
                        }),
                        "not signed by operator_key"));
  EXPECT_TRUE(has_error(offer_revision([](auto& content) { content.revision = 1; }), "signature"));
  const Bytes other_signer = sign_revision(
      updates_.get_newest_roster(), [](auto&) {}, make_sample_key(1));
  EXPECT_TRUE(has_error(updates_.offer_update(other_signer, time_), "signature"));
}

TEST_F(StolenKey, is_useless_after_the_next_roster) {
  const RosterPointer old_roster = updates_.get_newest_roster();
  ASSERT_TRUE(offer_hosts(2));
  updates_.install_roster(Roster::remove_supplement(make_issued_roster(10, {}, 2)), {}, time_);
  EXPECT_EQ(get_roster().get_host_count(), 10);
  EXPECT_TRUE(has_error(updates_.offer_update(sign_revision(old_roster, [](auto&) {}), time_),
                        "not for roster version=2"));
}

TEST_F(StolenKey, excess_waits_until_the_rate_has_paid_for_it) {
  advance_time(24h);
  ASSERT_TRUE(offer_hosts(5));
  EXPECT_EQ(get_roster().get_host_count(), 15);
  ASSERT_TRUE(offer_hosts(10));
  EXPECT_EQ(updates_.get_ready_time(), time_ + 2min);
  // The wait does not pay for a later revision.
  advance_time(119s);
  ASSERT_TRUE(offer_hosts(100));
  EXPECT_EQ(get_roster().get_host_count(), 15);
  advance_time(1s);
  EXPECT_EQ(get_roster().get_host_count(), 25);
}

TEST_F(StolenKey, cannot_backdate_a_host) {
  ASSERT_TRUE(offer_revision([](SupplementContent& content) {
    add_host(content, make_counted_host(20));
    content.tick += kMatureAge;
  }));
  EXPECT_EQ(updates_.get_ready_time(), time_ + 16h);
  EXPECT_TRUE(has_error(offer_revision([](SupplementContent& content) {
                          content.added_hosts.begin()->second.join_tick = 0;
                        }),
                        "invalid join_tick"));
}

TEST_F(StolenKey, removes_at_most_half_of_the_counted_hosts_in_a_probation) {
  for (HostIndex index = 1; index <= 5; ++index)
    ASSERT_TRUE(offer_revision([&](auto& content) { content.removed_indexes.insert(index); }));
  EXPECT_EQ(count_counted_hosts(get_roster()), 5);
  advance_time(1h);
  ASSERT_TRUE(offer_revision([](auto& content) { content.removed_indexes.insert(6); }));
  advance_time(1h);
  EXPECT_EQ(count_counted_hosts(get_roster()), 5);
}

TEST_F(StolenKey, confirmation_admits_only_the_revision_that_witnesses_were_asked_about) {
  EXPECT_FALSE(updates_.select_confirmation_goal());
  ASSERT_TRUE(offer_hosts(20));
  const overlay::DocumentDigest digest = updates_.select_confirmation_goal().value();
  EXPECT_FALSE(updates_.has_accepted_supplement(digest));
  ASSERT_TRUE(offer_hosts(20));
  updates_.handle_confirmation(time_);
  EXPECT_EQ(get_roster().get_host_count(), 30);
  EXPECT_TRUE(updates_.has_accepted_supplement(digest));
}

// The thief forks, skips revisions and turns the ticks back and forth.
TEST_F(StolenKey, no_sequence_of_revisions_exceeds_the_rate_or_shortens_a_probation) {
  for (unsigned seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    std::minstd_rand random(seed + 1);
    updates_ = RosterUpdates(make_issued_roster(10, {.rate = {5, 1min}, .probation = 8min}));
    const TimePoint start_time = time_;
    std::map<PublicKey, TimePoint> offer_times;
    std::set<PublicKey> admitted_keys;
    for (int step = 0; step < 120; ++step) {
      const RosterPointer parent =
          random() % 2 == 0 ? updates_.get_accepted_roster() : updates_.get_newest_roster();
      const Bytes revision = sign_revision(parent, [&](SupplementContent& content) {
        content.revision = updates_.get_newest_roster()->get_revision() + 1 + random() % 3;
        content.tick += random() % 4;
        for (auto count = random() % 4; count > 0; --count) {
          const RosterHost host = make_counted_host(next_index_++);
          content.added_hosts[host.public_key] = {
              host, content.tick - static_cast<std::uint32_t>(random() % 4)};
          offer_times[host.public_key] = time_;
        }
      });
      ASSERT_TRUE(updates_.offer_update(revision, time_));
      advance_time(random() % 20 * 1s);
      for (const RosterHost& host : get_roster().list_hosts()) {
        if (!offer_times.contains(host.public_key)) continue;
        admitted_keys.insert(host.public_key);
        ASSERT_TRUE(!host.is_counted() || time_ >= offer_times.at(host.public_key) + 8min);
      }
      ASSERT_LE(admitted_keys.size(), 5 + (time_ - start_time) / 12s);
    }
    EXPECT_GT(admitted_keys.size(), 5);
  }
}

TEST(SupplementDelta, turns_any_revision_into_the_next) {
  std::minstd_rand random(1);
  RosterPointer roster = make_issued_roster(40);
  for (std::size_t step = 0; step < 100; ++step) {
    SCOPED_TRACE(step);
    const Bytes encoding = sign_revision(roster, [&](SupplementContent& content) {
      content.tick += random() % 2;
      for (auto count = random() % 4; count > 0; --count) {
        add_host(content,
                 make_counted_host(40 + random() % 60, fmt::format("site-{}", random() % 9)));
        content.added_hosts.erase(make_counted_host(40 + random() % 60).public_key);
        const auto index = static_cast<HostIndex>(1 + random() % 39);
        if (content.removed_indexes.erase(index) == 0) content.removed_indexes.insert(index);
      }
    });
    const RosterPointer next = require_value(Roster::add_supplement(roster, encoding));
    const Bytes delta = make_supplement_delta(*roster->get_supplement(), *next->get_supplement());
    ASSERT_EQ(require_value(apply_supplement_delta(roster->get_supplement()->encoding, delta)),
              encoding);
    EXPECT_LT(delta.size(), 600);
    roster = require_value(
        Roster::decode(next->encode_file(), make_sample_operator_key().get_public_key()));
    ASSERT_EQ(roster->list_hosts(), next->list_hosts());
    for (HostIndex index = 0; index < roster->get_host_count(); ++index)
      ASSERT_EQ(roster->find_host(roster->get_host(index).public_key), index);
  }
}

}  // namespace
}  // namespace tocsin
