#include "overlay/lease/witness_table.h"

#include <algorithm>
#include <functional>
#include <map>

#include "overlay/hashing.h"

namespace tocsin::overlay::lease {
namespace {

constexpr std::uint8_t kCurrentMask = 1;
constexpr std::size_t kMaxCommitteeCount = 8;  // The bits of a mask.
// The previous witnesses serve for this long after the new ones have first given a quorum, because
// a roster takes time to cross thin links. Before that, the hosts that it adds may all be absent.
constexpr Duration kHandoverDuration = 2min;
// They stop counting on a host where the new ones have given a quorum for this long.
constexpr Duration kHandoverConfirmation = 10s;

// After a longer gap in a chain, a statement is cheaper than the hashes that forgeries could cost.
constexpr std::uint8_t kMaxChainDistance = 64;
// A gap of up to one lease is always checked, so hostile witnesses cannot use up this budget of a
// datagram at the expense of honest ones.
constexpr std::size_t kMaxWastedHashCount = 256;
constexpr std::uint8_t kLeaseChainDistance = kLeaseDuration / kTick + 1;
// Anybody can send a plain datagram. Above this rate, its first invalid heartbeat ends its check.
constexpr Duration kWastedHashInterval = 10us;

// A witness's alerts change, so catch-up with an old digest may never finish.
constexpr Duration kAttestationRetryInterval = 2s;
// Keeps arithmetic on a hostile witness's clock far from overflow. It is 35 years.
constexpr std::uint64_t kMaxClockMilliseconds = std::uint64_t{1} << 40;
constexpr std::size_t kMinLargeCellWitnessCount = 12;
constexpr Duration kMinUsefulGain = 50ms;

Duration get_clock(const StatementContent& content) {
  return std::chrono::milliseconds(content.clock_ms);
}

// How often a closed host asks whether a witness has opened. One interval for all witnesses would
// make the requests a burst.
Duration compute_opening_check_interval(const WitnessEntry& entry) {
  return 10s + 100ms * static_cast<int>(entry.host_id % 128);
}

// The encoding has 8-byte fields: a checksum of the others, the roster's version, quorum,
// max_hostile_count, min_informed_count, and each witness's ID.
Bytes encode_committee(const Context& context, const Committee& committee) {
  Bytes fields;
  for (const std::uint64_t field :
       std::to_array<std::uint64_t>({context.membership->get_version(), committee.quorum,
                                     committee.max_hostile_count, committee.min_informed_count}))
    append_big_endian(fields, field);
  for (const HostIndex host : committee.witnesses)
    append_big_endian(fields, context.get_host_id(host));
  Bytes encoding;
  append_big_endian(encoding, compute_key(fields));
  return encoding + fields;
}

}  // namespace

void WitnessTable::save_committee(const CommitteeView& committee) {
  const auto checksum = load_big_endian<std::uint64_t>(committee.encoding);
  if (std::exchange(saved_checksum_, checksum) != checksum)
    context_.host.save_committee(committee.encoding);
}

void WitnessTable::restore_committee() {
  constexpr std::size_t kFieldBytes = sizeof(std::uint64_t);
  constexpr std::size_t kHeaderFieldCount = 5;
  const Bytes encoding = context_.host.load_committee();
  std::vector<std::uint64_t> fields;
  for (ByteView rest = encoding; rest.size() >= kFieldBytes; rest.remove_prefix(kFieldBytes))
    fields.push_back(load_big_endian<std::uint64_t>(rest));
  if (fields.size() <= kHeaderFieldCount || fields.size() > kHeaderFieldCount + kMaxWitnessCount ||
      fields[0] != compute_key(ByteView(encoding).substr(kFieldBytes)))
    return;
  saved_checksum_ = fields[0];
  if (fields[1] > context_.membership->get_version()) return;
  const FleetLayout& layout = context_.membership->get_layout();
  for (std::size_t epoch = 0; epoch < layout.get_committee_count(); ++epoch) {
    if (encoding == encode_committee(context_, layout.get_committee(static_cast<Epoch>(epoch))))
      return;
  }
  for (const HostId host_id : std::span(fields).subspan(kHeaderFieldCount))
    entries_.push_back({.host_id = host_id, .committee_mask = kCurrentMask});
  committees_ = {{.mask = kCurrentMask,
                  .witness_count = entries_.size(),
                  .quorum = fields[2],
                  .max_hostile_count = fields[3],
                  .min_informed_count = fields[4],
                  .needs_serving_witness = true,
                  .encoding = encoding}};
}

bool WitnessTable::adds_only_absent_witnesses(const CommitteeView& previous) const {
  std::size_t common_count = 0;
  for (const WitnessEntry& entry : entries_) {
    if ((entry.committee_mask & kCurrentMask) == 0) continue;
    if ((entry.committee_mask & previous.mask) != 0) {
      ++common_count;
    } else if (&entry == own_entry_ || entry.record.has_statement()) {
      return false;
    }
  }
  return common_count == previous.witness_count;
}

// Deadlines cannot decide, since a one-host committee's is always latest.
std::vector<WitnessTable::CommitteeView> WitnessTable::select_previous_committees() const {
  if (committees_.size() <= 1) return committees_;
  const CommitteeView& current = committees_.front();
  std::vector<CommitteeView> kept(committees_.begin() + 1, committees_.end());
  if (current.has_had_quorum) {
    // A quorum without any added witness shows nothing that the previous committee did not. The
    // host then continues like one that has missed the roster.
    for (const CommitteeView& previous : kept) {
      if (previous.has_had_quorum && !previous.needs_serving_witness &&
          adds_only_absent_witnesses(previous))
        return {previous};
    }
    return {current};
  }
  // Without any quorum, this host cannot tell which roster its peers serve on. The size limit keeps
  // the table within the traffic budget of two committees.
  if (std::ranges::none_of(kept, &CommitteeView::has_had_quorum) &&
      committees_.size() < kMaxCommitteeCount && entries_.size() <= kMaxWitnessCount)
    kept.emplace_back(current).needs_serving_witness = true;
  return kept;
}

void WitnessTable::set_committee(const Committee& committee) {
  // A first quorum may be newer than the last tick.
  if (!get_committees().empty()) update_quorum_state();
  const std::vector<CommitteeView> kept = select_previous_committees();
  update_hosts();
  for (WitnessEntry& entry : entries_) {
    const std::uint8_t old_mask = std::exchange(entry.committee_mask, 0);
    for (std::size_t index = 0; index < kept.size(); ++index) {
      if ((old_mask & kept[index].mask) != 0) entry.committee_mask |= kCurrentMask << (index + 1);
    }
  }
  for (const HostIndex host : committee.witnesses) {
    const HostId host_id = context_.get_host_id(host);
    auto entry = std::ranges::find(entries_, host_id, &WitnessEntry::host_id);
    if (entry == entries_.end()) entry = entries_.insert(entry, {.host = host, .host_id = host_id});
    entry->committee_mask |= kCurrentMask;
  }
  committees_ = {{.mask = kCurrentMask,
                  .witness_count = committee.witnesses.size(),
                  .quorum = committee.quorum,
                  .max_hostile_count = committee.max_hostile_count,
                  .min_informed_count = committee.min_informed_count,
                  .encoding = encode_committee(context_, committee)}};
  for (const CommitteeView& previous : kept) {
    const auto mask = static_cast<std::uint8_t>(kCurrentMask << committees_.size());
    committees_.emplace_back(previous).mask = mask;
  }
  handover_end_time_ = kNever;
  if (!kept.empty()) handover_start_time_ = no_quorum_time_ = context_.current_time;
  index_entries();
  // A host's first committee is kept even without a quorum, so it is also saved without one.
  if (!saved_checksum_ || committees_.back().has_had_quorum) save_committee(committees_.back());
}

void WitnessTable::update_hosts() {
  for (WitnessEntry& entry : entries_) {
    const auto host = context_.membership->find_host(entry.host_id);
    if (!host) entry.committee_mask = 0;
    entry.host = host.value_or(0);
  }
  index_entries();
}

bool WitnessTable::has_quorum(const CommitteeView& committee) const {
  return !committee.needs_serving_witness &&
         compute_deadline(committee) >= context_.current_time + kUrgentRemainder;
}

void WitnessTable::update_quorum_state() {
  CommitteeView& current = committees_.front();
  for (CommitteeView& previous : std::span(committees_).subspan(1)) {
    if (previous.has_had_quorum || !has_quorum(previous)) continue;
    previous.has_had_quorum = true;
    if (!current.has_had_quorum) save_committee(previous);
  }
  if (!has_quorum(current)) {
    no_quorum_time_ = context_.current_time;
  } else if (!std::exchange(current.has_had_quorum, true)) {
    save_committee(current);
    if (committees_.size() > 1) handover_end_time_ = context_.current_time + kHandoverDuration;
  }
}

bool WitnessTable::advance_handover() {
  if (committees_.front().has_had_quorum && handover_end_time_ == kNever) return false;
  update_quorum_state();
  const TimePoint current_time = context_.current_time;
  if (current_time >= std::min(no_quorum_time_ + kHandoverConfirmation, handover_end_time_)) {
    committees_.resize(1);
  }
  if (current_time < handover_end_time_) return false;
  handover_end_time_ = kNever;
  for (WitnessEntry& entry : entries_) entry.committee_mask &= kCurrentMask;
  index_entries();
  return true;
}

void WitnessTable::handle_pause() {
  for (CommitteeView& previous : std::span(committees_).subspan(1))
    previous.needs_serving_witness = true;
}

bool WitnessTable::is_handover_overdue() const {
  return !committees_.front().has_had_quorum && get_committees().size() > 1 &&
         context_.current_time >= handover_start_time_ + kHandoverConfirmation;
}

bool WitnessTable::awaits_added_witness() const {
  return std::ranges::any_of(get_committees(), [&](const CommitteeView& committee) {
    return committee.witness_count < committees_.front().witness_count &&
           adds_only_absent_witnesses(committee);
  });
}

void WitnessTable::index_entries() {
  std::erase_if(entries_, [](const WitnessEntry& entry) { return entry.committee_mask == 0; });
  std::ranges::stable_sort(entries_, {}, &WitnessEntry::get_tag);
  entries_.shrink_to_fit();
  tags_.clear();
  first_indexes_.fill(entries_.size());
  own_entry_ = nullptr;
  large_cells_.clear();
  std::map<CellIndex, std::size_t> witness_counts;
  for (WitnessEntry& entry : entries_) {
    std::uint16_t& first_index = first_indexes_[entry.get_tag() >> 8];
    first_index = std::min<std::uint16_t>(first_index, tags_.size());
    tags_.push_back(entry.get_tag());
    entry.cell = context_.membership->get_layout().get_cell(entry.host);
    if (entry.host == context_.self) own_entry_ = &entry;
    if ((entry.committee_mask & kCurrentMask) != 0 &&
        ++witness_counts[entry.cell] == kMinLargeCellWitnessCount)
      large_cells_.push_back(entry.cell);
  }
}

std::span<WitnessEntry> WitnessTable::find_entries(WitnessTag tag) {
  std::size_t first = first_indexes_[tag >> 8];
  while (first < tags_.size() && tags_[first] < tag) ++first;
  std::size_t last = first;
  while (last < tags_.size() && tags_[last] == tag) ++last;
  return get_entries().subspan(first, last - first);
}

std::size_t WitnessTable::add_heartbeats(std::span<const Heartbeat> heartbeats, Source source) {
  std::size_t wasted_hash_count = 0;
  bool is_rejected = false;
  const auto add_heartbeat = [&](WitnessEntry& entry, const Heartbeat& heartbeat) {
    const auto distance = static_cast<std::uint8_t>(heartbeat.index - entry.position.index);
    if (distance == 0) return heartbeat.element == entry.position.element;
    const bool has_budget = wasted_hash_count < kMaxWastedHashCount;
    if (distance > (has_budget ? kMaxChainDistance : kLeaseChainDistance)) return false;
    if (!entry.position.try_advance(distance, heartbeat.element)) {
      wasted_hash_count += distance;
      is_rejected = source != Source::Polled &&
                    !wasted_hash_limiter_.try_add_cost(context_.current_time,
                                                       distance * kWastedHashInterval, 1s);
      return false;
    }
    entry.record.add_heartbeat(static_cast<Duration::rep>(entry.position.index) * kTick,
                               context_.current_time);
    return true;
  };
  std::size_t valid_count = 0;
  for (const Heartbeat& heartbeat : heartbeats) {
    if (is_rejected) break;
    for (WitnessEntry& entry : find_entries(heartbeat.witness_tag)) {
      if (!entry.record.has_statement() || !add_heartbeat(entry, heartbeat)) continue;
      ++valid_count;
      if (source == Source::NewToCell && entry.received_element != heartbeat.element) {
        entry.received_element = heartbeat.element;
        entry.needs_push = entry.needs_broadcast = true;
      }
    }
  }
  return valid_count;
}

bool WitnessTable::is_useful(const WitnessEntry& entry, const StatementContent& content,
                             TimePoint nonce_time) const {
  if (&entry == own_entry_ || content.clock_ms > kMaxClockMilliseconds) return false;
  const bool is_newest = nonce_time > entry.record.get_nonce_time();
  if (!entry.record.has_chain(content.chain_id)) return is_newest;
  return (is_newest && needs_statement(entry)) ||
         entry.record.compute_gain(get_clock(content), nonce_time) >= kMinUsefulGain;
}

void WitnessTable::add_statement(WitnessEntry& entry, const StatementContent& content,
                                 TimePoint nonce_time) {
  const ChainPosition position{content.chain_id,
                               static_cast<std::uint64_t>(get_clock(content) / kTick),
                               content.element, content.next_commitment};
  if (!entry.record.has_chain(content.chain_id) || position.index >= entry.position.index) {
    entry.position = position;
  } else if (position.index / kSegmentLength == entry.position.index / kSegmentLength) {
    entry.position.next_commitment = position.next_commitment;
  }
  entry.record.add_statement(content.chain_id, get_clock(content), nonce_time,
                             context_.current_time);
  if ((needs_attestation(entry) || (content.is_serving && awaits_opening(entry))) &&
      nonce_time >= context_.lease_close_time) {
    entry.attestation = {context_.current_time, content.alert_digest, content.is_serving,
                         content.has_backlog};
    entry.record.clear_slip();
    for (CommitteeView& committee : committees_) {
      if (content.is_serving && (entry.committee_mask & committee.mask) != 0)
        committee.needs_serving_witness = false;
    }
    std::stable_partition(committees_.begin(), committees_.end(),
                          std::not_fn(&CommitteeView::needs_serving_witness));
  }
}

bool WitnessTable::is_attested(const WitnessEntry& entry) const {
  const TimePoint arrival_time = entry.attestation.arrival_time;
  return arrival_time != kDistantPast &&
         entry.record.is_continuous_since(arrival_time, context_.current_time);
}

bool WitnessTable::needs_attestation(const WitnessEntry& entry) const {
  if (!context_.is_catching_up) return false;
  const bool awaits_serving = std::ranges::any_of(committees_, [&](const CommitteeView& committee) {
    return committee.needs_serving_witness && (entry.committee_mask & committee.mask) != 0;
  });
  return !is_attested(entry) ||
         ((entry.attestation.pending.required != 0 || awaits_serving) &&
          context_.current_time >= entry.attestation.arrival_time + kAttestationRetryInterval);
}

bool WitnessTable::awaits_opening(const WitnessEntry& entry) const {
  return context_.is_catching_up && !entry.attestation.is_serving &&
         context_.current_time >=
             entry.attestation.arrival_time + compute_opening_check_interval(entry);
}

bool WitnessTable::needs_statement(const WitnessEntry& entry) const {
  const Duration max_age =
      awaits_opening(entry) ? compute_opening_check_interval(entry) : kMaxStatementAge / 2;
  return &entry != own_entry_ && context_.current_time >= context_.lease_close_time &&
         (needs_attestation(entry) || get_age(entry) > kLeaseDuration - kUrgentRemainder ||
          context_.current_time > entry.record.get_nonce_time() + max_age);
}

TimePoint WitnessTable::compute_deadline() const {
  TimePoint deadline = kDistantPast;
  for (const CommitteeView& committee : get_committees()) {
    deadline = std::max(deadline, compute_deadline(committee));
  }
  return deadline;
}

TimePoint WitnessTable::compute_deadline(const CommitteeView& committee) const {
  // A roster without counted hosts has no main part to be cut off from.
  if (committee.quorum == 0) return context_.current_time + kLeaseDuration;
  std::array<TimePoint, kMaxWitnessCount> dates;
  std::array<CellIndex, kMaxWitnessCount> cells;
  std::size_t count = 0;
  for (const WitnessEntry& entry : entries_) {
    if ((entry.committee_mask & committee.mask) == 0) continue;
    cells[count] = entry.cell;
    dates[count++] = context_.current_time - get_age(entry);
  }
  return lease::compute_deadline(std::span(dates).first(count), std::span(cells).first(count),
                                 large_cells_, committee.quorum);
}

}  // namespace tocsin::overlay::lease
