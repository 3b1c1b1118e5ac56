#pragma once

#include <variant>
#include <vector>

#include "overlay/context.h"
#include "overlay/wan/alert_digest.h"

// The wire format of alerts between sites. A datagram is 0x40 plus its index in `Datagram` as one
// byte, and then its fields (field_codec.h). All are sealed, except an IndexNode, ClaimHint or
// StripeNotice on the LAN.
namespace tocsin::overlay::wan {

// Leaves room for the longest record header.
inline constexpr std::size_t kChunkBytes = 928;
inline constexpr std::size_t kMaxRequestedChunkCount = 128;

[[nodiscard]] constexpr std::size_t count_chunks(std::size_t alert_bytes) {
  return (alert_bytes + kChunkBytes - 1) / kChunkBytes;
}

// In a record's sequence, which requests repeat: the chunks are those of compress_alert().
inline constexpr std::uint64_t kCompressedSequenceBit = std::uint64_t{1} << 63;

// Release 0.6.0 rejects a datagram with a further field. So later ones, which know the types after
// NewerChunk, identify themselves with this build tag, and with the low byte of
// ClaimRequest::max_alert_bytes. That of 0.6.0 matches by chance in one of 256 large requests,
// whose answers it then ignores.
inline constexpr std::uint32_t kExtensionTag = 0x74730006;
inline constexpr std::uint8_t kExtensionMark = 0xa6;

// A record and one part of its alert. Without data it is an offer.
struct RecordChunk {
  bool is_relayed = false;
  Record record;
  std::uint16_t request_id = 0;  // Of the ChunkRequest that it answers, or zero.
  std::uint16_t chunk_index = 0;
  Bytes data;
  TOCSIN_WIRE_FIELDS(is_relayed, record.sequence, record.alert_id.bytes, record.claim.service,
                     record.claim.build_id.bytes, record.claim.bug_id.bytes, record.is_contested,
                     record.origin_id, record.signature, record.alert_bytes, request_id,
                     chunk_index, data);

  [[nodiscard]] LogKind get_log() const { return to_log_kind(is_relayed); }
};

struct ChunkRequest {
  bool is_relayed = false;
  std::uint64_t sequence = 0;
  std::uint16_t request_id = 0;  // Not zero. A repetition is ignored.
  std::vector<std::uint16_t> chunk_indexes;
  TOCSIN_WIRE_FIELDS(is_relayed, sequence, request_id, chunk_indexes);
};

// The sender's state. The receiver replies with its own if they differ, or if is_introduction.
struct Summary {
  AlertDigest alert_digest;
  bool is_reply = false;
  bool is_introduction = false;  // The sender has had no Summary from this partner.
  bool allows_requests = true;
  std::vector<std::uint32_t> build_tags;  // For a partner: the low bits of its build keys.
  TOCSIN_WIRE_FIELDS(alert_digest, is_reply, is_introduction, allows_requests, build_tags);
};

struct NodeRequest {
  std::vector<IndexHash> hashes;
  TOCSIN_WIRE_FIELDS(hashes);
};

// A node of a ClaimIndex. Its hash is compute_index_hash() of this datagram.
struct IndexNode {
  struct Entry {
    std::uint32_t group = 0;
    std::uint64_t claim_key = 0;
    TOCSIN_WIRE_FIELDS(group, claim_key);
  };
  struct Child {
    std::uint32_t first_group = 0;
    std::uint32_t last_group = 0;
    IndexHash hash;
    TOCSIN_WIRE_FIELDS(first_group, last_group, hash);
  };

