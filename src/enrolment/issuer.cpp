#include "enrolment/issuer.h"

#include "platform/random.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRevisionIntervalPerHost = 200us;
constexpr Duration kMinRevisionInterval = 100ms;
constexpr Duration kMaxRevisionInterval = 10s;
constexpr Duration kMaxIdleInterval = 2s;
// Leaves room for the last change and the header within overlay::kSmallUpdateBytes.
constexpr std::size_t kMaxChangeBytes = 14'000;
constexpr std::size_t kRemovalBytes = 14;
constexpr std::size_t kAdmissionBytes = 54 + kRemovalBytes;
constexpr std::size_t kMaxExpiredHostCount = 100'000;
constexpr std::size_t kMaxTokenCount = 20'000;
constexpr std::chrono::days kTokenRetention{30};

std::uint64_t count_milliseconds(Duration duration) { return duration / 1ms; }

RosterHost end_probation(RosterHost host) {
  host.is_on_probation = false;
  return host;
}

// Apart from its address, and from being marked as absent.
bool is_same_host(RosterHost first, const RosterHost& second) {
  first.address = second.address;
  first.is_installed = second.is_installed;
  return end_probation(first) == end_probation(second);
}

// `roster` is newer than `registry`. The next version tells which revision the operator has seen.
bool has_missed_revision(const IssuerRegistry& registry, const Roster& roster) {
  if (roster.get_version() == registry.roster_version || roster.get_revision() > 1) return true;
  const std::uint64_t reviewed_revision = roster.get_supplement()->grant.reviewed_revision;
  return reviewed_revision > registry.roster_revision && reviewed_revision != UINT64_MAX;
}

}  // namespace

Issuer::Issuer(PrivateKey key, IssuerRegistry registry, const RosterPointer& roster,
               Handlers handlers, TimePoint current_time)
    : key_(std::move(key)),
      registry_(std::move(registry)),
      handlers_(std::move(handlers)),
      current_time_(current_time),
      cookie_secret_(generate_random_bytes(kDigestBytes)) {
  set_roster(roster);
}

void Issuer::set_roster(const RosterPointer& roster) {
  if (roster == roster_) return;
  if (roster->get_version() != registry_.roster_version) {
    registry_.budget = {};
    start_time_ = revision_time_ = expiry_check_time_ = current_time_;
  }
  if (std::pair(roster->get_version(), roster->get_revision()) >
      std::pair(registry_.roster_version, registry_.roster_revision)) {
    has_foreign_revision_ = roster_ && roster_->get_version() == roster->get_version();
    follow_foreign_roster(*roster);
  }
  roster_ = roster;
  has_host_on_probation_ = false;
  const HostIndex first_added_index =
      roster->get_host_count() - roster->get_supplement()->record_offsets.size();
  for (HostIndex index = 0; index < roster->get_host_count(); ++index) {
    has_host_on_probation_ |= roster->get_age(index) < kMatureAge;
    const PublicKey key = PublicKey::from_bytes(roster->get_public_key_bytes(index)).value();
    if (registry_.hosts.contains(key)) continue;
    registry_.hosts[key] = {
        .host = end_probation(roster->get_host(index)),
        .contact = index < first_added_index ? Contact::Unknown : Contact::Joined,
        .revision = 1,
        .renewal_time_ms = registry_.lease_time_ms};
  }
  counted_host_count_ = count_counted_hosts(*roster);
  index_registry();
}

