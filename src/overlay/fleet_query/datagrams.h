#pragma once

#include <array>
#include <optional>
#include <variant>
#include <vector>

#include "overlay/context.h"
#include "overlay/wan/alert_digest.h"

// The wire format of fleet queries, in the encoding of protocol/field_codec.h. All are sealed.
namespace tocsin::overlay::fleet_query {

using ReportHash = wan::IndexHash;
// Shows the querier that a host had a report during a query. A collector can try one forgery for
// each host and collection, so 24 bits suffice.
using ReportMac = std::array<std::uint8_t, 3>;

inline constexpr std::size_t kChunkBytes = 1024;
// The CollectionReply fits a datagram even if all their reports differ.
inline constexpr std::size_t kMaxCollectedHostCount = 48;
inline constexpr Duration kCollectionDuration = std::chrono::milliseconds(200);

// From the querier to any host, for ReportChunks with ReportDetail::Full.
struct ReportRequest {
  std::uint32_t query_id = 0;
  TOCSIN_WIRE_FIELDS(query_id);
};

struct ReportChunk {
  std::uint32_t query_id = 0;
  std::uint64_t report_key = 0;  // compute_key() of the whole report.
  std::uint8_t chunk_index = 0;
  Bytes data;
  TOCSIN_WIRE_FIELDS(query_id, report_key, chunk_index, data);
};

// Like a ReportRequest, with ReportDetail::Summary.
struct SummaryRequest {
  std::uint32_t query_id = 0;
  TOCSIN_WIRE_FIELDS(query_id);
};

// From the querier to a collector, which is any host of the site of the listed hosts.
struct CollectionRequest {
  std::uint64_t collection_id = 0;       // Unpredictable.
  std::vector<std::uint32_t> host_tags;  // The low bits of each HostId.
  TOCSIN_WIRE_FIELDS(collection_id, host_tags);
};

struct CollectionReply {
  static constexpr std::uint8_t kNoReport = UINT8_MAX;
  struct Entry {
    std::uint8_t hash_index = kNoReport;
    ReportMac mac{};
    TOCSIN_WIRE_FIELDS(hash_index, mac);
  };

  std::uint64_t collection_id = 0;
  std::vector<ReportHash> hashes;
  std::vector<Entry> entries;  // Parallel to CollectionRequest::host_tags.
  TOCSIN_WIRE_FIELDS(collection_id, hashes, entries);
};

// From a collector to a host of its site.
struct HashRequest {
  std::uint64_t collection_id = 0;
  HostId querier_id = 0;
  TOCSIN_WIRE_FIELDS(collection_id, querier_id);
};

struct HashReply {
  std::uint64_t collection_id = 0;
  ReportHash hash;  // Of the answer to the querier's SummaryRequest.
  ReportMac mac{};
  TOCSIN_WIRE_FIELDS(collection_id, hash, mac);
};

using Datagram = std::variant<ReportRequest, ReportChunk, SummaryRequest, CollectionRequest,
                              CollectionReply, HashRequest, HashReply>;

inline constexpr std::uint8_t kFirstType = 0x78;

[[nodiscard]] inline bool is_query_datagram(ByteView payload) {
  return !payload.empty() &&
         static_cast<std::uint8_t>(payload.front() - kFirstType) < std::variant_size_v<Datagram>;
}

// At the IP layer.
[[nodiscard]] inline std::size_t count_wire_bytes(const Datagram& datagram) {
  return encode_variant(datagram, kFirstType).size() +
         get_datagram_overhead_bytes(DatagramSecurity::Sealed);
}

inline void send_datagram(Context& context, HostIndex peer, const Datagram& datagram) {
  context.network.send_datagram(peer, encode_variant(datagram, kFirstType),
                                DatagramSecurity::Sealed);
}

// Under the key of this host and `peer`, which are the querier and the reporter in either order.
[[nodiscard]] inline std::optional<ReportMac> compute_report_mac(Context& context, HostIndex peer,
                                                                 HostId reporter_id,
                                                                 std::uint64_t collection_id,
                                                                 ReportHash hash) {
  Bytes message = "tocsin report hash 1\n";
  write_field(message, reporter_id);
  write_field(message, collection_id);
  write_field(message, hash);
  const std::optional<Bytes> mac = context.network.compute_peer_mac(peer, message);
  return mac ? std::optional(copy_to_array<ReportMac>(*mac)) : std::nullopt;
}

}  // namespace tocsin::overlay::fleet_query
