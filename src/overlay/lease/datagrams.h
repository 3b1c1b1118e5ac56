#pragma once

#include <array>
#include <cstdint>
#include <tuple>
#include <variant>
#include <vector>

#include "overlay/protocol/field_codec.h"
#include "overlay/topology/fleet_layout.h"
#include "overlay/wan/alert_digest.h"

// The wire format of the lease. A datagram is its index in `Datagram` as one byte, and then its
// fields in order: integers are big-endian, and a list starts with its length in one byte. It is
// not Protobuf because a heartbeat's size decides the WAN traffic.
namespace tocsin::overlay::lease {

using ShortHash = std::array<std::uint8_t, 16>;
using Signature = std::array<std::uint8_t, 64>;
// The low bits of a witness's HostId, which hosts with different rosters agree on. It may be
// ambiguous, and then the receiver tries each witness that has it.
using WitnessTag = std::uint16_t;

struct Heartbeat {
  WitnessTag witness_tag = 0;
  std::uint8_t index = 0;  // The low bits.
  std::uint64_t element = 0;
  TOCSIN_WIRE_FIELDS(witness_tag, index, element);
};

inline constexpr std::size_t kHeartbeatBytes = 11;
inline constexpr std::size_t kMaxHeartbeatCount = (kMaxDatagramBytes - 3) / kHeartbeatBytes;

// Only its maker can compute the code, so it needs no state to recognise and date it.
struct Nonce {
  std::uint64_t time = 0;
  std::uint64_t code = 0;
  TOCSIN_WIRE_FIELDS(time, code);
};

struct StatementContent {
  std::uint64_t chain_id = 0;
  std::uint64_t clock_ms = 0;  // Since the start of the chain.
  std::uint64_t element = 0;   // The newest at clock_ms.
  std::uint64_t next_commitment = 0;
  bool is_serving = false;
  wan::AlertDigest alert_digest;
  bool has_backlog = false;  // Requests for those alerts have to wait.
  TOCSIN_WIRE_FIELDS(chain_id, clock_ms, element, next_commitment, is_serving, alert_digest,
                     has_backlog);
};

struct Statement {
  StatementContent content;
  Signature signature{};  // Over encode_signed_statement().
  TOCSIN_WIRE_FIELDS(content, signature);
};

// From a witness or carrier to any host of another cell. Plain.
struct HeartbeatBundle {
  std::vector<Heartbeat> heartbeats;
  TOCSIN_WIRE_FIELDS(heartbeats);
};

// From the first host of a cell that had the heartbeats, to its relays. Plain.
struct ForwardedHeartbeats {
  std::vector<Heartbeat> heartbeats;
  TOCSIN_WIRE_FIELDS(heartbeats);
};

// Asks a host of the same site for a HeartbeatList, and brings it heartbeats to pass on. A host of
// another site answers with a HeartbeatBundle.
struct HeartbeatPoll {
  Epoch epoch = 0;
  std::vector<Heartbeat> heartbeats;
  TOCSIN_WIRE_FIELDS(epoch, heartbeats);
};

struct HeartbeatList {
  Epoch epoch = 0;
  std::vector<Heartbeat> heartbeats;
  TOCSIN_WIRE_FIELDS(epoch, heartbeats);
};

// From a relay that is about to request statements, for a StatementDemand with a new nonce.
struct RoundCall {
  bool is_refresh = false;  // Every host that answers gets every statement.
  TOCSIN_WIRE_FIELDS(is_refresh);
};

// From a host to a relay. It replaces the previous one.
struct StatementDemand {
  Nonce nonce;
  bool is_urgent = false;
  std::vector<WitnessTag> witness_tags;
  TOCSIN_WIRE_FIELDS(nonce, is_urgent, witness_tags);
};

// From a relay to a witness.
struct StatementRequest {
  std::uint32_t cookie = 0;  // Secret, so that nobody else can make the relay check a signature.
  ShortHash nonce_root{};
  bool is_urgent = false;  // For the relay's own lease.
  TOCSIN_WIRE_FIELDS(cookie, nonce_root, is_urgent);
};

// Plain.
struct StatementReply {
  std::uint32_t cookie = 0;
  Statement statement;
  TOCSIN_WIRE_FIELDS(cookie, statement);
};

// From a relay to a host, with the proof that the signed root contains its nonce.
struct StatementBatch {
  struct Entry {
    std::uint32_t witness_id = 0;  // The low bits of the HostId.
    Statement statement;
    TOCSIN_WIRE_FIELDS(witness_id, statement);
  };

