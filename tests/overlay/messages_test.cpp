#include "overlay/protocol/messages.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "overlay/environment.h"
#include "tests/overlay/example_messages.h"

namespace tocsin::overlay {
namespace {

TEST(Messages, every_type_survives_encoding) {
  for (const Message& message : list_example_messages()) {
    EXPECT_TRUE(decode_message(encode_message(message)).value() == message) << message.index();
  }
}

TEST(Messages, rejects_values_over_their_limits_by_name) {
  Record bad_name = make_record();
  bad_name.claim.service = "../freight";
  Record long_signature = make_record();
  long_signature.signature += 's';
  const std::vector<std::pair<Message, std::string>> cases{
      {Hello{.services = std::vector<ServiceKeys>(257)}, "service_count=257"},
      {LinkState{static_cast<Interest>(4)}, "interest=4"},
      {RecordBatch{.records = std::vector(65, make_record())}, "record_count=65"},
      {RecordBatch{.records = {Record{}}}, "sequence=0"},
      {RecordBatch{.records = {bad_name}}, "../freight"},
      {RecordBatch{.records = {long_signature}}, "signature_bytes=65"},
      {SyncRequest{.bucket_digests = std::vector<std::uint64_t>(513)}, "bucket_count=513"},
      {FetchRequest{.sequences = std::vector<std::uint64_t>(65)}, "sequence_count=65"},
      {RosterChunk{.total_bytes = kMaxRosterTransferBytes + 1}, "roster_bytes=33554433"},
      {RosterChunk{.total_bytes = 5, .data = "a"}, "roster_chunk_bytes=1"},
      {RosterChunk{.data = Bytes(kMaxMessageBytes, 'r')}, "message_bytes="}};
  for (const auto& [message, expected_text] : cases) {
    const auto result = decode_message(encode_message(message));
    ASSERT_FALSE(result) << expected_text;
    EXPECT_THAT(result.error().message, testing::HasSubstr(expected_text));
  }
}

TEST(Messages, ignores_a_later_message_type_and_rejects_a_later_protocol_version) {
  EXPECT_EQ(decode_message("\x78\x01").value().index(), 0);
  EXPECT_THAT(decode_message("\x0a\x02\x08\x03").error().message,
              testing::HasSubstr("protocol_version=3"));
}

RC_GTEST_PROP(Messages, corrupted_encoding_is_rejected_or_decodes_to_a_valid_message, ()) {
  for (const Message& example : list_example_messages()) {
    Bytes encoding = encode_message(example);
    encoding.replace(*rc::gen::inRange<std::size_t>(0, encoding.size()), *rc::gen::inRange(0, 3),
                     *rc::gen::inRange(0, 3), *rc::gen::arbitrary<char>());
    if (const auto message = decode_message(encoding)) {
      const bool is_stable = decode_message(encode_message(*message)).value() == *message;
      RC_ASSERT(is_stable);
    }
  }
}

}  // namespace
}  // namespace tocsin::overlay
