#include "overlay/wan/gap_finder.h"

#include <utility>

namespace tocsin::overlay::wan {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxGapCount = 32;
// These two bound the work on a hostile host's index.
constexpr std::size_t kMaxForeignNodeCount = 1024;
constexpr int kMaxDepth = 24;
constexpr Duration kDenialRetryDelay = 500ms;
constexpr Duration kAnswerRetention = 15s;

}  // namespace

void Gaps::add_gaps(const Gaps& other) {
  std::ranges::copy(other.node_hashes, std::back_inserter(node_hashes));
  std::ranges::copy(other.claim_keys, std::back_inserter(claim_keys));
  std::ranges::copy(other.alert_keys, std::back_inserter(alert_keys));
  services |= other.services;
  awaits_check |= other.awaits_check;
  has_inconclusive_check |= other.has_inconclusive_check;
  visited_count += other.visited_count;
}

Gaps GapFinder::find_gaps(HostIndex owner, const AlertDigest& digest, Scope scope,
                          ServiceMask services) {
  if (digest == AlertDigest()) return {};
  Search search{context_.get_host_id(owner), scope, services};
  update_outdated_claims();
  for (const auto& [group, claim] : *outdated_claims_) {
    if ((claim.services & services) != 0 && !skips_claim(claim.claim_key, search))
      search.proof_groups.emplace(group, claim);
  }
  const bool skips_relayed_claims =
      scope == Scope::Verified ||
      (checks_.suspects_byzantine_peers() && index_.is_checked_on_own_builds(digest));
  if (!(skips_relayed_claims && index_.has_verified_claims_of(digest)) &&
      (!index_.has_claims_of(digest) || has_unproven_relayed_claim(search)))
    visit_node(digest.root, 0, services, search);
  if (!search.gaps.needs_request() && !search.proof_groups.empty()) {
    search.is_proof_pass = true;
    search.foreign_node_count = 0;
    visit_node(digest.root, 0, select_services(0, UINT32_MAX, search), search);
  } else {
    for (const auto& [group, claim] : search.proof_groups) search.gaps.services |= claim.services;
  }
  return std::move(search.gaps);
}

void GapFinder::record_answer(HostIndex owner, std::uint64_t claim_key, const AlertId& alert_id) {
  Answer& answer = answers_[compute_answer_key(context_.get_host_id(owner), claim_key)];
  answer = {alert_id, context_.current_time, answer.time >= context_.lease_close_time};
  const AlertKey alert_key = compute_alert_key(alert_id);
  if (alert_key.high == claim_key || !verdicts_.is_resolved(alert_key)) return;
  prefers_proofs_ |= index_.find_records(LogKind::Verified, claim_key).empty();
  verdicts_.mark_claim_as_checked(claim_key);
}

void GapFinder::clear_answers() {
  answers_ = {};
  outdated_claims_.reset();
}

// The salt keeps one host from choosing a claim key that answers for another host.
std::uint64_t GapFinder::compute_answer_key(HostId owner_id, std::uint64_t claim_key) const {
  return mix_bits(mix_bits(owner_id ^ salt_) + claim_key);
}

std::optional<GapFinder::Answer> GapFinder::find_answer(const Search& search,
                                                        std::uint64_t key) const {
  const Answer answer = answers_.get_value(compute_answer_key(search.owner_id, key));
  return answer.time == kDistantPast ? std::nullopt : std::optional(answer);
}

void GapFinder::visit_node(IndexHash hash, int depth, ServiceMask services, Search& search) {
  Gaps& gaps = search.gaps;
  if (gaps.node_hashes.size() + gaps.claim_keys.size() >= kMaxGapCount) {
    gaps.services |= services;
    return;
  }
  ++gaps.visited_count;
  if (!index_.has_own_node(hash)) ++search.foreign_node_count;
  if (search.foreign_node_count > kMaxForeignNodeCount || depth > kMaxDepth) {
    gaps.services |= services;
    return;
  }
  const auto node = index_.find_node(hash);
  if (!node) {
    gaps.services |= services;
    return gaps.node_hashes.push_back(hash);
  }
  for (std::size_t index = 0; index < node->entries.size(); ++index) {
    const std::uint64_t suffix = index < node->key_suffixes.size() ? node->key_suffixes[index] : 0;
    const IndexEntry entry{node->entries[index], suffix};
    const ServiceMask entry_services = select_services(entry.group, entry.group, search);
    if (entry_services == 0) continue;
    search.is_proof_pass ? visit_proof(entry, entry_services, search)
                         : visit_claim(entry, entry_services, search);
  }
  // Each host starts at another child, so the hosts of a site fetch different alerts.
  const std::size_t offset = context_.get_host_id(context_.self) % 16;
  for (std::size_t index = 0; index < node->children.size(); ++index) {
    const IndexNode::Child& child = node->children[(offset + index) % node->children.size()];
    if (!search.is_proof_pass && child.last_group < kRelayedGroupBit &&
        index_.has_own_node(child.hash)) {
      continue;
    }
    const ServiceMask child_services = select_services(child.first_group, child.last_group, search);
    if (child_services != 0) visit_node(child.hash, depth + 1, child_services, search);
  }
}

