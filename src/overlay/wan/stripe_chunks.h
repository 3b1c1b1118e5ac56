#pragma once

#include <vector>

#include "overlay/wan/datagrams.h"

// The chunks of an alert that travels in stripes. Each carries a Merkle path to a hash in the
// origin's manifest, so no host accepts or forwards a corrupted one.
namespace tocsin::overlay::wan {

inline constexpr std::size_t kStripeChunkBytes = 1128;

[[nodiscard]] constexpr std::size_t count_stripe_chunks(std::size_t alert_bytes) {
  return (alert_bytes + kStripeChunkBytes - 1) / kStripeChunkBytes;
}

// Sets the group hashes of `manifest`, and returns chunks that have its transfer key.
[[nodiscard]] std::vector<StripeChunk> split_alert(ByteView transferred_alert,
                                                   StripeManifest& manifest);
[[nodiscard]] bool is_valid_chunk(const StripeManifest& manifest, const StripeChunk& chunk);

// The bytes that the origin signs.
[[nodiscard]] Bytes encode_statement(const StripeManifest& manifest);
[[nodiscard]] std::uint64_t compute_transfer_key(const StripeManifest& manifest);

}  // namespace tocsin::overlay::wan