// The operator has signed the next version, or this host's disk is older than the fleet's roster.
void Issuer::follow_foreign_roster(const Roster& roster) {
  const IssuerGrant& grant = roster.get_supplement()->grant;
  const bool is_next_version = roster.get_version() == registry_.roster_version + 1;
  // A restored disk does not know which tokens have been used or revoked since.
  if (has_missed_revision(registry_, roster)) {
    for (auto& [token_id, token] : registry_.tokens) token.is_revoked = 1;
  }
  // Another issuer, or none, may have served in between.
  if (roster.get_version() > registry_.roster_version + 1) {
    registry_.tokens.clear();
    std::erase_if(registry_.hosts, [&](const auto& item) { return !roster.find_host(item.first); });
  }
  for (auto item = registry_.hosts.begin(); item != registry_.hosts.end();) {
    Registration& entry = item->second;
    const bool is_unreviewed =
        entry.revision == 0 || (is_next_version && entry.revision > grant.reviewed_revision);
    const std::optional<HostIndex> index = roster.find_host(item->first);
    if (entry.state == HostState::Removed) {
      // A removal that the roster's author has not seen is repeated. Otherwise the roster decides.
      const bool is_repeated = index && is_unreviewed && grant.allows_site(entry.host.site);
      if (is_repeated) entry.revision = 0;
      const bool is_kept =
          is_repeated || (!index && roster.get_version() == registry_.roster_version);
      item = is_kept ? std::next(item) : registry_.hosts.erase(item);
      continue;
    }
    if (index) {
      entry.host = end_probation(roster.get_host(*index));
      entry.revision = 1;
      if (entry.state == HostState::Expired) entry.state = HostState::Active;
    } else if (grant.allows_site(entry.host.site) &&
               (is_unreviewed || entry.state == HostState::Expired)) {
      entry.revision = 0;
    } else {
      item = registry_.hosts.erase(item);
      continue;
    }
    ++item;
  }
  registry_.roster_version = roster.get_version();
  registry_.roster_revision = roster.get_revision();
}

void Issuer::index_registry() {
  pending_keys_.clear();
  keys_by_name_.clear();
  keys_by_address_.clear();
  std::vector<Registration*> waiting_entries;
  for (auto& [key, entry] : registry_.hosts) {
    const std::optional<HostIndex> index = roster_->find_host(key);
    if (entry.state == HostState::Active && index) {
      keys_by_name_[entry.host.name] = key;
      keys_by_address_[to_string(entry.host.address)] = key;
      if (end_probation(roster_->get_host(*index)) != entry.host) pending_keys_.insert(key);
    } else if (entry.state == HostState::Active) {
      waiting_entries.push_back(&entry);
    } else if (index) {
      pending_keys_.insert(key);
    }
  }
  for (Registration* entry : waiting_entries) {
    // The operator's new roster may have given its name to another host.
    if (keys_by_name_.contains(entry->host.name)) {
      entry->state = HostState::Expired;
    } else {
      set_host_state(*entry, HostState::Active);
    }
  }
}

void Issuer::advance_time(TimePoint current_time, bool has_lease) {
  const std::uint64_t elapsed_ms = count_milliseconds(current_time - current_time_);
  current_time_ += std::chrono::milliseconds(elapsed_ms);
  registry_.run_time_ms += elapsed_ms;
  // The hosts could not renew while this process was paused.
  if (has_lease)
    registry_.lease_time_ms += std::min(elapsed_ms, count_milliseconds(kMaxRevisionInterval));
}

Duration Issuer::get_revision_interval() const {
  return std::clamp(roster_->get_host_count() * kRevisionIntervalPerHost, kMinRevisionInterval,
                    kMaxRevisionInterval);
}

TimePoint Issuer::get_next_time() const {
  const Duration tick = get_grant().probation / kTicksPerProbation;
  Duration delay =
      std::min(kMaxIdleInterval, has_host_on_probation_ ? tick / 4 : get_grant().expiry / 4);
  if (!pending_keys_.empty() || has_unsigned_revocation_) delay = kMinRevisionInterval / 10;
  return std::max(revision_time_, current_time_ + delay);
}

// Hosts first renew within 50 ms times their number.
bool Issuer::are_renewals_overdue() const {
  return current_time_ > start_time_ + 10s + roster_->get_host_count() * 100ms;
}

bool Issuer::is_probation_stalled() const {
  return has_host_on_probation_ && !unknown_names_.empty() && are_renewals_overdue();
}

