// The state that clients can make screening and bindings keep, under ten times the demand.

#include "binding/script_binder.h"
#include "binding/token_keys.h"
#include "binding/translator.h"
#include "common/digest.h"
#include "screening/policy/address_table.h"
#include "tests/limits/resource_cap.h"

namespace tocsin {
namespace {

Bytes make_token(std::size_t index) {
  return compute_sha256(std::to_string(index)).to_hex().substr(0, 16);
}

// Even indexes are the live service's tokens, and odd ones the replica's.
Bytes make_token_line(std::size_t first_index, std::size_t token_count) {
  Bytes line = "ID";
  for (std::size_t index = 0; index < token_count; ++index)
    line += ' ' + make_token(first_index + 2 * index);
  return line + '\n';
}

TEST(ScreeningLimitTest, bounds_the_history_of_655360_clients_in_distinct_subnets) {
  const ResourceCap cap(48);
  AddressTable addresses;
  for (std::uint32_t index = 0; index < 10 * AddressTable::kMaxAddressCount; ++index) {
    const asio::ip::address_v4 attacker(index << 8);
    addresses.record_input(asio::ip::address_v4(attacker.to_uint() + 1), {});
    addresses.record_exploit(attacker, {});
    ASSERT_EQ(addresses.classify_address(attacker, {}), AddressClass::Attacker);
  }
}

TEST(BindingLimitTest, translates_the_newest_of_320000_tokens) {
  const ResourceCap cap(16);
  binding::Translator translator;
  for (std::size_t index = 0; index < 640'000; index += 32) {
    const Bytes live_line = make_token_line(index, 16);
    const Bytes replica_line = make_token_line(index + 1, 16);
    translator.add_replies({index, index}, live_line, replica_line);
    ASSERT_EQ(translator.translate_request({index, index}, live_line), replica_line);
  }
}

TEST(BindingLimitTest, translates_a_request_of_10_mib_that_repeats_one_token) {
  const ResourceCap cap(128);
  binding::Translator translator;
  translator.add_replies({}, make_token_line(0, 1), make_token_line(1, 1));
  const Bytes line = make_token_line(0, 1);
  Bytes request;
  while (request.size() < 10 * kMebibyte) request += line;
  EXPECT_TRUE(translator.translate_request({}, request).value().starts_with(make_token_line(1, 1)));
  EXPECT_LE(binding::list_repeated_keys(request).size(), 128);
}

TEST(BindingLimitTest, sends_a_valid_script_for_10240_repeated_tokens) {
  const ResourceCap cap(16);
  ReplayScript script{{"LOGIN\n"}};
  std::vector<Bytes> replies;
  for (std::size_t index = 0; index < 20 * kMaxBindingCount; index += 16) {
    script.recorded_replies.push_back(make_token_line(index, 8));
    script.messages.push_back(script.recorded_replies.back());
    replies.push_back(make_token_line(index + 1, 8));
  }
  script.recorded_replies.emplace_back();
  const Session login;
  binding::ScriptBinder binder(script, login);
  for (std::size_t index = 0; index < script.messages.size(); ++index)
    std::ignore = binder.prepare_message(index, replies);
  const ReplayScript sent_script = binder.take_sent_script();
  EXPECT_EQ(sent_script.layout.bindings.size(), kMaxBindingCount);
  EXPECT_TRUE(decode_script(encode_script(sent_script)) == sent_script);
}

}  // namespace
}  // namespace tocsin
