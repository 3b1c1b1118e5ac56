#include "overlay/wan/claim_index.h"

#include <unordered_set>
#include <utility>

namespace tocsin::overlay::wan {
namespace {

constexpr std::size_t kMaxLeafEntryCount = 64;
constexpr std::size_t kMaxSuffixCount = 56;  // So that a leaf fits a datagram.

auto get_sort_key(const IndexEntry& entry) {
  return std::tuple(entry.group, entry.claim_key, entry.key_suffix);
}

// Hexadecimal digit `index` of the group followed by the claim key, which no 56 entries can share.
std::uint64_t get_digit(const IndexEntry& entry, int index) {
  return (index < 8 ? entry.group >> (28 - 4 * index) : entry.claim_key >> (92 - 4 * index)) & 15;
}

IndexHash hash_claim_set(std::vector<IndexEntry> entries) {
  std::erase_if(entries, [](const IndexEntry& entry) {
    return entry.group >= kProofGroupBit && entry.group < kRelayedGroupBit;
  });
  std::ranges::sort(entries, {}, &IndexEntry::claim_key);
  Bytes encoding;
  std::optional<std::uint64_t> previous_key;
  for (const IndexEntry& entry : entries) {
    if (std::exchange(previous_key, entry.claim_key) != entry.claim_key) {
      append_big_endian(encoding, entry.claim_key);
    }
  }
  return compute_index_hash(encoding);
}

IndexHash hash_verified_claim_set(std::vector<IndexEntry> entries) {
  std::erase_if(entries, [](const IndexEntry& entry) { return entry.group >= kRelayedGroupBit; });
  return hash_claim_set(std::move(entries));
}

// The claim_set of a witness that relays alerts.
struct SplitClaimSet {
  static constexpr int kHashShift = 8;

  [[nodiscard]] static SplitClaimSet decode_hash(const IndexHash& hash) {
    return {hash.high >> kHashShift, hash.low >> kHashShift,
            static_cast<std::uint16_t>(hash.high << 8 | (hash.low & 0xff))};
  }
  [[nodiscard]] IndexHash encode_hash() const {
    return {all_hash << kHashShift | build_hash >> 8,
            verified_hash << kHashShift | (build_hash & 0xff)};
  }