void Issuer::expire_hosts() {
  expiry_check_time_ = current_time_ + get_revision_interval();
  std::erase_if(probes_,
                [&](const auto& item) { return item.second.send_time + 10s < current_time_; });
  std::erase_if(move_times_, [&](const auto& item) { return item.second < current_time_; });
  std::erase_if(registry_.tokens, [&](const auto& item) {
    return item.second.expiry_time_ms + count_milliseconds(kTokenRetention) < registry_.run_time_ms;
  });
  unknown_names_.clear();
  const Duration absence_timeout = get_grant().get_absence_timeout(roster_->get_host_count());
  std::vector<std::pair<std::uint64_t, PublicKey>> expired_hosts;
  for (auto& [key, entry] : registry_.hosts) {
    if (entry.state != HostState::Active && !pending_keys_.contains(key))
      expired_hosts.emplace_back(entry.renewal_time_ms, key);
    if (entry.state != HostState::Active || key == key_.get_public_key()) continue;
    if (entry.contact == Contact::Unknown && entry.host.is_installed)
      unknown_names_.push_back(entry.host.name);
    if (entry.contact == Contact::Unknown || !get_grant().allows_site(entry.host.site)) continue;
    const std::chrono::milliseconds silence(registry_.lease_time_ms - entry.renewal_time_ms);
    if (silence > get_grant().expiry) {
      set_host_state(entry, HostState::Expired);
    } else if (silence > absence_timeout && entry.host.is_counted()) {
      entry.host.is_installed = false;
      set_host_state(entry, HostState::Active);
    }
  }
  if (expired_hosts.size() <= kMaxExpiredHostCount) return;
  std::sort(expired_hosts.rbegin(), expired_hosts.rend());
  for (; expired_hosts.size() > kMaxExpiredHostCount; expired_hosts.pop_back())
    registry_.hosts.erase(expired_hosts.back().second);
}

void Issuer::set_host_state(Registration& entry, HostState state) {
  const PublicKey& key = entry.host.public_key;
  for (const auto& [keys, text] : {std::pair(&keys_by_name_, entry.host.name),
                                   std::pair(&keys_by_address_, to_string(entry.host.address))}) {
    if (state == HostState::Active) {
      (*keys)[text] = key;
    } else if (const auto item = keys->find(text); item != keys->end() && item->second == key) {
      keys->erase(item);
    }
  }
  if (std::exchange(entry.state, state) != state && state == HostState::Removed)
    entry.revision = roster_->find_host(key) ? 0 : roster_->get_revision() + 1;
  if (state == HostState::Active ? is_in_roster(entry.host) : !roster_->find_host(key)) {
    pending_keys_.erase(key);
  } else {
    pending_keys_.insert(key);
  }
}

bool Issuer::is_removal_complete(const Registration& entry) const {
  return entry.state == HostState::Removed && !roster_->find_host(entry.host.public_key);
}

void Issuer::activate_host(const RosterHost& host) {
  if (const auto known = registry_.hosts.find(host.public_key);
      known != registry_.hosts.end() && is_removal_complete(known->second))
    registry_.hosts.erase(known);
  Registration& entry =
      registry_.hosts.try_emplace(host.public_key, Registration{host}).first->second;
  set_host_state(entry, HostState::Expired);  // Releases its former name and address.
  entry.host = host;
  entry.renewal_time_ms = registry_.lease_time_ms;
  entry.contact = std::max(entry.contact, Contact::Joined);
  set_host_state(entry, HostState::Active);
}

bool Issuer::is_in_roster(const RosterHost& host) const {
  const std::optional<HostIndex> index = roster_->find_host(host.public_key);
  return index && end_probation(roster_->get_host(*index)) == host;
}

std::size_t Issuer::add_change(const Registration& entry, RosterChange& change) const {
  const RosterHost& host = entry.host;
  const std::optional<HostIndex> index = roster_->find_host(host.public_key);
  const std::optional<RosterHost> current =
      index ? std::optional(roster_->get_host(*index)) : std::nullopt;
  const bool is_kept = entry.state == HostState::Active && current && is_same_host(*current, host);
  if (current && current->is_counted() && !(is_kept && host.is_installed))
    ++change.lost_counted_count;
  if (entry.state != HostState::Active) {
    ++change.removal_count;
    return kRemovalBytes;
  }
  const bool has_same_address = is_kept && current->address == host.address;
  if (!has_same_address || host.is_installed) ++change.admission_count;
  if (has_same_address && !Roster::remove_supplement(roster_)->find_host(host.public_key))
    return kRemovalBytes;
  return kAdmissionBytes + host.name.size() + host.address.address.size();
}

Duration Issuer::get_delay(const RosterChange& change) const {
  const TimePoint run_time = registry_.get_run_time();
  return registry_.budget.get_ready_time(change, {get_grant(), counted_host_count_}, run_time) -
         run_time;
}

