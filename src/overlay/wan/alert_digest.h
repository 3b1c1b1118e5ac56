#pragma once

#include "common/digest.h"
#include "overlay/protocol/field_codec.h"
#include "overlay/types.h"

namespace tocsin::overlay::wan {

// The first 128 bits of SHA-256. Forgers choose part of what is hashed, so with 64 bits they could
// give a host that lacks an alert the digest of one that has it.
struct IndexHash {
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  TOCSIN_WIRE_FIELDS(high, low);

  bool operator==(const IndexHash&) const = default;
  bool operator<(const IndexHash& other) const {
    return high != other.high ? high < other.high : low < other.low;
  }
};

[[nodiscard]] inline IndexHash truncate_digest(ByteView digest) {
  return {load_big_endian<std::uint64_t>(digest),
          load_big_endian<std::uint64_t>(digest.substr(sizeof(std::uint64_t)))};
}

[[nodiscard]] inline IndexHash compute_index_hash(ByteView input) {
  return truncate_digest(compute_sha256(input).as_bytes());
}

// Stands for the alerts of a host. Both hashes are zero if it has none.
struct AlertDigest {
  IndexHash claim_set;  // The same whether a claim was verified or relayed.
  IndexHash root;       // Of the host's ClaimIndex.
  TOCSIN_WIRE_FIELDS(claim_set, root);

  bool operator==(const AlertDigest&) const = default;
};

// The closed services for which a witness's digest may cover an alert without a verdict.
struct PendingServices {
  // The witness has verified the alert, and its bug may be new to this host. The witness does not
  // count as caught up.
  ServiceMask required = kAllServices;
  ServiceMask awaited = kAllServices;  // Also relayed alerts, and variants of a known bug.

  void intersect(const PendingServices& other) {
    required &= other.required;
    awaited &= other.awaited;
  }
};

}  // namespace tocsin::overlay::wan

template <>
struct std::hash<tocsin::overlay::wan::IndexHash> {
  std::size_t operator()(const tocsin::overlay::wan::IndexHash& value) const noexcept {
    return value.high;
  }
};
