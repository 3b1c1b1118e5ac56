#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <vector>

#include "overlay/context.h"
#include "overlay/lease/datagrams.h"
#include "overlay/lease/hash_chain.h"
#include "overlay/lease/traffic_plan.h"
#include "overlay/lease/witness_record.h"

namespace tocsin::overlay::lease {

// What a witness stated about its alerts after this host's gate closed.
struct Attestation {
  TimePoint arrival_time = kDistantPast;
  wan::AlertDigest alert_digest;
  bool is_serving = false;
  bool has_backlog = false;
  wan::PendingServices pending;
};

// This host's state for one witness.
struct WitnessEntry {
  HostIndex host = 0;
  CellIndex cell = 0;
  HostId host_id = 0;
  std::uint8_t committee_mask = 0;  // Bit 0 is the current committee, and the others previous ones.

  WitnessRecord record;
  ChainPosition position;  // The newest checked element, if record.has_statement().
  Attestation attestation;

  // Of the newest heartbeat that this host must pass on in its cell.
  std::uint64_t received_element = 0;
  bool needs_push = false;
  bool needs_broadcast = false;
  RateLimiter broadcast_limiter;
  RateLimiter request_limiter;         // As a relay.
  TimePoint feed_time = kDistantPast;  // As a carrier.

  [[nodiscard]] WitnessTag get_tag() const { return static_cast<WitnessTag>(host_id); }
  [[nodiscard]] Heartbeat get_heartbeat() const {
    return {get_tag(), static_cast<std::uint8_t>(position.index), position.element};
  }
};

// The checked evidence of the current committee, and of previous ones during a handover. A
// quorum must come from one committee.
class WitnessTable {
 public:
  enum class Source : std::uint8_t { NewToCell, Forwarded, Polled };
  struct CommitteeView {
    std::uint8_t mask = 0;
    std::size_t witness_count = 0;
    std::size_t quorum = 0;
    std::size_t max_hostile_count = 0;
    std::size_t min_informed_count = 0;
    // A saved committee counts once another of its witnesses serves. The hosts that a newer roster
    // adds may have run, and received alerts, while all of it was down.
    bool needs_serving_witness = false;
    bool has_had_quorum = false;  // In this process.
    Bytes encoding;               // As it is saved.
  };

  explicit WitnessTable(const Context& context) : context_(context) {}

  // Optional, before the first set_committee: that then starts a handover from the saved committee
  // of an older roster or revision.
  void restore_committee();
  // Starts a handover. Required at start.
  void set_committee(const Committee& committee);
  // This or set_committee() is required after Context::membership changes.
  void update_hosts();
  // Ends the handover when it is due. Returns whether entries were removed.
  bool advance_handover();
  // Call when this host has not run for a whole lease. That affects a handover as a restart does.
  void handle_pause();
  // True while only a previous committee has ever given a quorum, from 10 s after the change.
  [[nodiscard]] bool is_handover_overdue() const;
  // True during a handover that only adds witnesses, until one of them is heard or it is confirmed.
  [[nodiscard]] bool awaits_added_witness() const;
  // Until the entries change, each witness of `cell` counts whether or not half of them do.
  void count_individually(CellIndex cell) { std::erase(large_cells_, cell); }

  [[nodiscard]] std::span<WitnessEntry> get_entries() { return entries_; }
  [[nodiscard]] std::span<const WitnessEntry> get_entries() const { return entries_; }
  [[nodiscard]] std::span<WitnessEntry> find_entries(WitnessTag tag);
  // Null unless this host is a witness.
  [[nodiscard]] WitnessEntry* find_own_entry() const { return own_entry_; }
  // The committees that count, starting with the current one.
  [[nodiscard]] std::span<const CommitteeView> get_committees() const {
    return {committees_.begin(),
            std::ranges::find(committees_, true, &CommitteeView::needs_serving_witness)};
  }

  // Checks untrusted heartbeats, with a bounded number of hashes. Returns for how many entries they
  // are the newest, and marks those for passing on if they may be new to the cell.
  std::size_t add_heartbeats(std::span<const Heartbeat> heartbeats, Source source);
  // Whether the statement would change enough to be worth a signature check.
  [[nodiscard]] bool is_useful(const WitnessEntry& entry, const StatementContent& content,
                               TimePoint nonce_time) const;
  // Requires is_useful(), and a valid signature over a nonce of this host.
  void add_statement(WitnessEntry& entry, const StatementContent& content, TimePoint nonce_time);

  [[nodiscard]] Duration get_age(const WitnessEntry& entry) const {
    if (&entry == own_entry_) return {};
    return context_.current_time - entry.record.get_date(context_.current_time);
  }
  [[nodiscard]] bool is_fresh(const WitnessEntry& entry) const {
    return get_age(entry) < kLeaseDuration;
  }
  // True if the attestation is from this closure, and contact has lasted since.
  [[nodiscard]] bool is_attested(const WitnessEntry& entry) const;
  [[nodiscard]] bool needs_statement(const WitnessEntry& entry) const;
  // The end of the lease that the evidence supports, whether or not the gate is open.
  [[nodiscard]] TimePoint compute_deadline() const;
  [[nodiscard]] TimePoint compute_deadline(const CommitteeView& committee) const;

 private:
  [[nodiscard]] bool awaits_opening(const WitnessEntry& entry) const;
  [[nodiscard]] bool needs_attestation(const WitnessEntry& entry) const;
  [[nodiscard]] bool has_quorum(const CommitteeView& committee) const;
  // True if the current committee is `previous` plus witnesses that this host has never heard.
  [[nodiscard]] bool adds_only_absent_witnesses(const CommitteeView& previous) const;
  // The committees that a change of committee keeps, with those that count first.
  [[nodiscard]] std::vector<CommitteeView> select_previous_committees() const;
  // Records which committees give a quorum, and saves the one that a restart needs.
  void update_quorum_state();
  void save_committee(const CommitteeView& committee);
  // Removes entries without a committee, and restores the order by tag.
  void index_entries();

  const Context& context_;
  std::vector<WitnessEntry> entries_;
  std::vector<WitnessTag> tags_;                    // Parallel to entries_.
  std::array<std::uint16_t, 256> first_indexes_{};  // Into those, by the high byte of the tag.
  std::vector<CellIndex> large_cells_;  // With enough witnesses to reveal a cut through the cell.
  WitnessEntry* own_entry_ = nullptr;
  std::vector<CommitteeView> committees_;  // Those that count come first.
  RateLimiter wasted_hash_limiter_;        // For all but Source::Polled.
  std::optional<std::uint64_t> saved_checksum_;
  TimePoint handover_start_time_ = kNever;
  TimePoint handover_end_time_ = kNever;  // Set by the current committee's first quorum.
  TimePoint no_quorum_time_;  // When the current committee last lacked a quorum in the handover.
};

}  // namespace tocsin::overlay::lease
