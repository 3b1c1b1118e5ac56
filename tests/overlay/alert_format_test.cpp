#include "overlay/flood/alert_format.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "overlay/wan/datagrams.h"
#include "sim/service_model.h"

namespace tocsin::overlay {
namespace {

Bytes make_padded_alert(std::size_t byte_count) {
  Bytes encoding = encode_alert(sim::make_exploit_alert({}));
  encoding.resize(byte_count, 'A');
  return encoding;
}

TEST(AlertFormat, compression_is_used_only_if_it_saves_a_datagram) {
  EXPECT_FALSE(compress_alert(make_padded_alert(wan::kChunkBytes)));
  EXPECT_FALSE(compress_alert(encode_alert(sim::make_exploit_alert({}, 100'000))));
  const Bytes alert = make_padded_alert(kMaxEncodedAlertBytes);
  Bytes transferred_alert = compress_alert(alert).value();
  EXPECT_LE(transferred_alert.size(), wan::kChunkBytes);
  ASSERT_TRUE(decompress_alert(transferred_alert));
  EXPECT_EQ(transferred_alert, alert);
}

TEST(AlertFormat, rejects_an_oversized_or_nested_compressed_alert) {
  Bytes oversized = compress_alert(make_padded_alert(kMaxEncodedAlertBytes + 1)).value();
  EXPECT_FALSE(decompress_alert(oversized));
  Bytes nested = compress_alert(oversized + Bytes(10'000, 'A')).value();
  EXPECT_FALSE(decompress_alert(nested));
}

RC_GTEST_PROP(AlertFormat, corrupted_compressed_alert_stays_within_the_size_limit, ()) {
  Bytes transferred_alert = compress_alert(make_padded_alert(10'000)).value();
  const auto offset = *rc::gen::inRange<std::size_t>(0, transferred_alert.size());
  transferred_alert.replace(offset, *rc::gen::inRange(0, 8), *rc::gen::arbitrary<std::string>());
  const Bytes original = transferred_alert;
  if (!decompress_alert(transferred_alert)) RC_ASSERT(transferred_alert == original);
  RC_ASSERT(transferred_alert.size() <= kMaxEncodedAlertBytes);
}

}  // namespace
}  // namespace tocsin::overlay
