#include "roster/roster.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <nlohmann/json.hpp>

#include "roster/roster_update.h"
#include "roster/unsigned_roster.h"
#include "tests/roster/sample_roster.h"

namespace tocsin {
namespace {

Result<std::shared_ptr<const Roster>> decode_sample_roster(const Bytes& encoding) {
  return Roster::decode(encoding, make_sample_operator_key().get_public_key());
}

TEST(Roster, preserves_hosts_and_their_order) {
  std::vector<RosterHost> hosts = make_sample_hosts(50);
  hosts[7].address = {"2001:db8::7", 65535};
  hosts[7].site = "Z\xc3\xbcrich";
  const auto roster = make_sample_roster(hosts, 9);
  EXPECT_EQ(roster->get_version(), 9);
  EXPECT_EQ(roster->list_hosts(), hosts);
  for (HostIndex index = 0; index < hosts.size(); ++index) {
    EXPECT_EQ(roster->find_host(hosts[index].public_key), index);
    EXPECT_EQ(roster->get_site_names().at(roster->get_site_index(index)), hosts[index].site);
  }
  EXPECT_EQ(roster->find_host(make_sample_key(50).get_public_key()), std::nullopt);
}

TEST(Roster, rejects_every_modified_byte_and_truncation) {
  const Bytes encoding = make_sample_roster(make_sample_hosts(2))->get_encoding();
  for (std::size_t offset = 0; offset < encoding.size(); ++offset) {
    Bytes modified = encoding;
    modified[offset] ^= 1;
    EXPECT_FALSE(decode_sample_roster(modified)) << offset;
    EXPECT_FALSE(decode_sample_roster(encoding.substr(0, offset))) << offset;
  }
}

TEST(Roster, refuses_a_key_of_small_order_and_opens_a_stored_roster_without_its_host) {
  std::vector<RosterHost> hosts = make_sample_hosts(2);
  const Bytes encoding = make_sample_roster(hosts)->get_encoding();
  const std::size_t key_offset = encoding.find(hosts[0].public_key.get_bytes());
  for (const Bytes& key : {Bytes(32, '\0'), '\1' + Bytes(31, '\0'), '\xec' + Bytes(31, '\xff')}) {
    hosts[0].public_key = require_value(PublicKey::from_bytes(key));
    EXPECT_TRUE(has_error(sign_roster(2, hosts, make_sample_operator_key()), "small order"));

    Bytes content = encoding.substr(0, encoding.size() - kSignatureBytes);
    content.replace(key_offset, key.size(), key);
    content += make_sample_operator_key().sign_message("TOCSIN ROSTER\n" +
                                                       Bytes(compute_sha256(content).as_bytes()));
    const auto roster = require_value(decode_sample_roster(content));
    EXPECT_FALSE(roster->get_host(0).is_installed);
    EXPECT_EQ(roster->get_host(1), hosts[1]);
  }
}

TEST(Roster, rejects_signature_of_another_key) {
  const Bytes encoding = require_value(sign_roster(2, make_sample_hosts(2), make_sample_key(0)));
  EXPECT_TRUE(has_error(decode_sample_roster(encoding), "expected operator_key="));
}

TEST(Roster, keeps_invariants_when_signed_content_is_malformed) {
  const Bytes encoding = make_sample_roster(make_sample_hosts(3))->get_encoding();
  EXPECT_TRUE(rc::check([&](std::size_t offset, char value) {
    Bytes content = encoding.substr(0, encoding.size() - kSignatureBytes);
    const bool is_unchanged = std::exchange(content[offset % content.size()], value) == value;
    content += make_sample_operator_key().sign_message("TOCSIN ROSTER\n" +
                                                       Bytes(compute_sha256(content).as_bytes()));
    const auto roster = decode_sample_roster(content);
    RC_ASSERT(roster.has_value() || !is_unchanged);
    for (HostIndex index = 0; roster && index < (*roster)->get_host_count(); ++index) {
      RC_ASSERT((*roster)->find_host((*roster)->get_host(index).public_key) == index);
    }
  }));
}

TEST(Roster, refuses_duplicate_and_unprintable_fields) {
  const auto validate_with = [](const std::function<void(RosterHost&)>& modify) {
    std::vector<RosterHost> hosts = make_sample_hosts(2);
    modify(hosts[1]);
    return validate_roster_hosts(hosts);
  };
  EXPECT_TRUE(has_error(validate_with([](auto& host) { host.name = "host-0"; }), "name=host-0"));
  EXPECT_TRUE(has_error(validate_with([](auto& host) { host.address.port = 1; }),
                        "hosts host-0 and host-1 both have address=127.0.0.1:1"));
  EXPECT_TRUE(has_error(
      validate_with([](auto& host) { host.public_key = make_sample_key(0).get_public_key(); }),
      "both have public_key="));
  EXPECT_TRUE(has_error(validate_with([](auto& host) { host.site = "\x1b[2J"; }), "\\x1b[2J"));
  EXPECT_TRUE(has_error(validate_with([](auto& host) { host.site = "Z\xfcrich"; }), "UTF-8"));
  EXPECT_TRUE(has_error(validate_with([](auto& host) { host.site = "\xed\xa0\x80"; }), "UTF-8"));
  EXPECT_TRUE(has_error(validate_roster_hosts({}), "host_count=0"));
}

TEST(RosterUpdate, refuses_older_and_equal_versions) {
  const auto roster = make_sample_roster(make_sample_hosts(1), 5);
  EXPECT_TRUE(has_error(check_roster_version(roster->get_version(), 4), "version=4 is not newer"));
  EXPECT_FALSE(check_roster_version(roster->get_version(), 5));
  EXPECT_TRUE(check_roster_version(roster->get_version(), 6));
}

TEST(RosterUpdate, refuses_mass_removal_unless_allowed) {
  const auto roster = make_sample_roster(make_sample_hosts(100));
  EXPECT_TRUE(check_roster_removals(*roster, make_sample_hosts(90), 0));
  EXPECT_TRUE(has_error(check_roster_removals(*roster, make_sample_hosts(89), 0),
                        "removes 11 of 100 hosts, starting with host-89"));
  EXPECT_FALSE(check_roster_removals(*roster, make_sample_hosts(50), 49));
  EXPECT_TRUE(check_roster_removals(*roster, make_sample_hosts(50), 50));

  const auto small_roster = make_sample_roster(make_sample_hosts(3));
  EXPECT_TRUE(check_roster_removals(*small_roster, make_sample_hosts(2), 0));
  EXPECT_FALSE(check_roster_removals(*small_roster, make_sample_hosts(1), 0));
}

TEST(UnsignedRoster, survives_encoding_and_rejects_other_documents) {
  const UnsignedRoster roster{7, make_sample_hosts(4)};
  const auto decoded = require_value(parse_unsigned_roster(encode_unsigned_roster(roster).dump()));
  EXPECT_EQ(decoded.version, 7);
  EXPECT_EQ(decoded.hosts, roster.hosts);
  EXPECT_FALSE(parse_unsigned_roster(R"({"format_version": 1, "version": -1, "hosts": []})"));
  EXPECT_FALSE(parse_unsigned_roster(std::string(100000, '[') + std::string(100000, ']')));
}

}  // namespace
}  // namespace tocsin
