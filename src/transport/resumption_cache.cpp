#include "transport/resumption_cache.h"

#include <algorithm>

namespace tocsin {

void ResumptionCache::add_entry(const ResumptionEntry& entry) {
  constexpr std::ptrdiff_t kMaxEntryCount = 256;
  std::erase_if(entries_, [&](const auto& other) { return other.peer_key == entry.peer_key; });
  // The older half holds the permanent links, which a fleet query must not displace.
  if (std::ssize(entries_) == kMaxEntryCount) entries_.erase(entries_.begin() + kMaxEntryCount / 2);
  entries_.push_back(entry);
}

const ResumptionEntry* ResumptionCache::find_by_peer(const PublicKey& peer_key) const {
  for (const ResumptionEntry& entry : entries_) {
    if (entry.peer_key == peer_key) return &entry;
  }
  return nullptr;
}

const ResumptionEntry* ResumptionCache::find_by_inbound_identity(
    std::span<const unsigned char> identity) const {
  for (const ResumptionEntry& entry : entries_) {
    const auto& expected = entry.inbound.identity;
    if (std::equal(identity.begin(), identity.end(), expected.begin(), expected.end()))
      return &entry;
  }
  return nullptr;
}

}  // namespace tocsin
