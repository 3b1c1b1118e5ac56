#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "roster/keys.h"

namespace tocsin {

// A TLS 1.3 pre-shared key, and the public name under which a dialler offers it.
struct PreSharedKey {
  std::array<unsigned char, 16> identity;
  std::array<unsigned char, 32> secret;
};

// The keys that two hosts exported from a handshake with signatures. Each direction has its own, or
// a dial that is reflected to its sender would pass as the peer's.
struct ResumptionEntry {
  PublicKey peer_key;
  PreSharedKey outbound;
  PreSharedKey inbound;
};

// The newest entry of each of at most 256 peers, in memory only. Not thread-safe.
class ResumptionCache {
 public:
  // Invalidates the results of the other functions.
  void add_entry(const ResumptionEntry& entry);
  [[nodiscard]] const ResumptionEntry* find_by_peer(const PublicKey& peer_key) const;
  [[nodiscard]] const ResumptionEntry* find_by_inbound_identity(
      std::span<const unsigned char> identity) const;

 private:
  std::vector<ResumptionEntry> entries_;  // Oldest first.
};

}  // namespace tocsin
