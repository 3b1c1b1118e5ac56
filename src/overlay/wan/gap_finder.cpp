#include "overlay/wan/gap_finder.h"

#include <utility>

namespace tocsin::overlay::wan {
namespace {

constexpr std::size_t kMaxGapCount = 32;
// These two bound the work on a hostile host's index.
constexpr std::size_t kMaxVisitedNodeCount = 1024;
constexpr int kMaxDepth = 24;

}  // namespace

Gaps GapFinder::find_gaps(HostIndex owner, const AlertDigest& digest, Scope scope) {
  const auto is_unverified = [&](const ClaimIndex::IndexedRecord& record) {
    return is_in_scope(record.groups.verified, record.groups.verified, Scope::Verified) &&
           !is_verified(record.claim_key);
  };
  if (digest == AlertDigest() ||
      (digest.claim_set == index_.get_digest().claim_set &&
       std::ranges::none_of(index_.get_records(LogKind::Relayed), is_unverified))) {
    return {};
  }
  Search search{context_.get_host_id(owner), scope};
  visit_node(digest.root, 0, search);
  if (!search.gaps.needs_request() && !search.proof_groups.empty()) {
    search.is_proof_pass = true;
    const std::size_t first_pass_count = std::exchange(search.gaps.visited_count, 0);
    visit_node(digest.root, 0, search);
    search.gaps.visited_count += first_pass_count;
  }
  return std::move(search.gaps);
}

void GapFinder::record_answer(HostIndex owner, std::uint64_t claim_key, const AlertId& alert_id) {
  answers_[compute_answer_key(context_.get_host_id(owner), claim_key)] = alert_id;
}

// The salt keeps one host from choosing a claim key that answers for another host.
std::uint64_t GapFinder::compute_answer_key(HostId owner_id, std::uint64_t claim_key) const {
  return mix_bits(mix_bits(owner_id ^ salt_) + claim_key);
}

void GapFinder::visit_node(IndexHash hash, int depth, Search& search) {
  Gaps& gaps = search.gaps;
  if (gaps.node_hashes.size() + gaps.claim_keys.size() >= kMaxGapCount) return;
  if (++gaps.visited_count > kMaxVisitedNodeCount || depth > kMaxDepth) {
    gaps.is_waiting = true;
    return;
  }
  const auto node = index_.find_node(hash);
  if (!node) return gaps.node_hashes.push_back(hash);
  for (std::size_t index = 0; index < node->entries.size(); ++index) {
    const std::uint64_t suffix = index < node->key_suffixes.size() ? node->key_suffixes[index] : 0;
    visit_entry({node->entries[index], suffix}, search);
  }
  // Each host starts at another child, so the hosts of a site fetch different alerts.
  const std::size_t offset = context_.get_host_id(context_.self) % 16;
  for (std::size_t index = 0; index < node->children.size(); ++index) {
    const IndexNode::Child& child = node->children[(offset + index) % node->children.size()];
    const bool is_verified_here =
        child.last_group < kRelayedGroupBit && index_.has_own_node(child.hash);
    if (!is_verified_here && should_visit(child.first_group, child.last_group, search)) {
      visit_node(child.hash, depth + 1, search);
    }
  }
}

void GapFinder::visit_entry(const IndexEntry& entry, Search& search) {
  if (!should_visit(entry.group, entry.group, search) ||
      is_verified(entry.claim_key, entry.key_suffix) ||
      (search.scope >= Scope::Forwarded &&
       !index_.find_records(LogKind::Relayed, entry.claim_key).empty())) {
    return;
  }
  const AlertKey alert_key{entry.claim_key, entry.key_suffix};
  const auto alert_id = answers_.get_value(compute_answer_key(search.owner_id, entry.claim_key));
  if (alert_id && (!search.is_proof_pass || *alert_id == AlertId() ||
                   compute_alert_key(*alert_id) == alert_key)) {
    if (!checks_.awaits_verdict(*alert_id)) return;
    search.gaps.is_waiting = true;
    search.gaps.has_inconclusive_check |= checks_.was_inconclusive(*alert_id);
  } else if (search.is_proof_pass) {
    if (checks_.has_processed_other_build(alert_key)) return;
    search.gaps.claim_keys.push_back(entry.claim_key);
    search.gaps.alert_keys.push_back(alert_key);
  } else if (checks_.has_processed_other_build({entry.claim_key})) {
    search.proof_groups.insert(compute_proof_group(entry.claim_key));
  } else {
    search.gaps.claim_keys.push_back(entry.claim_key);
  }
}

bool GapFinder::should_visit(std::uint32_t first_group, std::uint32_t last_group,
                             const Search& search) const {
  if (search.is_proof_pass) {
    const auto group = search.proof_groups.lower_bound(first_group);
    return group != search.proof_groups.end() && *group <= last_group;
  }
  return (first_group < kProofGroupBit || last_group >= kRelayedGroupBit) &&
         is_in_scope(first_group, last_group, search.scope);
}

bool GapFinder::is_in_scope(std::uint32_t first_group, std::uint32_t last_group,
                            Scope scope) const {
  const auto contains_group = [&](LogKind log, const LocalService& service) {
    const std::uint32_t group = compute_group(log, service.keys);
    return first_group <= group && group <= last_group;
  };
  if (scope == Scope::Forwarded &&
      (first_group < kRelayedGroupBit || includes_remote_build(first_group, last_group))) {
    return true;
  }
  return scope == Scope::All ||
         std::ranges::any_of(context_.services, [&](const LocalService& service) {
           return contains_group(LogKind::Verified, service) ||
                  (scope >= Scope::Needed && contains_group(LogKind::Relayed, service));
         });
}

bool GapFinder::includes_remote_build(std::uint32_t first_group, std::uint32_t last_group) const {
  const auto is_included = [&](std::uint64_t build_key) {
    const std::uint32_t group = compute_group(LogKind::Relayed, {.build_key = build_key});
    return first_group <= group && group <= last_group;
  };
  return context_.peers.count_peers([&](const Peer& peer) {
    return std::ranges::any_of(peer.link.services, is_included, &ServiceKeys::build_key);
  }) > 0 ||
         std::ranges::any_of(partners_.get_partners(), [&](const Partner& partner) {
           return partner.build_tags && std::ranges::any_of(*partner.build_tags, is_included);
         });
}

bool GapFinder::is_verified(std::uint64_t claim_key, std::uint64_t key_suffix) {
  return std::ranges::count(index_.find_records(LogKind::Verified, claim_key), key_suffix,
                            &ClaimIndex::IndexedRecord::key_suffix) > 0;
}

}  // namespace tocsin::overlay::wan