  std::uint64_t all_hash = 0;
  std::uint64_t verified_hash = 0;
  std::uint16_t build_hash = 0;
};

std::uint64_t compute_verified_hash(const IndexHash& verified_claim_set) {
  return verified_claim_set.high >> SplitClaimSet::kHashShift;
}

// Forgers choose relayed claims. The root depends on them too, which prevents a birthday attack.
std::uint64_t compute_all_hash(const IndexHash& claim_set, const IndexHash& root) {
  Bytes input;
  for (const std::uint64_t part : {root.high, root.low, claim_set.high, claim_set.low})
    append_big_endian(input, part);
  return compute_index_hash(input).high >> SplitClaimSet::kHashShift;
}

}  // namespace

std::uint32_t compute_group(LogKind log, const ServiceKeys& keys) {
  return log == LogKind::Relayed ? static_cast<std::uint32_t>(keys.build_key) | kRelayedGroupBit
                                 : static_cast<std::uint32_t>(keys.service_key) % kProofGroupBit;
}

std::uint32_t compute_relayed_service_group(std::uint32_t verified_group) {
  return verified_group | kRelayedGroupBit;
}

std::uint32_t compute_proof_group(std::uint64_t claim_key) {
  return kProofGroupBit | static_cast<std::uint32_t>(claim_key % kProofGroupBit);
}

const AlertDigest& ClaimIndex::get_digest() {
  update_nodes();
  return digest_;
}

AlertDigest ClaimIndex::get_attested_digest(CheckScheduler& checks) {
  update_nodes();
  if (records_.relayed.empty()) return digest_;
  SplitClaimSet claim_set{compute_all_hash(digest_.claim_set, digest_.root),
                          compute_verified_hash(verified_claim_set_)};
  if (has_checked_relayed_alerts(checks)) claim_set.build_hash = hash_builds(digest_.root);
  return {claim_set.encode_hash(), digest_.root};
}

bool ClaimIndex::has_claims_of(const AlertDigest& digest) {
  update_nodes();
  return digest.claim_set == digest_.claim_set || digest.claim_set == verified_claim_set_ ||
         SplitClaimSet::decode_hash(digest.claim_set).all_hash ==
             compute_all_hash(digest_.claim_set, digest.root);
}

bool ClaimIndex::has_verified_claims_of(const AlertDigest& digest) {
  static const std::uint64_t empty_hash = compute_verified_hash(hash_claim_set({}));
  update_nodes();
  const std::uint64_t hash = SplitClaimSet::decode_hash(digest.claim_set).verified_hash;
  return digest.claim_set == verified_claim_set_ || hash == empty_hash ||
         hash == compute_verified_hash(verified_claim_set_);
}

bool ClaimIndex::is_checked_on_own_builds(const AlertDigest& digest) const {
  return SplitClaimSet::decode_hash(digest.claim_set).build_hash == hash_builds(digest.root);
}

bool ClaimIndex::has_checked_relayed_alerts(CheckScheduler& checks) const {
  const auto is_checked = [&](const AlertLog::Entry& entry) {
    const auto account = context_.accounts.find(entry.origin_id);
    return (account != context_.accounts.end() &&
            account->second.other_build_refutation_count.get_count(context_.current_time) > 0) ||
           context_.find_service(entry.build->service) == nullptr ||
           checks.get_verdicts().is_resolved(compute_alert_key(entry.alert_id));
  };
  return std::ranges::none_of(context_.services, &LocalService::has_sandbox_failure) &&
         (checks.has_seen_forgery() ||
          std::ranges::all_of(context_.logs.relayed.get_entries(), is_checked));
}

// With the root, a collision of two sets of builds concerns one witness and not all.
std::uint16_t ClaimIndex::hash_builds(const IndexHash& root) const {
  std::uint64_t hash = root.high;
  for (const LocalService& service : context_.services) hash += service.keys.build_key;
  return static_cast<std::uint16_t>(mix_bits(hash) | 1U);
}

std::span<const ClaimIndex::IndexedRecord> ClaimIndex::get_records(LogKind log) {
  update_records(log);
  return records_[log];
}

std::span<const ClaimIndex::IndexedRecord> ClaimIndex::find_records(LogKind log,
                                                                    std::uint64_t claim_key) {
  const auto records = get_records(log);
  return {std::ranges::lower_bound(records, claim_key, {}, &IndexedRecord::claim_key),
          std::ranges::upper_bound(records, claim_key, {}, &IndexedRecord::claim_key)};
}

bool ClaimIndex::has_own_node(IndexHash hash) {
  update_nodes();
  return own_nodes_.contains(hash);
}

std::shared_ptr<const IndexNode> ClaimIndex::find_node(IndexHash hash) {
  return has_own_node(hash) ? own_nodes_.at(hash) : other_nodes_.get_value(hash);
}

void ClaimIndex::add_foreign_node(IndexHash hash, IndexNode node) {
  other_nodes_[hash] = std::make_shared<IndexNode>(std::move(node));
}

// A log evicts records only when it appends one.
void ClaimIndex::update_records(LogKind log) {
  const AlertLog& source =
      log == LogKind::Verified ? context_.logs.verified : context_.logs.relayed;
  const std::uint64_t previous_head = std::exchange(indexed_heads_[log], source.get_head());
  if (previous_head == source.get_head()) return;
  std::vector<IndexedRecord>& records = records_[log];
  std::erase_if(records, [&](const IndexedRecord& record) {
    return log == LogKind::Relayed &&
           !std::ranges::binary_search(source.get_entries(), record.sequence, {},
                                       &AlertLog::Entry::sequence);
  });
  const auto sorted_count = std::ssize(records);
  for (const AlertLog::Entry& entry : source.get_entries()) {
    if (entry.sequence <= previous_head) continue;
    const auto& [service, build_id] = *entry.build;
    const ServiceKeys keys = compute_service_keys(service, build_id);
    const std::uint64_t claim_key = compute_claim_key({service, build_id, entry.bug_id});
    records.push_back(
        {claim_key,
         entry.sequence,
         {compute_group(LogKind::Verified, keys), compute_group(LogKind::Relayed, keys)}});
    if (log == LogKind::Verified) {
      const AlertKey key = compute_alert_key(entry.alert_id);
      records.push_back({key.high, entry.sequence, {compute_proof_group(claim_key)}, key.low});
    }
  }
  const auto middle = records.begin() + sorted_count;
  std::ranges::stable_sort(middle, records.end(), {}, &IndexedRecord::claim_key);
  std::ranges::inplace_merge(records, middle, {}, &IndexedRecord::claim_key);
}

void ClaimIndex::update_nodes() {
  update_records(LogKind::Verified);
  update_records(LogKind::Relayed);
  if (std::exchange(hashed_heads_, indexed_heads_) == indexed_heads_) return;
  std::vector<IndexEntry> entries;
  for (const LogKind log : {LogKind::Verified, LogKind::Relayed}) {
    for (IndexedRecord& record : records_[log]) {
      entries.push_back({{record.groups[log], record.claim_key}, record.key_suffix});
    }
  }
  append_relayed_service_entries(entries);
  std::ranges::sort(entries, {}, get_sort_key);
  const auto is_equal = [](const auto& first, const auto& second) {
    return get_sort_key(first) == get_sort_key(second);
  };
  entries.erase(std::unique(entries.begin(), entries.end(), is_equal), entries.end());
  const NodeMap previous_nodes = std::exchange(own_nodes_, {});
  verified_claim_set_ = hash_verified_claim_set(entries);
  digest_ = {hash_claim_set(entries), build_node(entries)};
  for (const auto& [hash, node] : previous_nodes) {
    if (!own_nodes_.contains(hash)) other_nodes_[hash] = node;
  }
}

// A host of another build needs each alert once, whichever of its claims it is listed under.
void ClaimIndex::append_relayed_service_entries(std::vector<IndexEntry>& entries) {
  const auto& log_entries = context_.logs.relayed.get_entries();
  std::unordered_set<AlertKey> alert_keys;
  for (const IndexedRecord& record : records_.relayed) {
    const AlertKey key = compute_alert_key(
        std::ranges::lower_bound(log_entries, record.sequence, {}, &AlertLog::Entry::sequence)
            ->alert_id);
    const bool is_verified = std::ranges::count(find_records(LogKind::Verified, key.high), key.low,
                                                &IndexedRecord::key_suffix) > 0;
    if (!is_verified && alert_keys.insert(key).second)
      entries.push_back(
          {{compute_relayed_service_group(record.groups.verified), record.claim_key}});
  }
}

IndexHash ClaimIndex::build_node(std::span<const IndexEntry> entries) {
  IndexNode node;
  const bool has_suffix =
      std::ranges::any_of(entries, [](const IndexEntry& entry) { return entry.key_suffix != 0; });
  if (entries.size() <= (has_suffix ? kMaxSuffixCount : kMaxLeafEntryCount)) {
    node.entries.assign(entries.begin(), entries.end());
    while (!entries.empty() && entries.back().key_suffix == 0)
      entries = entries.first(entries.size() - 1);
    for (const IndexEntry& entry : entries) node.key_suffixes.push_back(entry.key_suffix);
  } else {
    int digit_index = 0;
    const auto has_first_digit = [&](const IndexEntry& entry) {
      return get_digit(entry, digit_index) == get_digit(entries.front(), digit_index);
    };
    while (has_first_digit(entries.back())) ++digit_index;
    while (!entries.empty()) {
      const auto part =
          entries.first(std::ranges::partition_point(entries, has_first_digit) - entries.begin());
      node.children.push_back({part.front().group, part.back().group, build_node(part)});
      entries = entries.subspan(part.size());
    }
  }
  const IndexHash hash = compute_index_hash(encode_datagram(node));
  own_nodes_[hash] = std::make_shared<IndexNode>(std::move(node));
  return hash;
}

}  // namespace tocsin::overlay::wan
