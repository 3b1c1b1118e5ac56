#include "transport/frames.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "tests/support/result_matchers.h"
#include "transport/warning_log.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxPayloadBytes = 200;

// Returns the payloads, followed by the error if there is one.
std::vector<Bytes> decode_in_segments(ByteView stream, std::size_t segment_bytes) {
  LinkFrameDecoder decoder(kMaxPayloadBytes);
  std::vector<Bytes> outputs;
  for (std::size_t offset = 0; offset < stream.size(); offset += segment_bytes) {
    const Result<> result = decoder.decode_frames(stream.substr(offset, segment_bytes),
                                                  [&](LinkFrameType, ByteView payload) {
                                                    outputs.emplace_back(payload);
                                                    return Result<>();
                                                  });
    if (!result) {
      outputs.push_back(result.error().message);
      break;
    }
    RC_ASSERT(decoder.get_buffered_bytes() < kMaxPayloadBytes + 5);
  }
  return outputs;
}

TEST(LinkFrames, decodes_valid_and_modified_streams_equally_in_any_segmentation) {
  EXPECT_TRUE(rc::check([](const std::vector<Bytes>& payloads, std::uint8_t segment_bytes,
                           std::size_t offset, char value) {
    Bytes stream;
    for (const Bytes& payload : payloads) {
      append_link_frame(stream, LinkFrameType::Message, payload);
    }
    RC_ASSERT(decode_in_segments(stream, segment_bytes + 1) == payloads);
    stream.insert(offset % (stream.size() + 1), 1, value);
    RC_ASSERT(decode_in_segments(stream, segment_bytes + 1) ==
              decode_in_segments(stream, stream.size()));
  }));
}

TEST(LinkFrames, encodes_hello_version_2) {
  const LinkHello hello{.incarnation = 2, .sequence = 3, .listen_port = 4};
  Bytes payload = encode_link_hello(hello);
  EXPECT_EQ(encode_hex(payload), "0002000000000000000200000000000000030004");
  EXPECT_EQ(require_value(decode_link_hello(payload)), hello);
  EXPECT_TRUE(has_error(decode_link_hello(payload.substr(0, 19)), "listen_port"));
  payload[1] = 1;
  EXPECT_TRUE(has_error(decode_link_hello(payload), "protocol_version=1"));
}

TEST(WarningLog, limits_repetition_and_rate) {
  WarningLog log;
  const TimePoint start_time;
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(log.add_warning(std::to_string(index), start_time), index < 16);
  }
  EXPECT_FALSE(log.add_warning("5", start_time + std::chrono::seconds(30)));
  EXPECT_TRUE(log.add_warning("new", start_time + std::chrono::seconds(30)));
  EXPECT_TRUE(log.add_warning("5", start_time + std::chrono::minutes(2)));
  EXPECT_THAT(log.list_recent_warnings(start_time + std::chrono::minutes(11)),
              testing::ElementsAre("5"));
}

}  // namespace
}  // namespace tocsin
