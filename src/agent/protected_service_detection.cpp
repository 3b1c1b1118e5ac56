// The part of ProtectedService that gives live events to the detector and acts on its findings.
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>

#include "agent/capture_query.h"
#include "agent/protected_service.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// Input that is forwarded this soon after a filter is sent may have preceded it in the guard.
constexpr Duration kEnforcementMargin = std::chrono::seconds(1);

constexpr std::size_t kMaxRecentExecCount = 16;
constexpr Duration kMaxRecentExecAge = std::chrono::seconds(10);
constexpr std::size_t kMaxUnexplainedCrashCount = 16;
constexpr Duration kCrashSearchWarningDelay = std::chrono::seconds(10);

}  // namespace

void ProtectedService::start_detector() {
  const auto get_recent_sessions = [this](Detector::SessionsHandler handler) {
    context_.guard.get_recent_sessions(config_.name, std::move(handler));
  };
  Detector::Handlers handlers{
      .get_recent_sessions =
          [this, get_recent_sessions](Detector::SessionsHandler handler) {
            if (config_.guard.data_path != DataPath::Kernel)
              return get_recent_sessions(std::move(handler));
            query_kernel_capture(context_, config_.name, pool_, std::move(handler));
          },
      .on_detection = [this](Detection detection) { handle_detection(std::move(detection)); },
      .on_known_bug_reached = std::bind_front(&ProtectedService::handle_known_bug_reached, this),
      .on_analysis_finished =
          [this] {
            if (deferred_crash_reason_) record_unexplained_crash(*deferred_crash_reason_);
            clear_unexplained_crashes();
            resume_screenings();
            serve_deferred_build();
            replace_outdated_pool();
          },
      .on_variant =
          [this](const Bug& bug, const ReplayScript& script, bool was_forwarded) {
            if (!is_effect_type(bug.type)) input_filters_->offer_input(bug, script, was_forwarded);
          },
      .on_unexplained_crash =
          [this](const std::string& reason) {
            // The next pool has the libraries that the analysis lacked, and repeats it.
            if (pool_spec_.settings.requested_libraries == requested_libraries_)
              return record_unexplained_crash(reason);
            deferred_crash_reason_ = reason;
          },
      .on_filter = std::bind_front(&ProtectedService::handle_detection_filter, this),
      .on_unverifiable_exec =
          [this](const ReplicaGap& gap) {
            context_.events.write_event("exec_unexplained",
                                        {{"service", config_.name}, {"reason", describe_gap(gap)}});
          },
      .get_suspect_sessions =
          [this](const std::vector<Bytes>& hints, Detector::SessionsHandler handler) {
            context_.guard.get_suspect_sessions(config_.name, hints, std::move(handler));
          },
      .has_stopped_effect = std::bind_front(&ProtectedService::has_stopped_effect, this)};
  exec_reviewer_ = std::make_unique<ExecReviewer>(
      context_.io_context, *pool_,
      ExecReviewer::Handlers{.get_recent_sessions = get_recent_sessions,
                             .is_bug_disabled =
                                 [this](const Bug& bug) {
                                   return catalog_.is_disabled(
                                       compute_bug_id(bug.type, bug.code_location));
                                 },
                             .on_decision = std::bind_front(&LiveEnforcement::send_exec_decision,
                                                            &catalog_.get_live_enforcement())});
  detector_ = std::make_unique<Detector>(context_.io_context, *pool_, config_.detector,
                                         std::move(handlers));
  if (!unreviewed_bugs_.empty())
    start_timer(review_timer_, {}, &ProtectedService::review_start_dependencies);
  test_result_ = "untested";
  replica_tester_ = std::make_unique<ReplicaTester>(
      context_, config_.name, *detector_, [this](const SelfTestResult& result) {
        record_test(std::string(to_string(*result.reach)), result.error);
      });
  deferred_crash_reason_.reset();
  for (const auto& target_address : unexplained_crashes_) detector_->report_crash(target_address);
  for (const auto& [time, exec] : recent_execs_) {
    if (get_current_time() < time + kMaxRecentExecAge)
      detector_->report_exec(exec.call.path, exec.call.arguments);
  }
  for (const auto& [time, effect] : recent_effects_) {
    if (get_current_time() < time + kMaxRecentExecAge) detector_->report_effect(effect);
  }
  repeated_detector_counters_ = detector_->get_counters();
}