void Issuer::apply_change(Registration& entry, SupplementContent& content) const {
  const RosterHost& host = entry.host;
  const RosterPointer base = Roster::remove_supplement(roster_);
  const std::optional<HostIndex> base_index = base->find_host(host.public_key);
  const auto previous = content.added_hosts.extract(host.public_key);
  if (base_index) content.removed_indexes.insert(*base_index);
  if (entry.state == HostState::Removed) entry.revision = content.revision;
  if (entry.state != HostState::Active)
    return handlers_.on_change(entry.state == HostState::Expired ? "expired" : "removed", entry);

  std::uint32_t join_tick = content.tick;
  if (previous && previous.mapped().join_tick != 0 && is_same_host(previous.mapped().host, host))
    join_tick = previous.mapped().join_tick;
  const std::optional<RosterHost> listed =
      base_index ? std::optional(base->get_host(*base_index)) : std::nullopt;
  if (listed && is_same_host(*listed, host) && (listed->is_installed || !host.is_installed))
    join_tick = 0;
  if (listed == host) {
    content.removed_indexes.erase(*base_index);
  } else {
    content.added_hosts[host.public_key] = {host, join_tick};
  }
  const std::optional<HostIndex> index = roster_->find_host(host.public_key);
  if (!index || !is_same_host(roster_->get_host(*index), host)) {
    entry.revision = content.revision;
    return handlers_.on_change("admitted", entry);
  }
  if (roster_->get_host(*index).is_installed == host.is_installed)
    return handlers_.on_change("moved", entry);
  handlers_.on_change(host.is_installed ? "returned" : "absent", entry);
}

// Removals go first, and a name is free only once its former owner has given it up.
std::vector<Issuer::Registration*> Issuer::select_changes(RosterChange& change) {
  std::vector<Registration*> entries;
  std::set<std::string> held_names;
  std::size_t byte_count = 0;
  for (const PublicKey& key : pending_keys_) {
    const std::optional<HostIndex> index = roster_->find_host(key);
    if (index) held_names.insert(roster_->get_host(*index).name);
  }
  for (const bool is_removal : {true, false}) {
    for (const PublicKey& key : pending_keys_) {
      Registration& entry = registry_.hosts.at(key);
      const std::optional<HostIndex> index = roster_->find_host(key);
      const std::string own_name = index ? roster_->get_host(*index).name : "";
      if (is_removal == (entry.state == HostState::Active) ||
          byte_count > kMaxChangeBytes / (is_removal ? 2 : 1) ||
          (entry.host.name != own_name && held_names.contains(entry.host.name)))
        continue;
      RosterChange larger_change = change;
      const std::size_t change_bytes = add_change(entry, larger_change);
      if (get_delay(larger_change) > 0s) continue;
      change = larger_change;
      byte_count += change_bytes;
      held_names.erase(own_name);
      entries.push_back(&entry);
    }
  }
  return entries;
}

Result<std::optional<Issuer::Revision>> Issuer::make_revision() {
  if (current_time_ < revision_time_) return std::nullopt;
  if (current_time_ >= expiry_check_time_) expire_hosts();
  if (!has_host_on_probation_ || !unknown_names_.empty())
    registry_.tick_time_ms = registry_.run_time_ms;
  // The margin covers hosts whose clocks are slower.
  const std::uint64_t tick_ms = count_milliseconds(get_grant().probation / kTicksPerProbation);
  RosterChange change;
  if (registry_.run_time_ms - registry_.tick_time_ms > tick_ms + tick_ms / 100)
    change.tick_count = 1;

  const std::vector<Registration*> entries = select_changes(change);
  const bool is_due = std::exchange(has_unsigned_revocation_, false) || change.tick_count > 0;
  if (!pending_keys_.empty() || is_due) revision_time_ = current_time_ + get_revision_interval();
  if (entries.empty() && !is_due) return std::nullopt;

  SupplementContent content = get_supplement_content(*roster_);
  ++content.revision;
  content.tick += change.tick_count;
  if (change.tick_count > 0) registry_.tick_time_ms = registry_.run_time_ms;
  for (Registration* entry : entries) apply_change(*entry, content);
  Bytes encoding = sign_supplement(std::move(content), *Roster::remove_supplement(roster_), key_);
  TOCSIN_ASSIGN_OR_RETURN(roster, Roster::add_supplement(roster_, std::move(encoding)));
  registry_.budget.add_change(change, {get_grant(), counted_host_count_}, registry_.get_run_time());
  registry_.roster_revision = roster->get_revision();
  return Revision{roster,
                  make_supplement_delta(*roster_->get_supplement(), *roster->get_supplement())};
}

