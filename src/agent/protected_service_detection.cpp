// The part of ProtectedService that gives live events to the detector and acts on its findings.
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>

#include "agent/protected_service.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// Input that is forwarded this soon after a filter is sent may have preceded it in the guard.
constexpr Duration kEnforcementMargin = std::chrono::seconds(1);

constexpr std::size_t kMaxRecentExecCount = 16;
constexpr Duration kMaxRecentExecAge = std::chrono::seconds(10);
constexpr std::size_t kMaxUnexplainedCrashCount = 16;

}  // namespace

void ProtectedService::start_detector() {
  Detector::Handlers handlers{
      .get_recent_sessions =
          [this](Detector::SessionsHandler handler) {
            context_.guard.get_recent_sessions(config_.name, std::move(handler));
          },
      .on_detection = [this](Detection detection) { handle_detection(std::move(detection)); },
      .on_known_bug_reached = std::bind_front(&ProtectedService::handle_known_bug_reached, this),
      .on_analysis_finished =
          [this] {
            if (deferred_crash_reason_) record_unexplained_crash(*deferred_crash_reason_);
            unexplained_crashes_.clear();
            serve_deferred_build();
            replace_outdated_pool();
          },
      .on_variant =
          [this](const Bug& bug, const ReplayScript& script, bool was_forwarded) {
            input_filters_->offer_input(bug, script, was_forwarded);
          },
      .on_unexplained_crash =
          [this](const std::string& reason) {
            // The next pool has the libraries that the analysis lacked, and repeats it.
            if (pool_spec_.settings.requested_libraries == requested_libraries_)
              return record_unexplained_crash(reason);
            deferred_crash_reason_ = reason;
          },
      .on_filter = std::bind_front(&ProtectedService::handle_detection_filter, this)};
  detector_ = std::make_unique<Detector>(context_.io_context, *pool_, config_.detector,
                                         std::move(handlers));
  deferred_crash_reason_.reset();
  for (const auto& target_address : unexplained_crashes_) detector_->report_crash(target_address);
  for (const auto& [time, exec] : recent_execs_) {
    if (get_current_time() < time + kMaxRecentExecAge)
      detector_->report_exec(exec.call.path, exec.call.arguments);
  }
}

void ProtectedService::handle_exec(const ServiceExec& exec) {
  if (!detector_) return;
  if (recent_execs_.size() == kMaxRecentExecCount) recent_execs_.pop_front();
  recent_execs_.emplace_back(get_current_time(), exec);
  detector_->report_exec(exec.call.path, exec.call.arguments);
}

void ProtectedService::handle_filter_hit(ExecutionFilterHit hit) {
  hit.bug_id = catalog_.find_bug_id(hit.bug_id);
  catalog_.get_live_enforcement().handle_hit(hit);
  if (catalog_.get_records().contains(hit.bug_id)) {
    if (detector_) detector_->report_filter_hit();
    return report_bypass(hit.bug_id, "an execution filter stopped it in the live service", {});
  }
  // An inherited check has acted, so this build has the bug and needs an alert that reaches it.
  if (hit.action == HitAction::EndedProcess) report_crash(std::nullopt);
}

void ProtectedService::report_crash(std::optional<std::uint64_t> target_address) {
  if (!detector_) return;
  if (unexplained_crashes_.size() < kMaxUnexplainedCrashCount)
    unexplained_crashes_.push_back(target_address);
  detector_->report_crash(target_address);
}

void ProtectedService::record_unexplained_crash(const std::string& reason) {
  context_.events.write_event("crash_unexplained", {{"service", config_.name}, {"reason", reason}});
  unexplained_crashes_.clear();
  deferred_crash_reason_.reset();
}

void ProtectedService::handle_crash(const ServiceCrash& crash) {
  report_crash(crash.transfer ? std::optional(crash.transfer->target) : std::nullopt);
  context_.events.write_event("service_crashed",
                              {{"service", config_.name}, {"signal", crash.signal_number}});
}

void ProtectedService::handle_detection(Detection detection) {
  if (detection.source == DetectionSource::CrashMonitor) unexplained_crashes_.clear();
  recent_execs_.clear();
  Finding& finding = detection.finding;
  const bool has_reached_service =
      detection.source != DetectionSource::Screening || config_.guard.mode == GuardMode::Observe;
  Proof proof = record_proof(finding.alert, finding.bug);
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
  install_filter(std::move(check->proof->alert), std::move(filter));
  pending_checks_.erase(check);
}

void ProtectedService::handle_known_bug_reached(const Bug& bug, const ObservedSession& session) {
  unexplained_crashes_.clear();
  recent_execs_.clear();
  const BugId bug_id = compute_bug_id(bug.type, bug.code_location);
  context_.events.write_event("known_bug_reached",
                              {{"service", config_.name},
                               {"filter_id", bug_id.to_hex()},
                               {"client", to_string(session.client)},
                               {"reached_service", true},
                               {"first_seen_unix_ms", catalog_.record_first_seen_time(bug_id)}});
  const auto record = catalog_.get_records().find(bug_id);
  const bool was_enforced = record != catalog_.get_records().end() && record->second.is_enforced &&
                            !catalog_.is_disabled(bug_id) &&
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
    if (result.check.verdict == Verdict::Inconclusive)
      return send_verdict({ScreeningOutcome::Inconclusive});
    if (result.has_ended_early) return send_verdict({ScreeningOutcome::EndedEarly});
    if (result.check.verdict == Verdict::Refuted) return send_verdict({ScreeningOutcome::Pass});
    const BugId bug_id = compute_bug_id(result.check.bug.type, result.check.bug.code_location);
    const bool is_disabled = catalog_.is_disabled(bug_id);
    // The replay stops at a violation, so it has not classified the input after a disabled bug's.
    if (is_disabled) return send_verdict({ScreeningOutcome::EndedEarly, bug_id});
    send_verdict({result.depends_on_end_of_input ? ScreeningOutcome::BlockAtEndOfInput
                                                 : ScreeningOutcome::Block,
                  bug_id});
  });
}

void ProtectedService::submit_shadow_sample(ObservedSession session) {
  if (detector_) detector_->submit_shadow_sample(std::move(session));
}

}  // namespace tocsin