DetectorCounters ProtectedService::get_detector_counters() const {
  DetectorCounters counters = earlier_detector_counters_;
  if (!detector_) return counters;
  for (const auto member :
       {&DetectorCounters::crash_count, &DetectorCounters::exec_count,
        &DetectorCounters::search_count, &DetectorCounters::shadow_replay_count,
        &DetectorCounters::shadow_skipped_count, &DetectorCounters::detection_count,
        &DetectorCounters::unexplained_crash_count})
    counters.*member += detector_->get_counters().*member - repeated_detector_counters_.*member;
  return counters;
}

bool ProtectedService::defer_early_event(std::function<void()> handler) {
  if (pool_ || !(is_announced_ || last_start_)) return false;
  if (early_events_.size() == kMaxRecentExecCount) early_events_.pop_front();
  early_events_.push_back(std::move(handler));
  return true;
}

// The guard needs the ports first, to find their sessions.
void ProtectedService::report_early_events() {
  for (const auto& target_address : std::exchange(early_crashes_, {})) report_crash(target_address);
  for (const auto& handler : std::exchange(early_events_, {})) handler();
}

void ProtectedService::handle_effect(const Effect& effect) {
  if (defer_early_event([this, effect] { handle_effect(effect); })) return;
  if (recent_effects_.size() == kMaxRecentExecCount) recent_effects_.pop_front();
  recent_effects_.emplace_back(get_current_time(), effect);
  if (detector_) detector_->report_effect(effect);
}

void ProtectedService::handle_exec(const ServiceExec& exec) {
  if (defer_early_event([this, exec] { handle_exec(exec); }) || !detector_) return;
  if (recent_execs_.size() == kMaxRecentExecCount) recent_execs_.pop_front();
  recent_execs_.emplace_back(get_current_time(), exec);
  detector_->report_exec(exec.call.path, exec.call.arguments);
}

void ProtectedService::handle_exec_query(const ExecQuery& query) {
  if (!detector_) return;
  exec_reviewer_->review_call(query);
  if (!is_effect_type(query.call.type)) detector_->report_paused_exec(query.call);
}

bool ProtectedService::are_calls_decided_natively() const {
  bool has_call_filter = false;
  for (const auto& [bug_id, record] : catalog_.get_records()) {
    if (record.execution.call_profile.needs_trace) return false;
    has_call_filter |= has_call_check(record.execution);
  }
  return has_call_filter && catalog_.get_weakest_protection() != BugProtection::None;
}

void ProtectedService::handle_filter_hit(ExecutionFilterHit hit) {
  hit.bug_id = catalog_.find_bug_id(hit.bug_id);
  catalog_.get_live_enforcement().handle_hit(hit);
  if (const auto record = catalog_.get_records().find(hit.bug_id);
      record != catalog_.get_records().end())
    last_hit_times_[record->second.bug.type] = get_current_time();
  // The check of an effect is its whole filter, so a hit needs no search and starts no screening.
  if (catalog_.is_effect(hit.bug_id)) return confirm_bug(hit.bug_id);
  if (catalog_.get_records().contains(hit.bug_id)) {
    if (detector_) detector_->report_filter_hit();
    unreviewed_bugs_.erase(hit.bug_id);
    confirm_bug(hit.bug_id);
    if (get_current_time() < confirmation_time_ + kEnforcementMargin) return;
    return report_bypass(hit.bug_id, "an execution filter stopped it in the live service", {});
  }
  // An inherited check has acted, so this build has the bug and needs an alert that reaches it.
  if (hit.action == HitAction::EndedProcess) report_crash(std::nullopt);
}

bool ProtectedService::has_stopped_effect(ViolationType type, TimePoint start_time) const {
  const auto hit = last_hit_times_.find(type);
  return (hit != last_hit_times_.end() && hit->second >= start_time) ||
         std::ranges::any_of(exec_reviewer_->list_open_queries(),
                             [&](const ExecQuery& query) { return query.call.type == type; });
}

void ProtectedService::confirm_bug(const BugId& bug_id) {
  if (!catalog_.is_contained(bug_id)) return;
  last_filter_time_ = confirmation_time_ = get_current_time();
  catalog_.confirm_bug(bug_id);
}