Result<JoinToken> Issuer::create_token(const std::string& site, std::uint32_t max_use_count,
                                       Duration lifetime) {
  TOCSIN_RETURN_IF_ERROR(validate_roster_name("site", site));
  if (!get_grant().allows_site(site))
    return make_error("the operator has not authorised this issuer for site={}", site);
  const std::vector<std::string>& sites = roster_->get_site_names();
  if (sites.size() >= kMaxRosterSiteCount && std::ranges::count(sites, site) == 0)
    return make_error("site={} exceeds max_site_count={}", site, kMaxRosterSiteCount);
  if (registry_.tokens.size() >= kMaxTokenCount) {
    std::erase_if(registry_.tokens,
                  [&](const auto& item) { return !find_token_fault(item.second).empty(); });
  }
  if (registry_.tokens.size() >= kMaxTokenCount)
    return make_error("the issuer has max_token_count={} valid tokens", kMaxTokenCount);
  Bytes secret;
  do {
    secret = generate_random_bytes(kTokenSecretBytes);
  } while (registry_.tokens.contains(compute_token_id(secret)));
  registry_.tokens[compute_token_id(secret)] = {
      .secret_digest = Bytes(compute_sha256(secret).as_bytes()),
      .site = site,
      .max_use_count = max_use_count,
      .expiry_time_ms = registry_.run_time_ms + count_milliseconds(lifetime)};
  TOCSIN_ASSIGN_OR_RETURN(operator_key, read_roster_signer(roster_->get_encoding()));
  const PublicKey& own_key = key_.get_public_key();
  return JoinToken{operator_key, own_key, registry_.hosts.at(own_key).host.address, secret};
}

std::string Issuer::find_token_fault(const IssuerRegistry::TokenRecord& token) const {
  if (token.is_revoked != 0) return "revoked";
  if (token.use_count >= token.max_use_count) return "used up";
  if (registry_.run_time_ms >= token.expiry_time_ms) return "expired";
  return get_grant().allows_site(token.site) ? "" : "for a site that the issuer has lost";
}

Result<std::vector<std::string>> Issuer::revoke_token(const std::string& token_id,
                                                      bool removes_hosts) {
  const auto token = registry_.tokens.find(token_id);
  if (token == registry_.tokens.end())
    return make_error("no token has id=\"{}\"; see `tocsin token list`", escape_bytes(token_id));
  token->second.is_revoked = 1;
  has_unsigned_revocation_ = true;
  std::vector<std::string> names;
  for (auto& [key, entry] : registry_.hosts) {
    // A host that still waits for the roster is not admitted any more.
    if (entry.token_id != token_id || entry.state == HostState::Removed ||
        key == key_.get_public_key() || !get_grant().allows_site(entry.host.site) ||
        (!removes_hosts && (entry.revision != 0 || entry.contact == Contact::Renewed)))
      continue;
    names.push_back(entry.host.name);
    set_host_state(entry, HostState::Removed);
  }
  return names;
}

Result<std::vector<std::string>> Issuer::remove_hosts(const std::vector<std::string>& names) {
  const std::set<std::string> selected_names(names.begin(), names.end());
  std::set<std::string> missing_names = selected_names;
  std::vector<Registration*> entries;
  for (auto& [key, entry] : registry_.hosts) {
    if (!selected_names.contains(entry.host.name) || is_removal_complete(entry)) continue;
    if (key == key_.get_public_key())
      return make_error("host={} is the issuer; authorise another one first", entry.host.name);
    if (!get_grant().allows_site(entry.host.site)) {
      return make_error("the operator has not authorised this issuer for site={} of host={}",
                        entry.host.site, entry.host.name);
    }
    missing_names.erase(entry.host.name);
    entries.push_back(&entry);
  }
  if (!missing_names.empty())
    return make_error("host=\"{}\" is not in the roster", escape_bytes(*missing_names.begin()));
  for (Registration* entry : entries) set_host_state(*entry, HostState::Removed);
  return std::vector(selected_names.begin(), selected_names.end());
}

}  // namespace tocsin
