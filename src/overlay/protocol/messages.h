#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "alert/alert.h"
#include "common/bytes.h"
#include "common/result.h"
#include "overlay/flood/record.h"

namespace tocsin::overlay {

inline constexpr std::uint32_t kProtocolVersion = 2;
inline constexpr std::size_t kMaxMessageBytes = std::size_t{2} << 20;
inline constexpr std::size_t kMaxBatchRecordCount = 64;
inline constexpr std::size_t kMaxBucketCount = 512;
inline constexpr std::size_t kMaxSignatureBytes = 64;
inline constexpr std::size_t kMaxTestAlertBytes = 1024;
inline constexpr std::size_t kRosterChunkBytes = std::size_t{128} << 10;
inline constexpr std::size_t kMaxRosterTransferBytes = std::size_t{32} << 20;

// What one side needs from a link. Each level includes the previous ones.
enum class Interest : std::uint8_t {
  None,    // The link closes when neither side needs it.
  Link,    // Keep it open.
  Repair,  // Announce new records after a delay.
  Flood,   // Send new records at once, in both directions.
};

struct LinkState {
  Interest interest = Interest::None;

  bool operator==(const LinkState&) const = default;
};

// The first message on a link. Repeated when the roster or the services change.
struct Hello {
  std::uint64_t roster_version = 0;
  std::vector<ServiceKeys> services;
  LinkState link_state;
  std::uint32_t nonce = 0;  // Unless it is zero, the message is also a Ping.
  // The newest format that the sender accepts, if only to warn of it. 3 from 0.5.0; 0 from earlier.
  std::uint8_t max_alert_version = UINT8_MAX;
  // It accepts compressed alerts, and the datagram types from UncheckedChunk on. False up to 0.6.0.
  bool is_extended = true;

  bool operator==(const Hello&) const = default;
};

struct Ping {
  std::uint32_t nonce = 0;

  bool operator==(const Ping&) const = default;
};

struct Pong {
  std::uint32_t nonce = 0;
  PerLog<std::uint64_t> heads;  // The newest sequence of each log.

  bool operator==(const Pong&) const = default;
};

// Contains every record in (after_sequence, through_sequence] that the receiver may lack. The range
// is empty in the reply to a FetchRequest.
struct RecordBatch {
  LogKind log = LogKind::Verified;
  std::uint64_t after_sequence = 0;
  std::uint64_t through_sequence = 0;
  std::uint64_t head = 0;
  bool is_sync_reply = false;
  std::vector<Record> records;
  std::vector<std::uint64_t> missing_sequences;  // Requested, but evicted or unreadable.

  bool operator==(const RecordBatch&) const = default;
};

// Requests offers for the records after after_sequence, except in buckets with an equal digest.
struct SyncRequest {
  LogKind log = LogKind::Verified;
  std::uint64_t after_sequence = 0;
  std::uint64_t salt = 0;
  std::vector<std::uint64_t> bucket_digests;

  bool operator==(const SyncRequest&) const = default;
};

struct FetchRequest {
  LogKind log = LogKind::Verified;
  std::vector<std::uint64_t> sequences;

  bool operator==(const FetchRequest&) const = default;
};

// Asks for one of the receiver's peers that runs a build. There is no reply if it has none.
struct CohortRequest {
  std::uint64_t build_key = 0;

  bool operator==(const CohortRequest&) const = default;
};

struct CohortReply {
  std::uint64_t build_key = 0;
  HostId host_id = 0;

  bool operator==(const CohortReply&) const = default;
};

struct RosterRequest {
  std::uint64_t offset = 0;

  bool operator==(const RosterRequest&) const = default;
};

struct RosterChunk {
  std::uint64_t roster_version = 0;
  std::uint64_t offset = 0;
  std::uint64_t total_bytes = 0;
  Bytes data;

  bool operator==(const RosterChunk&) const = default;
};

// An alert that the sender is still checking. It is in no log, and has no origin or signature.
struct UncheckedAlert {
  Record record;

  bool operator==(const UncheckedAlert&) const = default;
};

// The alert of `tocsin fleet test`, which is opaque here.
struct TestAlert {
  Bytes encoding;
  TOCSIN_WIRE_FIELDS(encoding);

  bool operator==(const TestAlert&) const = default;
};

// std::monostate is a message type from a later release, which receivers ignore.
using Message = std::variant<std::monostate, Hello, LinkState, Ping, Pong, RecordBatch, SyncRequest,
                             FetchRequest, CohortRequest, CohortReply, RosterRequest, RosterChunk,
                             UncheckedAlert, TestAlert>;

[[nodiscard]] Bytes encode_message(const Message& message);
// Validates untrusted bytes, with memory use proportional to their size. It does not decode the
// alerts inside records.
[[nodiscard]] Result<Message> decode_message(ByteView encoding);

}  // namespace tocsin::overlay