void ProtectedService::report_crash(std::optional<std::uint64_t> target_address) {
  if (!detector_ && !crash_marker_ && !last_start_) return;
  auto& crashes = detector_ ? unexplained_crashes_ : early_crashes_;
  if (crashes.empty()) first_unexplained_crash_time_ = get_current_time();
  if (crashes.size() < kMaxUnexplainedCrashCount) crashes.push_back(target_address);
  if (detector_) {
    detector_->report_crash(target_address);
  } else {
    send_checked_start();  // Further input would displace the exploit from the capture.
  }
  if (crash_marker_) crash_marker_->set_value(true);
}

void ProtectedService::clear_unexplained_crashes() {
  unexplained_crashes_.clear();
  if (crash_marker_) crash_marker_->set_value(!early_crashes_.empty());
}

std::string ProtectedService::describe_slow_crash_search() const {
  const Duration duration = get_current_time() - first_unexplained_crash_time_;
  if (unexplained_crashes_.empty() || duration < kCrashSearchWarningDelay) return {};
  return fmt::format("no replay has explained the crash for {} s",
                     duration / std::chrono::seconds(1));
}

void ProtectedService::record_unexplained_crash(const std::string& reason) {
  context_.events.write_event("crash_unexplained", {{"service", config_.name}, {"reason", reason}});
  clear_unexplained_crashes();
  deferred_crash_reason_.reset();
}

void ProtectedService::handle_crash(const ServiceCrash& crash) {
  report_crash(crash.transfer ? std::optional(crash.transfer->target) : std::nullopt);
  context_.events.write_event("service_crashed",
                              {{"service", config_.name}, {"signal", crash.signal_number}});
}

void ProtectedService::handle_detection(Detection detection) {
  if (detection.source == DetectionSource::CrashMonitor) clear_unexplained_crashes();
  recent_execs_.clear();
  Finding& finding = detection.finding;
  const bool has_reached_service =
      !detection.is_stopped_live &&
      (detection.source != DetectionSource::Screening || config_.guard.mode == GuardMode::Observe);
  Proof proof = record_proof(finding.alert, finding.bug, finding.gap);
  proof.is_confirmed_live = detection.source == DetectionSource::CrashMonitor ||
                            detection.source == DetectionSource::ExecMonitor;
  nlohmann::json fields{{"detector", to_string(detection.source)}};
  if (finding.may_hold_credential) fields["may_hold_credential"] = true;
  if (detection.is_attributed) {
    fields.update(
        {{"client", to_string(detection.client)}, {"reached_service", has_reached_service}});
  }
  write_proof_event("alert_raised", proof, std::move(fields));
  publish_alert(proof);
  pending_checks_.push_back(
      {.alert = std::move(finding.alert), .proof = std::move(proof), .is_detection = true});
}

void ProtectedService::handle_detection_filter(Filter filter) {
  const auto check = std::ranges::find_if(pending_checks_, [&](const PendingCheck& entry) {
    return entry.is_detection && entry.proof->bug.code_location == filter.code_location;
  });
  install_filter(std::move(*check->proof), std::move(filter));
  pending_checks_.erase(check);
  resume_screenings();
}

void ProtectedService::handle_known_bug_reached(const Bug& bug, const ObservedSession& session) {
  const bool follows_live_event =
      !unexplained_crashes_.empty() ||
      (bug.type == ViolationType::FunctionArgument && !recent_execs_.empty());
  // After a rollback, the log still has the exploits that the patched build has answered.
  if (!follows_live_event && session.last_input_time < previous_build_end_time_) return;
  clear_unexplained_crashes();
  recent_execs_.clear();
  const BugId bug_id = compute_bug_id(bug.type, bug.code_location);
  // A shadow sample may reach the bug only in a replica, which lacks the data of its start.
  if (!follows_live_event && get_pool_status().has_start_gap && catalog_.is_contained(bug_id))
    return;
  if (follows_live_event) unreviewed_bugs_.erase(bug_id);
  confirm_bug(bug_id);
  for (PendingCheck& check : pending_checks_) {
    if (check.proof && check.proof->bug_id == bug_id) check.proof->gap.reset();
  }
  context_.events.write_event("known_bug_reached",
                              {{"service", config_.name},
                               {"filter_id", bug_id.to_hex()},
                               {"client", to_string(session.client)},
                               {"reached_service", true},
                               {"first_seen_unix_ms", catalog_.record_first_seen_time(bug_id)}});
  const auto record = catalog_.get_records().find(bug_id);
  const bool was_enforced = record != catalog_.get_records().end() && record->second.is_enforced &&
                            !catalog_.is_disabled(bug_id) && !is_effect_type(bug.type) &&
                            config_.guard.mode != GuardMode::Observe &&
                            session.last_input_time > last_filter_time_ + kEnforcementMargin;
  if (!was_enforced) return;
  report_bypass(
      bug_id,
      fmt::format("input from client={} reached {}", to_string(session.client), bug.code_location),
      {{"client", to_string(session.client)}});
}