void GapFinder::visit_claim(const IndexEntry& entry, ServiceMask services, Search& search) {
  if (skips_claim(entry.claim_key, search) ||
      !index_.find_records(LogKind::Verified, entry.claim_key).empty() ||
      (search.scope >= Scope::Forwarded &&
       !index_.find_records(LogKind::Relayed, entry.claim_key).empty())) {
    return;
  }
  const bool is_checked = verdicts_.is_claim_checked(entry.claim_key);
  const bool is_relayed = entry.group >= kRelayedGroupBit;
  // The owner's answer is one variant, and another may be the one that reproduces on this build.
  if (!is_relayed && search.scope < Scope::Forwarded && (is_checked || prefers_proofs_)) {
    search.proof_groups[compute_proof_group(entry.claim_key)] = {entry.claim_key, services};
    return;
  }
  if (const auto answer = find_answer(search, entry.claim_key);
      answer && apply_answer(*answer, services, search.gaps)) {
    return;
  }
  const auto is_own_build = [&](const LocalService& service) {
    return compute_group(LogKind::Relayed, service.keys) == entry.group;
  };
  if (is_checked && std::ranges::none_of(context_.services, is_own_build)) return;
  if (std::ranges::count(search.gaps.claim_keys, entry.claim_key) == 0)
    search.gaps.claim_keys.push_back(entry.claim_key);
  search.gaps.services |= services;
}

void GapFinder::visit_proof(const IndexEntry& entry, ServiceMask services, Search& search) {
  const AlertKey alert_key{entry.claim_key, entry.key_suffix};
  if (verdicts_.is_verified(alert_key) && outdated_claims_->contains(entry.group))
    checks_.mark_as_known_bug(outdated_claims_->at(entry.group).claim_key);
  if (verdicts_.is_resolved(alert_key))
    return verdicts_.mark_claim_as_checked(search.proof_groups.at(entry.group).claim_key);
  const auto answer = find_answer(search, entry.claim_key);
  if (answer &&
      (answer->alert_id == AlertId() || compute_alert_key(answer->alert_id) == alert_key) &&
      apply_answer(*answer, services, search.gaps)) {
    return;
  }
  if (!context_.is_catching_up && verdicts_.is_deferred(alert_key)) return;
  search.gaps.claim_keys.push_back(entry.claim_key);
  search.gaps.alert_keys.push_back(alert_key);
  search.gaps.services |= services;
}

bool GapFinder::apply_answer(const Answer& answer, ServiceMask services, Gaps& gaps) const {
  if (verdicts_.is_resolved(compute_alert_key(answer.alert_id))) return true;
  if (checks_.awaits_verdict(answer.alert_id)) {
    gaps.services |= services;
    gaps.awaits_check = true;
    gaps.has_inconclusive_check |= verdicts_.get_history(answer.alert_id).inconclusive_count > 0;
    return true;
  }
  const TimePoint current_time = context_.current_time;
  if (!context_.is_catching_up) return current_time < answer.time + kAnswerRetention;
  if (answer.time < context_.lease_close_time) return false;
  if (answer.is_repeated || answer.alert_id != AlertId()) return true;
  gaps.services |= services;
  return current_time < answer.time + kDenialRetryDelay;
}

ServiceMask GapFinder::select_services(std::uint32_t first_group, std::uint32_t last_group,
                                       const Search& search) const {
  ServiceMask services = 0;
  if (search.is_proof_pass) {
    for (auto group = search.proof_groups.lower_bound(first_group);
         group != search.proof_groups.end() && group->first <= last_group; ++group) {
      services |= group->second.services;
    }
    return services;
  }
  if (first_group >= kProofGroupBit && last_group < kRelayedGroupBit) return 0;
  if (search.scope == Scope::All ||
      (search.scope == Scope::Forwarded &&
       (first_group < kRelayedGroupBit || includes_remote_build(first_group, last_group)))) {
    return kAllServices;
  }
  const auto contains_group = [&](std::uint32_t group) {
    return first_group <= group && group <= last_group;
  };
  for (const LocalService& service : context_.services) {
    const std::uint32_t group = compute_group(LogKind::Verified, service.keys);
    if (contains_group(group) || (search.scope >= Scope::Relayed &&
                                  (contains_group(compute_group(LogKind::Relayed, service.keys)) ||
                                   contains_group(compute_relayed_service_group(group))))) {
      services |= service.mask;
    }
  }
  return services & search.services;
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

ServiceMask GapFinder::find_outdated_service(const ClaimIndex::IndexedRecord& record) const {
  for (const LocalService& service : context_.services) {
    if (record.groups.verified == compute_group(LogKind::Verified, service.keys) &&
        record.groups.relayed != compute_group(LogKind::Relayed, service.keys)) {
      return service.mask;
    }
  }
  return 0;
}

bool GapFinder::has_unproven_relayed_claim(const Search& search) {
  return std::ranges::any_of(
      index_.get_records(LogKind::Relayed), [&](const ClaimIndex::IndexedRecord& record) {
        const auto is_claimed = [&](const LocalService& service) {
          return (service.mask & search.services) != 0 &&
                 record.groups.verified == compute_group(LogKind::Verified, service.keys);
        };
        return std::ranges::any_of(context_.services, is_claimed) &&
               index_.find_records(LogKind::Verified, record.claim_key).empty();
      });
}

// New records are of running builds, so only a change of builds adds to these.
void GapFinder::update_outdated_claims() {
  if (outdated_claims_) return;
  auto& claims = outdated_claims_.emplace();
  for (const ClaimIndex::IndexedRecord& record : index_.get_records(LogKind::Verified)) {
    if (const ServiceMask service = find_outdated_service(record); service != 0)
      claims[compute_proof_group(record.claim_key)] = {record.claim_key, service};
  }
}

}  // namespace tocsin::overlay::wan