  std::vector<Entry> entries;
  std::vector<Child> children;
  // Parallel to `entries`, without trailing zeros. In a proof group, the rest of each alert key.
  std::vector<std::uint64_t> key_suffixes;
  TOCSIN_WIRE_FIELDS(entries, children, key_suffixes);
};

// Requests the first RecordChunk of an alert with a key of a ClaimIndex, unless it exceeds
// max_alert_bytes.
struct ClaimRequest {
  std::uint64_t claim_key = 0;
  std::uint32_t max_alert_bytes = 0;
  TOCSIN_WIRE_FIELDS(claim_key, max_alert_bytes);
};

// The requested alert was evicted or is unreadable.
struct ClaimAbsence {
  std::uint64_t claim_key = 0;
  TOCSIN_WIRE_FIELDS(claim_key);
};

// Tells a neighbour that the sender is fetching from witnesses.
struct CatchUpNotice {
  TOCSIN_WIRE_FIELDS();
};

// The requested alert exceeds max_alert_bytes, or the sender's upload budget at present.
struct ClaimDeferral {
  TOCSIN_WIRE_FIELDS();
};

// Floods among hosts that catch up: a transfer from a witness to this site has advanced.
struct ProgressNotice {
  std::uint64_t notice_id = 0;
  TOCSIN_WIRE_FIELDS(notice_id);
};

// Suggests that some host of the site has proved a claim. Plain, so it costs no key derivation.
struct ClaimHint {
  std::uint64_t build_key = 0;
  std::uint64_t claim_key = 0;
  TOCSIN_WIRE_FIELDS(build_key, claim_key);
};

// Releases before 0.6.0 mute the sender of an alert that they cannot decode, but ignore an unknown
// datagram type. decode_datagram returns the chunk itself.
template <int MinAlertVersion>
struct VersionedChunk {
  RecordChunk chunk;
  TOCSIN_WIRE_FIELDS(chunk);
};
using Version3Chunk = VersionedChunk<3>;  // Known since 0.5.0.
using NewerChunk = VersionedChunk<4>;     // Since 0.6.0, for every later format.
// Release 0.6.0 would mute the sender of a compressed alert in a NewerChunk.
using CompressedChunk = VersionedChunk<UINT8_MAX>;

// An alert of one chunk that the sender is still checking.
struct UncheckedChunk {
  RecordChunk chunk;
  TOCSIN_WIRE_FIELDS(chunk);
};

// A ClaimDeferral that also identifies the alert, which the requester may not need after all.
struct DescribedDeferral {
  std::uint64_t claim_key = 0;
  AlertId alert_id;
  Bytes alert_header;  // The first kAlertHeaderBytes.
  TOCSIN_WIRE_FIELDS(claim_key, alert_id.bytes, alert_header);
};

// Hostile hosts would need a second preimage during the transfer.
using ChunkHash = std::array<std::uint8_t, 10>;

// Describes a large alert that crosses the WAN in stripes (stripe_exchange.h).
struct StripeManifest {
  RecordChunk offer;  // Signed by the origin. Its size is that of the transferred form.
  std::uint8_t stripe_count = 0;
  std::vector<ChunkHash> group_hashes;  // The Merkle roots of 32 chunks each.
  Bytes signature;                      // By the origin, over the other fields.
  TOCSIN_WIRE_FIELDS(offer, stripe_count, group_hashes, signature);
};

struct StripeChunk {
  std::uint64_t transfer_key = 0;
  std::uint16_t chunk_index = 0;
  Bytes data;
  std::vector<ChunkHash> path;  // To its group's hash.
  TOCSIN_WIRE_FIELDS(transfer_key, chunk_index, data, path);
};

// One collector's part of a stripe that several of a site fetch.
struct StripeShare {
  std::uint8_t rank = 0;
  std::uint16_t other_rank_mask = 0;
  TOCSIN_WIRE_FIELDS(rank, other_rank_mask);
};

// Subscribes to a stripe, and acknowledges its chunks. Empty bitmaps end the subscription.
struct StripeAcknowledgement {
  std::uint64_t transfer_key = 0;
  std::uint8_t stripe_index = 0;
  Bytes held_bitmap;
  Bytes delivered_bitmap;  // Those that the recipient has delivered.
  StripeShare share;       // The other chunks are requested only once it has all of these.
  TOCSIN_WIRE_FIELDS(transfer_key, stripe_index, held_bitmap, delivered_bitmap, share);
};

// Tells the hosts of a site that one of them is receiving an alert in stripes. Plain.
struct StripeNotice {
  IndexHash alert_key;
  TOCSIN_WIRE_FIELDS(alert_key);
};

using Datagram =
    std::variant<RecordChunk, ChunkRequest, Summary, NodeRequest, IndexNode, ClaimRequest,
                 ClaimAbsence, CatchUpNotice, ClaimHint, ClaimDeferral, ProgressNotice,
                 Version3Chunk, NewerChunk, UncheckedChunk, TestAlert, StripeManifest, StripeChunk,
                 StripeAcknowledgement, StripeNotice, DescribedDeferral, CompressedChunk>;

[[nodiscard]] bool is_wan_datagram(ByteView payload);
[[nodiscard]] Bytes encode_datagram(const Datagram& datagram);
// Validates untrusted bytes.
[[nodiscard]] Result<Datagram> decode_datagram(ByteView payload);
// Returns the datagram's size at the IP layer.
std::size_t send_datagram(Context& context, HostIndex peer, const Datagram& datagram,
                          DatagramSecurity security = DatagramSecurity::Sealed);

}  // namespace tocsin::overlay::wan
