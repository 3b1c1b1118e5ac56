#include "overlay/wan/stripe_chunks.h"

#include <gtest/gtest.h>

namespace tocsin::overlay::wan {
namespace {

TEST(StripeChunks, fit_a_datagram_and_are_invalid_after_any_change) {
  RandomGenerator random(1);
  for (const std::size_t alert_bytes :
       {std::size_t{1}, 32 * kStripeChunkBytes, std::size_t{100'001}, kMaxEncodedAlertBytes}) {
    Bytes alert;
    while (alert.size() < alert_bytes) append_big_endian(alert, random.draw_integer());
    alert.resize(alert_bytes);
    StripeManifest manifest{.signature = Bytes(kMaxSignatureBytes, 's')};
    manifest.offer.record.alert_bytes = alert_bytes;
    manifest.offer.record.claim.service = Bytes(64, 'n');
    manifest.offer.record.signature = manifest.signature;
    const std::vector<StripeChunk> chunks = split_alert(alert, manifest);
    EXPECT_LE(encode_datagram(manifest).size(), kMaxDatagramBytes);
    Bytes joined_alert;
    for (const StripeChunk& chunk : chunks) {
      joined_alert += chunk.data;
      ASSERT_TRUE(is_valid_chunk(manifest, chunk));
      ASSERT_LE(encode_datagram(chunk).size(), kMaxDatagramBytes);
      std::vector<StripeChunk> changed(4, chunk);
      changed[0].data[random.draw_index(chunk.data.size())] ^= 1;
      changed[1].path[random.draw_index(chunk.path.size())].back() ^= 1;
      changed[2].chunk_index ^= 1U << random.draw_index(16);
      changed[3].path.pop_back();
      for (const StripeChunk& invalid : changed) ASSERT_FALSE(is_valid_chunk(manifest, invalid));
    }
    EXPECT_EQ(joined_alert, alert);
  }
}

}  // namespace
}  // namespace tocsin::overlay::wan
