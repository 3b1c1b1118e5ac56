// The part of ProtectedService that checks alerts and turns their proofs into filters.
#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "agent/protected_service.h"
#include "platform/clock.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

// The review starts another worker, which must not compete with saving and flooding the alert.
constexpr Duration kStartReviewDelay = std::chrono::seconds(1);

}  // namespace

void ProtectedService::call_when_abandoned(const std::shared_ptr<std::function<void()>>& handler) {
  std::erase_if(abandonment_handlers_, [](const auto& entry) { return entry.expired(); });
  abandonment_handlers_.push_back(handler);
}

void ProtectedService::abandon_checks() {
  for (const auto& entry : std::exchange(abandonment_handlers_, {})) {
    if (const auto handler = entry.lock()) asio::post(context_.io_context, *handler);
  }
  reverifier_.stop_passes();
  replacement_timer_.reset();
  repair_timer_.reset();
  review_timer_.reset();
  catalog_.set_replica_failure(false);
  input_filters_.reset();
  if (exec_reviewer_) interrupted_queries_ = exec_reviewer_->list_open_queries();
  exec_reviewer_.reset();
  replica_tester_.reset();
  earlier_detector_counters_ = get_detector_counters();
  earlier_pool_status_ = get_pool_status();
  detector_.reset();
  pool_.reset();
  for (PendingCheck& check : std::exchange(pending_checks_, {})) {
    if (std::optional<Proof>& proof = check.proof) {
      Filter filter = make_script_filter(proof->bug, to_script(check.alert));
      install_filter(std::move(*proof), std::move(filter));
    } else {
      post_inconclusive_result(std::move(check.handler));
    }
  }
  resume_screenings();
}

void ProtectedService::check_alert(const Alert& alert, ClaimMatching matching,
                                   VerdictHandler handler, std::optional<CheckAttempt> attempt) {
  start_check({alert, std::move(handler), matching, attempt});
}

void ProtectedService::restore_lost_alert(const Alert& alert) {
  record_alert();
  if (catalog_.restore_lost_alert(alert) && pool_) reverifier_.reset_backoff();
}

void ProtectedService::submit_alert(const Alert& alert, ClaimMatching matching,
                                    VerdictHandler handler) {
  start_check({alert, std::move(handler), matching, std::nullopt, /*should_publish=*/true});
}

void ProtectedService::post_inconclusive_result(VerdictHandler handler,
                                                std::string description) const {
  asio::post(context_.io_context,
             [handler = std::move(handler), description = std::move(description)] {
               handler({.description = description});
             });
}

void ProtectedService::start_check(PendingCheck pending_check) {
  record_alert();
  if (!pool_) return post_inconclusive_result(std::move(pending_check.handler));
  const auto check = pending_checks_.insert(pending_checks_.end(), std::move(pending_check));
  check->start_time = get_current_time();
  check->is_exact_trial =
      !check->has_failed_exact_trial && catalog_.needs_exact_check(check->alert);
  pool_->check_alert(
      check->alert, check->is_exact_trial ? ClaimMatching::Exact : check->matching,
      {.on_verdict = [this, check](const CheckResult& result) { handle_verdict(check, result); },
       .on_filter =
           [this, check](Filter filter) {
             install_filter(std::move(*check->proof), std::move(filter));
             pending_checks_.erase(check);
             resume_screenings();
           },
       .on_missing_library = [this, check] { wait_for_libraries(check); }},
      check->attempt);
}