void ProtectedService::report_bypass(const BugId& bug_id, std::string description,
                                     nlohmann::json fields) {
  if (!screening_.get_bypass_description().empty()) return;
  spdlog::warn("service={} now screens all input: {}", config_.name, description);
  screening_.set_bypass_description(std::move(description));
  fields["service"] = config_.name;
  fields["filter_id"] = bug_id.to_hex();
  context_.events.write_event("filter_bypassed", std::move(fields));
}

void ProtectedService::screen_session(ObservedSession session,
                                      GuardClient::VerdictSender send_verdict) {
  if (!detector_) return send_verdict({ScreeningOutcome::Inconclusive});
  detector_->screen_session(std::move(session), [this, send_verdict = std::move(send_verdict)](
                                                    const SessionResult& result) {
    send_screening_verdict(result, send_verdict);
  });
}

void ProtectedService::send_screening_verdict(const SessionResult& result,
                                              GuardClient::VerdictSender send_verdict) {
  const CheckResult& check = result.check;
  // A violation may lie beyond the limit, and only an execution filter would stop it then.
  const bool may_hide_violation = check.gap && check.gap->kind == ResourceKind::Limit &&
                                  catalog_.get_weakest_protection() != BugProtection::Covered;
  if (check.verdict == Verdict::Inconclusive || may_hide_violation)
    return send_verdict({ScreeningOutcome::Inconclusive});
  if (result.has_ended_early) return send_verdict({ScreeningOutcome::EndedEarly});
  if (check.verdict != Verdict::Verified) return send_verdict({ScreeningOutcome::Pass});
  const BugId bug_id = compute_bug_id(check.bug.type, check.bug.code_location);
  // The replay stops at a violation, so it has not classified the input after a disabled bug's.
  if (catalog_.is_disabled(bug_id) || is_effect_type(check.bug.type))
    return send_verdict({ScreeningOutcome::EndedEarly, bug_id});
  // Harmless input has such a proof too. The live check sees the real call.
  if (const auto record = catalog_.get_records().find(bug_id);
      record != catalog_.get_records().end() &&
      record->second.execution.call_profile.lacks_first_program &&
      catalog_.find_coverage_gap(bug_id).empty())
    return send_verdict({ScreeningOutcome::Pass});
  const auto is_contained_proof = [&](const PendingCheck& entry) {
    return entry.proof && entry.proof->bug_id == bug_id && entry.proof->gap;
  };
  if (catalog_.get_records().contains(bug_id)
          ? catalog_.is_contained(bug_id)
          : check.is_contained() || std::ranges::any_of(pending_checks_, is_contained_proof)) {
    waiting_screenings_.emplace_back(bug_id, std::move(send_verdict));
    return resume_screenings();
  }
  send_verdict({result.depends_on_end_of_input ? ScreeningOutcome::BlockAtEndOfInput
                                               : ScreeningOutcome::Block,
                bug_id});
}

// Input that may be harmless goes to the live service, once the execution filter is there.
void ProtectedService::resume_screenings() {
  const bool may_get_filter = !pending_checks_.empty() || (detector_ && detector_->is_analysing());
  for (auto& [bug_id, send_verdict] : std::exchange(waiting_screenings_, {})) {
    if (!catalog_.get_records().contains(bug_id) && may_get_filter) {
      waiting_screenings_.emplace_back(bug_id, std::move(send_verdict));
      continue;
    }
    catalog_.get_live_enforcement().call_when_current([&catalog = catalog_, bug_id = bug_id,
                                                       send_verdict = std::move(send_verdict)] {
      // A retry blocks the input if the bug has been confirmed meanwhile.
      const bool can_forward = catalog.is_contained(bug_id) &&
                               (catalog.is_observed() || catalog.find_coverage_gap(bug_id).empty());
      send_verdict(
          {can_forward ? ScreeningOutcome::EndedEarly : ScreeningOutcome::Inconclusive, bug_id});
    });
  }
}

void ProtectedService::submit_shadow_sample(ObservedSession session) {
  if (detector_) detector_->submit_shadow_sample(std::move(session));
}

}  // namespace tocsin
