#pragma once

#include <deque>

#include "enrolment/change_budget.h"
#include "overlay/documents/document_store.h"

namespace tocsin {

using RosterPointer = std::shared_ptr<const Roster>;

// Separates the newest roster with valid signatures, which a host passes on, from the one that it
// has accepted. No I/O; not thread-safe. It accepts a supplement
// - at once, if its changes are within the ChangeBudget;
// - when witnesses confirm that they have accepted it;
// - or after it has waited until the rate has paid for it.
// Invariant: both rosters have the same version, and the accepted one is not the newer.
class RosterUpdates {
 public:
  explicit RosterUpdates(const RosterPointer& roster);

  [[nodiscard]] const RosterPointer& get_newest_roster() const { return newest_; }
  [[nodiscard]] const RosterPointer& get_accepted_roster() const { return accepted_; }
  // When the waiting supplement will be accepted without a confirmation, or overlay::kNever.
  [[nodiscard]] TimePoint get_ready_time() const { return ready_time_; }

  // For a roster of the operator, of root or of this host's own issuer, which needs no budget.
  // Ignores an old one.
  void install_roster(const RosterPointer& roster, Bytes delta, TimePoint current_time);
  // Takes a supplement or a delta from a peer. An error changes nothing.
  [[nodiscard]] Result<> offer_update(Bytes update, TimePoint current_time);
  void accept_ready_roster(TimePoint current_time);

  // These implement those of overlay::DocumentStore.
  [[nodiscard]] overlay::DocumentId get_supplement_id() const;
  [[nodiscard]] overlay::SharedBytes find_delta(const overlay::DocumentId& base) const;
  [[nodiscard]] std::optional<overlay::DocumentDigest> select_confirmation_goal();
  void handle_confirmation(TimePoint current_time);
  [[nodiscard]] bool has_accepted_supplement(const overlay::DocumentDigest& digest) const;

 private:
  struct Step {
    overlay::DocumentId id;
    overlay::SharedBytes delta;  // To the next step. Null for the newest, and for old ones.
    bool is_accepted = false;
  };

  void set_newest_roster(const RosterPointer& roster, Bytes delta);
  void set_accepted_roster(const RosterPointer& roster);
  // Returns when `roster` will be ready, and accepts it if it is.
  TimePoint try_accept_roster(const RosterPointer& roster, TimePoint offer_time,
                              TimePoint current_time);

  RosterPointer newest_;
  RosterPointer accepted_;
  // It stays while newer ones arrive, so that an issuer cannot swap a change that has waited.
  RosterPointer waiting_;
  TimePoint offer_time_;
  TimePoint ready_time_ = overlay::kNever;
  RosterPointer confirmation_goal_;
  ChangeBudget budget_;
  std::deque<Step> history_;  // Of the newest rosters, oldest first. Never empty.
};

[[nodiscard]] overlay::DocumentDigest shorten_digest(const Digest& digest);

}  // namespace tocsin