void ProtectedService::handle_verdict(std::list<PendingCheck>::iterator check,
                                      const CheckResult& result) {
  if (check->is_exact_trial &&
      (result.verdict == Verdict::Refuted || result.verdict == Verdict::Unverifiable)) {
    PendingCheck next_check = std::move(*check);
    pending_checks_.erase(check);
    next_check.has_failed_exact_trial = true;
    return start_check(std::move(next_check));
  }
  ++check_counts_.at(static_cast<std::size_t>(result.verdict));
  ledger_.record_verdict(EncodedAlert(check->alert).id, result, check->attempt.has_value());
  const VerdictHandler handler = std::move(check->handler);
  if (result.verdict == Verdict::Verified) {
    const Proof& proof = check->proof.emplace(record_proof(check->alert, result.bug, result.gap));
    if (check->is_exact_trial) catalog_.record_exact_proof(proof.alert.id);
    if (result.is_hardening_abort) catalog_.record_hardening_proof(proof.alert.id);
    write_proof_event(
        "alert_verified", proof,
        {{"check_ms", to_milliseconds(get_current_time() - check->start_time)},
         {"queue_ms", to_milliseconds(check->attempt.value_or(CheckAttempt()).queue_duration)},
         {"failed_check_count", get_check_count(Verdict::Refuted) +
                                    get_check_count(Verdict::Unverifiable) +
                                    get_check_count(Verdict::Inconclusive)}});
    if (check->should_publish) publish_alert(proof);
  } else {
    pending_checks_.erase(check);
  }
  if (result.verdict == Verdict::Inconclusive && !repair_timer_) watch_for_repair();
  handler(result);
}

ProtectedService::Proof ProtectedService::record_proof(const Alert& alert, const Bug& bug,
                                                       std::optional<ReplicaGap> gap) {
  record_alert();
  Proof proof{EncodedAlert(alert), bug, compute_bug_id(bug.type, bug.code_location),
              std::move(gap)};
  context_.archive.remember_alert(proof.alert);
  if (!is_effect_type(bug.type)) input_filters_->offer_input(bug, to_script(alert));
  return proof;
}

void ProtectedService::write_proof_event(std::string_view name, const Proof& proof,
                                         nlohmann::json fields) {
  fields["service"] = config_.name;
  fields["alert_id"] = proof.alert.id.to_hex();
  fields["filter_id"] = proof.bug_id.to_hex();
  fields["first_seen_unix_ms"] = catalog_.record_first_seen_time(proof.bug_id);
  fields["type"] = to_string(proof.bug.type);
  fields["site"] = proof.bug.code_location;
  if (proof.gap) fields["substitute"] = describe_gap(*proof.gap);
  context_.events.write_event(name, std::move(fields));
}

void ProtectedService::publish_alert(const Proof& proof) {
  context_.node.publish_alert({config_.name, last_start_->build_id, proof.bug_id},
                              proof.alert.encoding, get_current_time());
}

void ProtectedService::install_filter(Proof proof, Filter filter) {
  // The audit of a proof follows its verdict, so the filter may name a gap already.
  if (proof.gap) filter.substitute = describe_gap(*proof.gap);
  filter.reachability =
      filter.substitute.empty() ? Reachability::Confirmed : Reachability::Contained;
  const Bug bug{filter.type, filter.code_location};
  const bool is_covered = filter.execution.covers_bug;
  const BugId bug_id = compute_bug_id(bug.type, bug.code_location);
  const bool is_new_bug = !catalog_.get_records().contains(bug_id);
  if (filter.substitute.empty() && !proof.is_confirmed_live && !filter.execution.effect &&
      get_pool_status().has_start_gap && (is_new_bug || catalog_.is_contained(bug_id))) {
    unreviewed_bugs_.insert(bug_id);
    start_timer(review_timer_, kStartReviewDelay, &ProtectedService::review_start_dependencies);
  }
  if (detector_ && has_call_check(filter.execution))
    std::ranges::copy(detector_->list_earlier_signatures(),
                      std::back_inserter(filter.execution.call_profile.earlier_signatures));
  if (std::optional<EffectProfile>& effect = filter.execution.effect) {
    if (detector_) effect->earlier_subjects = detector_->list_earlier_subjects(effect->type);
    effect->first_start_unix_ns = first_start_unix_ns_;
  }
  last_filter_time_ = get_current_time();
  catalog_.install_filter(std::move(proof.alert), std::move(filter));
  if (!is_covered && is_new_bug) reverifier_.reset_backoff();
}

void ProtectedService::install_input_filter(Filter filter) {
  const auto record =
      catalog_.get_records().find(compute_bug_id(filter.type, filter.code_location));
  if (record == catalog_.get_records().end()) return;
  if (const Result<Alert> alert = context_.archive.load_alert(record->second.alert_id)) {
    filter.reachability = Reachability::Untested;  // A derivation does not test substitutes.
    catalog_.install_filter(EncodedAlert(*alert), std::move(filter));
  }
}

}  // namespace tocsin
