#include "enrolment/roster_updates.h"

#include "overlay/protocol/field_codec.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxStepCount = 1024;
constexpr std::size_t kMaxDeltaBytes = std::size_t{1} << 20;

overlay::DocumentId identify_supplement(const Roster& roster) {
  const Supplement* const supplement = roster.get_supplement();
  if (supplement == nullptr) return {};
  return {roster.get_version(), supplement->revision, shorten_digest(supplement->digest)};
}

}  // namespace

overlay::DocumentDigest shorten_digest(const Digest& digest) {
  return overlay::copy_to_array<overlay::DocumentDigest>(digest.as_bytes());
}

RosterUpdates::RosterUpdates(const RosterPointer& roster)
    : newest_(roster), accepted_(roster), history_{{identify_supplement(*roster), nullptr, true}} {}

void RosterUpdates::install_roster(const RosterPointer& roster, Bytes delta,
                                   TimePoint current_time) {
  if (roster->get_version() > newest_->get_version()) {
    *this = RosterUpdates(roster);
    return;
  }
  if (roster->get_digest() != newest_->get_digest()) return;
  if (roster->is_newer_than(*newest_)) set_newest_roster(roster, std::move(delta));
  if (roster->is_newer_than(*accepted_)) set_accepted_roster(roster);
  accept_ready_roster(current_time);
}

Result<> RosterUpdates::offer_update(Bytes update, TimePoint current_time) {
  Bytes delta;
  if (is_supplement_delta(update)) {
    const Supplement* const previous = newest_->get_supplement();
    TOCSIN_ASSIGN_OR_RETURN(
        encoding, apply_supplement_delta(previous ? previous->encoding : ByteView(), update));
    delta = std::exchange(update, std::move(encoding));
  }
  TOCSIN_ASSIGN_OR_RETURN(roster, Roster::add_supplement(newest_, std::move(update)));
  if (!roster->is_newer_than(*newest_)) {
    return make_error("roster revision={} is not newer than revision={}", roster->get_revision(),
                      newest_->get_revision());
  }
  set_newest_roster(roster, std::move(delta));
  accept_ready_roster(current_time);
  return {};
}

void RosterUpdates::accept_ready_roster(TimePoint current_time) {
  if (ready_time_ <= current_time)
    try_accept_roster(RosterPointer(waiting_), offer_time_, current_time);
  if (newest_ == accepted_) return;
  const TimePoint ready_time = try_accept_roster(newest_, current_time, current_time);
  if (newest_ == accepted_ || waiting_) return;
  waiting_ = newest_;
  offer_time_ = current_time;
  ready_time_ = ready_time;
}

TimePoint RosterUpdates::try_accept_roster(const RosterPointer& roster, TimePoint offer_time,
                                           TimePoint current_time) {
  const RosterChange change = compare_rosters(*accepted_, *roster);
  const ChangeBudget::Terms terms{roster->get_supplement()->grant, count_counted_hosts(*accepted_)};
  const TimePoint ready_time = budget_.get_ready_time(change, terms, offer_time);
  if (ready_time <= current_time) {
    budget_.add_change(change, terms, offer_time);
    set_accepted_roster(roster);
  }
  return ready_time;
}

void RosterUpdates::set_accepted_roster(const RosterPointer& roster) {
  accepted_ = roster;
  const auto step = std::ranges::find(history_, identify_supplement(*roster), &Step::id);
  if (step != history_.end()) step->is_accepted = true;
  waiting_.reset();
  ready_time_ = overlay::kNever;
}

void RosterUpdates::set_newest_roster(const RosterPointer& roster, Bytes delta) {
  newest_ = roster;
  if (!delta.empty()) history_.back().delta = std::make_shared<const Bytes>(std::move(delta));
  history_.push_back({identify_supplement(*roster)});
  if (history_.size() > kMaxStepCount) history_.pop_front();
  std::size_t byte_count = 0;
  // NOLINTNEXTLINE(modernize-loop-convert): clang 14 cannot compile the views of libstdc++.
  for (auto step = history_.rbegin(); step != history_.rend(); ++step) {
    byte_count += step->delta ? step->delta->size() : 0;
    if (byte_count > kMaxDeltaBytes) step->delta.reset();
  }
}

overlay::DocumentId RosterUpdates::get_supplement_id() const { return history_.back().id; }

overlay::SharedBytes RosterUpdates::find_delta(const overlay::DocumentId& base) const {
  const auto step = std::ranges::find(history_, base, &Step::id);
  return step == history_.end() ? nullptr : step->delta;
}

std::optional<overlay::DocumentDigest> RosterUpdates::select_confirmation_goal() {
  confirmation_goal_ = waiting_ ? newest_ : nullptr;
  if (!confirmation_goal_) return std::nullopt;
  return get_supplement_id().digest;
}

void RosterUpdates::handle_confirmation(TimePoint current_time) {
  if (const RosterPointer goal = std::exchange(confirmation_goal_, nullptr))
    install_roster(goal, {}, current_time);
}

// A revision that this host has skipped does not count: the issuer may have undone it later.
bool RosterUpdates::has_accepted_supplement(const overlay::DocumentDigest& digest) const {
  return std::ranges::any_of(
      history_, [&](const Step& step) { return step.is_accepted && step.id.digest == digest; });
}

}  // namespace tocsin