  Nonce nonce;
  std::uint16_t leaf_index = 0;
  std::vector<ShortHash> path;
  std::vector<Entry> entries;
  TOCSIN_WIRE_FIELDS(nonce, leaf_index, path, entries);
};

// Fits a datagram together with the path in a tree of kMaxRoundHostCount nonces.
inline constexpr std::size_t kMaxBatchEntryCount = 7;
inline constexpr std::size_t kMaxRoundHostCount = 4096;

// From a relay to a witness, for more copies of each heartbeat.
struct BoostRequest {
  TOCSIN_WIRE_FIELDS();
};

struct EpochVotes {
  struct Vote {
    std::uint8_t witness_index = 0;  // In the committee of `epoch`.
    Signature signature{};           // Over encode_signed_vote().
    TOCSIN_WIRE_FIELDS(witness_index, signature);
  };

  Epoch epoch = 0;
  std::vector<Vote> votes;
  TOCSIN_WIRE_FIELDS(epoch, votes);
};

inline constexpr std::size_t kMaxVoteCount = 18;

// Tells the sender's epoch. The receiver answers a lower one with the votes for its own.
struct EpochNotice {
  Epoch epoch = 0;
  TOCSIN_WIRE_FIELDS(epoch);
};

// From a closed witness to a host of the FleetPoll's sample.
struct AgreementRequest {
  std::uint64_t poll_id = 0;
  wan::IndexHash claim_hash;
  TOCSIN_WIRE_FIELDS(poll_id, claim_hash);
};

// The sender's builds and verified claims have that hash.
struct AgreementReply {
  std::uint64_t poll_id = 0;
  TOCSIN_WIRE_FIELDS(poll_id);
};

// From a carrier to the witnesses of its stripe.
struct FeedRequest {
  TOCSIN_WIRE_FIELDS();
};

inline constexpr Duration kFeedRequestInterval = std::chrono::seconds(1);

// From a witness to a carrier. Plain.
struct FeedHeartbeat {
  Heartbeat heartbeat;
  TOCSIN_WIRE_FIELDS(heartbeat);
};

using Datagram = std::variant<HeartbeatBundle, ForwardedHeartbeats, HeartbeatPoll, HeartbeatList,
                              RoundCall, StatementDemand, StatementRequest, StatementReply,
                              StatementBatch, BoostRequest, EpochVotes, EpochNotice,
                              AgreementRequest, AgreementReply, FeedRequest, FeedHeartbeat>;

// Other first bytes belong to the flood.
[[nodiscard]] inline bool is_lease_datagram(ByteView payload) {
  return !payload.empty() && static_cast<std::uint8_t>(payload.front()) < 0x40;
}
[[nodiscard]] DatagramSecurity get_security(const Datagram& datagram);
[[nodiscard]] Bytes encode_datagram(const Datagram& datagram);
// Validates untrusted bytes.
[[nodiscard]] Result<Datagram> decode_datagram(ByteView payload);
// At the IP layer.
[[nodiscard]] std::size_t count_wire_bytes(const Datagram& datagram);

[[nodiscard]] Bytes encode_signed_statement(const ShortHash& nonce_root,
                                            const StatementContent& content);
[[nodiscard]] Bytes encode_signed_vote(std::uint64_t roster_version, Epoch epoch);

}  // namespace tocsin::overlay::lease
