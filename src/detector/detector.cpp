#include "detector/detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <list>
#include <span>

#include "call_policy/call_policy.h"
#include "detector/call_history.h"
#include "detector/candidates.h"
#include "detector/effect_monitor.h"
#include "detector/executed_programs.h"
#include "detector/session_search.h"
#include "detector/shadow_budget.h"
#include "detector/signature_allowlist.h"
#include "guard/inspection/suspects.h"
#include "platform/clock.h"
#include "verifier/encoding_models.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

// After a finding, other variants that were in flight crash the service too. They wait, so that
// they form one analysis that does not compete with saving and flooding the alert.
constexpr Duration kDelayAfterFinding = 500ms;
// A call that no session explains, such as a periodic job, counts as designed for this long.
constexpr Duration kUnexplainedExecTimeout = 10s;
// Bounds the cost of a service that keeps running programs with new names.
// The first few searches do not wait, so an occasional periodic job delays no alert.
constexpr Duration kDelayAfterUnexplainedExec = 500ms;
constexpr int kUnexplainedExecBurstCount = 8;
// Between two searches for the names of programs that the service runs by design. The factor
// applies to the duration of the last one, and so limits these searches to a fifth of a core.
constexpr Duration kMinNameSearchInterval = 500ms;
constexpr int kNameSearchIdleFactor = 4;
// One input can crash several tasks, which are reported after the input has been found.
constexpr Duration kCrashAftermath = 2s;
// An analysis of the suspects that takes longer gets a copy of the log, which a busy service
// overwrites.
constexpr Duration kLogRetentionDelay = 20ms;
constexpr std::size_t kAddressHintBytes = 6;

constexpr std::array<Duration, 5> kRetryDelays = {200ms, 1s, 4s, 15s, 60s};
constexpr std::size_t kMaxPendingRetryCount = 8;
constexpr std::size_t kMaxDetachedJobCount = 2;

struct Analysis {
  std::vector<Candidate> candidates;
  DetectionSource source = DetectionSource::CrashMonitor;
  bool traces_harmless_runs = false;  // These three are as in AnalysisRequest.
  std::size_t event_count = 1;
  std::vector<Bytes> exec_signatures;
  std::size_t retry_count = 0;
};

// Crashes for which no native run has shown a violation, while their most likely sessions are
// traced, and then until the violations of those sessions have been analysed.
struct TracedCrash {
  std::uint64_t initial_detection_count = 0;
  std::vector<Bug> verified_bugs;
  std::size_t crash_count = 0;
  bool is_reproduced = false;
  std::size_t pending_trace_count = 0;
};

using AnalysisHandler = std::function<void(const Analysis&, const AnalysisResult&)>;

}  // namespace

std::string_view to_string(DetectionSource source) {
  constexpr std::array<std::string_view, 5> kNames = {
      "crash_monitor", "exec_monitor", "shadow_replay", "screening", "effect_monitor"};
  return kNames.at(static_cast<std::size_t>(source));
}

class Detector::Implementation : public std::enable_shared_from_this<Implementation> {
  // Returns a handler that calls `function` unless the detector has been destroyed.
  template <typename Function>
  auto bind_weakly(Function function) {
    return [weak_self = weak_from_this(), function = std::move(function)](auto argument) {
      if (const auto self = weak_self.lock(); self && !self->is_stopped_) {
        const bool was_analysing = self->is_analysing();
        function(std::move(argument));
        if (was_analysing && !self->is_analysing()) self->report_analysis_finished();
      }
    };
  }

 public:
  Implementation(asio::io_context& io_context, WorkerPool& pool, DetectorSettings settings,
                 Handlers handlers)
      : pool_(pool),
        handlers_(std::move(handlers)),
        timer_(io_context),
        retention_timer_(io_context),
        effect_monitor_(io_context,
                        {[this](SessionsHandler handler) {
                           handlers_.get_recent_sessions(bind_weakly(std::move(handler)));
                         },
                         std::bind_front(&Implementation::analyse_effect, this)}),
        shadow_budget_(settings.shadow_cpu_share) {}

  void stop_handlers() { is_stopped_ = true; }
  [[nodiscard]] DetectorCounters get_counters() const { return counters_; }
  [[nodiscard]] const CallHistory& get_call_history() const { return call_history_; }
  [[nodiscard]] EffectMonitor& get_effect_monitor() { return effect_monitor_; }
  [[nodiscard]] bool is_analysing() const {
    return search_ || is_waiting_ || !pending_events_.empty() || !bugs_in_analysis_.empty() ||
           pending_retry_count_ > 0 || pending_filter_count_ > 0 || traced_crash_;
  }
  [[nodiscard]] DetectorHealth get_health() const {
    return {shadow_results_.size(),
            static_cast<std::size_t>(std::ranges::count(shadow_results_, true))};
  }

  void report_crash(std::optional<std::uint64_t> target_address) {
    ++counters_.crash_count;
    pending_events_.has_crashed = true;
    if (target_address)
      last_target_bytes_ = encode_address(*target_address).substr(0, kAddressHintBytes);
    search_for_violation(target_address);
  }

  void search_for_violation(std::optional<std::uint64_t> target_address) {
    if (pending_events_.count_events() == 0) pending_events_.hints.clear();
    ++pending_events_.crash_count;
    pending_events_.last_report_time = get_current_time();
    if (target_address) add_hint(encode_address(*target_address).substr(0, kAddressHintBytes));
    search_or_retain_sessions();
  }

  void report_exec(const std::string& path, const std::vector<std::string>& arguments) {
    ++counters_.exec_count;
    const TimePoint current_time = pending_events_.last_report_time = get_current_time();
    const bool was_pending = !pending_events_.program_names.empty();
    if (!was_pending) pending_events_.first_exec_time = current_time;
    const std::vector<SourceText> names = find_program_names(path, arguments);
    for (const SourceText& name : names)
      executed_programs_.add_name(Bytes(get_program_file_name(name.text)), current_time);
    // The first of several names is a shell or a wrapper, whose short name most input contains.
    const auto commands = std::span(names).subspan(names.size() > 1 ? 1 : 0);
    std::size_t first_offset = SIZE_MAX;
    for (const SourceText& name : commands)
      first_offset = std::min(first_offset, name.offsets.front());
    for (const SourceText& name : commands) {
      const ByteView file_name = get_program_file_name(name.text);
      if (name.offsets.front() > first_offset)
        executed_programs_.add_name(mark_as_later_command(file_name), current_time);
      for (const std::size_t length : list_client_end_indices(file_name))
        add_program_name(Bytes(file_name.substr(0, length)));
    }
    Bytes signature = get_exec_signature(path, arguments);
    if (allowed_calls_.has_signature(signature, current_time + 2 * kUnexplainedExecTimeout))
      call_history_.add_designed_call(signature, flatten_exec_call(path, arguments));
    const bool is_new_call =
        !allowed_calls_.has_signature(signature, current_time) &&
        pending_events_.exec_signatures.size() < EventBatch::kMaxExecSignatureCount;
    if (is_new_call) {
      allowed_calls_.add_signature(signature, current_time + kUnexplainedExecTimeout);
      // The hints of calls that the service makes by design give way.
      if (pending_events_.count_events() == 0) pending_events_.hints.clear();
      pending_events_.exec_signatures.push_back(std::move(signature));
    } else if (was_pending) {
      return;
    }
    // An injected command is more likely to be a later one.
    const Bytes flat_call = flatten_exec_call(path, arguments);
    for (std::size_t index = commands.size(); index-- > 0;) {
      for (Bytes& context : list_name_contexts(flat_call, commands[index]))
        add_hint(std::move(context));
    }
    if (is_new_call) return search_or_retain_sessions();
    advance_search();
  }

  void report_paused_exec(const ExecCall& call) {
    call_history_.stop_recording();
    report_exec(call.path, call.arguments);
    --counters_.exec_count;  // An allowed call is reported again.
  }

  void submit_shadow_sample(ObservedSession session) {
    if (!shadow_budget_.try_start_replay(get_current_time())) {
      ++counters_.shadow_skipped_count;
      return;
    }
    classify_session(JobKind::Shadow, DetectionSource::ShadowReplay, std::move(session),
                     [this](const SessionResult& result) {
                       if (result.check.verdict == Verdict::Refuted ||
                           result.check.verdict == Verdict::Unverifiable)
                         shadow_results_.push_back(result.is_faithful);
                       if (shadow_results_.size() > DetectorHealth::kFidelityWindowCount)
                         shadow_results_.pop_front();
                       ++counters_.shadow_replay_count;
                       shadow_budget_.finish_replay(result.duration);
                     });
  }

  bool try_test_replicas(const std::vector<ReplayScript>& samples,
                         std::function<void(const SelfTestResult&)> handler) {
    if (!shadow_budget_.try_start_replay(get_current_time())) return false;
    pool_.run_self_test(
        bind_weakly([this, handler = std::move(handler)](const SelfTestResult& result) {
          shadow_budget_.finish_replay(result.duration);
          handler(result);
        }),
        samples, JobKind::Shadow);
    return true;
  }

  void classify_session(JobKind kind, DetectionSource source, ObservedSession session,
                        WorkerPool::SessionHandler handler) {
    const std::vector<ReplayScript> scripts = list_scripts_with_first_socket(session);
    auto handle_result = [this, source, session = std::move(session),
                          handler = std::move(handler)](SessionResult result) {
      if (result.check.verdict == Verdict::Verified && !pool_.is_known_bug(result.check.bug)) {
        raise_alert(result.check.bug, session, source);
      } else if (result.check.verdict == Verdict::Verified && !result.check.is_contained() &&
                 !session.is_truncated) {
        const std::vector<ReplayScript> forms = list_scripts_with_first_socket(session);
        if (handlers_.on_variant && result.script_index < forms.size())
          handlers_.on_variant(result.check.bug, forms[result.script_index],
                               source != DetectionSource::Screening);
        const std::size_t first_socket_count = forms.size() - list_replay_scripts(session).size();
        if (source == DetectionSource::ShadowReplay && result.script_index < first_socket_count)
          return confirm_on_own_socket(session, result.duration, handler);
        if (source != DetectionSource::Screening)
          report_known_bug(result.check.bug, session, source);
      }
      handler(std::move(result));
    };
    pool_.classify_session(kind, scripts, bind_weakly(std::move(handle_result)),
                           source == DetectionSource::CrashMonitor);
  }

 private:
  // A replay of `duration` has shown a known bug of the first socket, which the session's own
  // socket may not have.
  void confirm_on_own_socket(const ObservedSession& session, Duration duration,
                             const WorkerPool::SessionHandler& handler) {
    auto handle_result = [this, session, duration, handler](SessionResult own) {
      if (own.check.verdict == Verdict::Verified && pool_.is_known_bug(own.check.bug))
        report_known_bug(own.check.bug, session, DetectionSource::ShadowReplay);
      own.duration += duration;
      handler(std::move(own));
    };
    pool_.classify_session(JobKind::Shadow, list_replay_scripts(session),
                           bind_weakly(std::move(handle_result)));
  }

  void report_analysis_finished() {
    if (!handlers_.on_analysis_finished) return;
    asio::post(timer_.get_executor(), [weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock(); self && !self->is_stopped_ && !self->is_analysing()) {
        self->handlers_.on_analysis_finished();
      }
    });
  }

  void add_hint(Bytes hint) {
    std::vector<Bytes>& hints = pending_events_.hints;
    if (hints.size() < EventBatch::kMaxHintCount && std::ranges::count(hints, hint) == 0) {
      hints.push_back(std::move(hint));
    }
  }

  void add_program_name(const Bytes& name) {
    if (name.empty() || pending_events_.program_names.size() == EventBatch::kMaxHintCount) return;
    pending_events_.program_names.insert(name);
  }

  void raise_alert(const Bug& bug, const ObservedSession& session, DetectionSource source) {
    if (std::ranges::count(bugs_in_analysis_, bug) > 0) return;
    bugs_in_analysis_.push_back(bug);
    run_analysis({.candidates = list_candidates(std::make_shared<ObservedSession>(session)),
                  .source = source,
                  .traces_harmless_runs = true},
                 [this, bug](const Analysis&, const AnalysisResult&) {
                   std::erase(bugs_in_analysis_, bug);
                 });
  }

  void analyse_effect(std::vector<Candidate> candidates, std::function<void(bool)> handler) {
    run_analysis({std::move(candidates), DetectionSource::EffectMonitor},
                 [handler = std::move(handler)](const Analysis&, const AnalysisResult& result) {
                   handler(result.finding.has_value());
                 });
  }

  void run_analysis(Analysis analysis, AnalysisHandler handler) {
    AnalysisRequest request{.event_count = analysis.event_count,
                            .exec_signatures = analysis.exec_signatures,
                            .traces_harmless_runs = analysis.traces_harmless_runs,
                            .follows_crash = analysis.source == DetectionSource::CrashMonitor};
    if (analysis.source != DetectionSource::Screening)
      request.executed_programs = executed_programs_.get_names(get_current_time());
    for (const Candidate& candidate : analysis.candidates) {
      request.candidates.push_back(candidate.script);
      if (candidate.names_program) ++request.event_count;
    }
    auto handle_result = [this, analysis = std::move(analysis),
                          handler = std::move(handler)](AnalysisResult result) {
      for (const Bytes& signature : result.permitted_exec_signatures) {
        allowed_calls_.add_signature(signature, TimePoint::max());
      }
      if (result.finding) ++pending_filter_count_;
      if (!result.error.empty()) schedule_retry(analysis, result.error);
      handler(analysis, result);
      report_result(analysis, std::move(result));
      resolve_crashes();
    };
    auto handle_filter = [this](Filter filter) {
      --pending_filter_count_;
      if (handlers_.on_filter) handlers_.on_filter(std::move(filter));
    };
    pool_.analyse_sessions(request, bind_weakly(std::move(handle_result)),
                           bind_weakly(handle_filter));
  }

  // The retry keeps its candidates, which may have left the guard's log by then.
  void schedule_retry(Analysis analysis, const std::string& error) {
    const bool can_retry =
        analysis.retry_count < kRetryDelays.size() && pending_retry_count_ < kMaxPendingRetryCount;
    spdlog::warn("an analysis for the {} was inconclusive and is {}: {}",
                 to_string(analysis.source), can_retry ? "retried" : "abandoned", error);
    if (!can_retry) return;
    ++pending_retry_count_;
    const auto timer = retry_timers_.emplace(retry_timers_.end(), timer_.get_executor(),
                                             kRetryDelays.at(analysis.retry_count++));
    timer->async_wait(bind_weakly([this, timer, analysis = std::move(analysis)](std::error_code) {
      retry_timers_.erase(timer);
      run_analysis(analysis,
                   [this](const Analysis&, const AnalysisResult&) { --pending_retry_count_; });
    }));
  }

  void report_result(const Analysis& analysis, AnalysisResult result) {
    for (const auto& [bug, candidate_index] : result.known_bug_matches) {
      const Candidate& candidate = analysis.candidates[candidate_index];
      if (handlers_.on_variant && !is_stopped_)
        handlers_.on_variant(bug, candidate.script, analysis.source != DetectionSource::Screening);
      // A part of a session suffices if the live service has crashed.
      if (analysis.source == DetectionSource::CrashMonitor ||
          (candidate.is_complete && analysis.source != DetectionSource::Screening)) {
        if (attribute_violation(bug, candidate, analysis.source))
          report_known_bug(bug, *candidate.session, analysis.source);
      }
    }
    if (!result.finding || is_stopped_) return;
    ++counters_.detection_count;
    const Candidate& candidate = analysis.candidates[result.finding->candidate_index];
    const bool is_attributed = !result.finding->gap &&
                               attribute_violation(result.finding->bug, candidate, analysis.source);
    const bool is_stopped =
        is_stopped_live(result.finding->bug, *candidate.session, analysis.source);
    handlers_.on_detection({std::move(*result.finding), analysis.source, candidate.session->client,
                            is_attributed, is_stopped});
  }

  // A cut can turn harmless input into an exploit, as a mail body without its DATA command. Returns
  // false for one of a session that the service has answered, and then replays the whole session,
  // which reports its client if it commits the violation too.
  bool attribute_violation(const Bug& bug, const Candidate& candidate, DetectionSource source) {
    const ObservedSession& session = *candidate.session;
    if (candidate.is_complete || candidate.has_guessed_sources || !session.is_answered ||
        source == DetectionSource::Screening ||
        (source == DetectionSource::ExecMonitor && bug.type == ViolationType::FunctionArgument))
      return true;
    // The live service has branched to an address that the input holds.
    if (source == DetectionSource::CrashMonitor && session.is_truncated &&
        !last_target_bytes_.empty() &&
        std::ranges::any_of(candidate.script.messages, [&](const Bytes& message) {
          return message.find(last_target_bytes_) != Bytes::npos;
        }))
      return true;
    if (!session.is_truncated)
      classify_session(JobKind::Shadow, source, session, [](const SessionResult&) {});
    return false;
  }

  // A replica has no live check, so it completes an attempt that has failed in the service. The
  // effect monitor reports one that has passed.
  [[nodiscard]] bool is_stopped_live(const Bug& bug, const ObservedSession& session,
                                     DetectionSource source) const {
    return source == DetectionSource::ShadowReplay && is_effect_type(bug.type) &&
           handlers_.has_stopped_effect &&
           handlers_.has_stopped_effect(bug.type, session.start_time);
  }

  void report_known_bug(const Bug& bug, const ObservedSession& session,
                        DetectionSource source) const {
    if (handlers_.on_known_bug_reached && !is_stopped_ && !is_stopped_live(bug, session, source))
      handlers_.on_known_bug_reached(bug, session);
  }

  // A search has at most one outstanding request to the guard or the pool.
  void advance_search() {
    // A service that runs programs by design causes routine searches, whose jobs can take seconds.
    if (search_ && is_waiting_ && search_->get_events().crash_count == 0 &&
        pending_events_.count_events() > 0 && detached_job_count_ < kMaxDetachedJobCount) {
      ++detached_job_count_;
      carry_over_search();
      is_waiting_ = false;
    }
    if (is_waiting_ || (!search_ && pending_events_.empty())) return;
    TimePoint start_time = resume_time_;
    if (!search_ && pending_events_.crash_count == 0) {
      start_time =
          std::max(start_time,
                   pending_events_.exec_signatures.empty() ? name_search_time_ : exec_resume_time_);
    }
    const Duration delay = start_time - get_current_time();
    if (delay > Duration::zero()) {
      timer_.expires_after(delay);
      timer_.async_wait(bind_weakly([this](std::error_code error) {
        if (!error) advance_search();
      }));
      return;
    }
    is_waiting_ = true;
    if (search_ && pending_events_.count_events() == 0) return analyse_next_candidates();
    if (search_) carry_over_search();
    search_start_time_ = get_current_time();
    // The guard's copy may precede the cause of an event that is reported from now on.
    EventBatch events = std::exchange(pending_events_, {});
    if (handlers_.get_suspect_sessions && events.count_events() == 1 &&
        retained_sessions_.empty()) {
      return handlers_.get_suspect_sessions(
          events.hints,
          bind_weakly(std::bind_front(&Implementation::start_with_suspects, this, events)));
    }
    handlers_.get_recent_sessions(
        bind_weakly([this, events = std::move(events)](std::vector<ObservedSession> sessions) {
          search_.emplace(events, examined_sessions_);
          add_log(++counters_.search_count, std::move(sessions));
        }));
  }

  void start_with_suspects(const EventBatch& events, std::vector<ObservedSession> sessions) {
    ++counters_.search_count;
    sessions.resize(std::min(sessions.size(), kMaxSuspectCount));
    search_.emplace(events, examined_sessions_).add_suspects(std::move(sessions));
    if (search_->is_finished()) return request_log();
    retention_timer_.expires_after(kLogRetentionDelay);
    retention_timer_.async_wait(bind_weakly([this, events](std::error_code error) {
      if (!error) retain_likely_sessions(events);
    }));
    analyse_next_candidates();
  }

  void request_log() {
    handlers_.get_recent_sessions(
        bind_weakly(std::bind_front(&Implementation::add_log, this, counters_.search_count)));
  }

  // A busy service overwrites the guard's log within milliseconds, so an event that must wait for
  // its search keeps the most likely sessions.
  void search_or_retain_sessions() {
    advance_search();
    if (pending_events_.count_events() == 1) retain_likely_sessions(pending_events_);
  }

  void retain_likely_sessions(const EventBatch& events) {
    handlers_.get_recent_sessions(bind_weakly([this,
                                               events](std::vector<ObservedSession> sessions) {
      if (search_ || is_waiting_ || !pending_events_.empty())
        retain_sessions(rank_sessions(std::move(sessions), events.hints, events.last_report_time));
    }));
  }

  void retain_sessions(SessionList sessions) {
    std::erase_if(sessions,
                  [&](const auto& session) { return examined_sessions_.has_session(*session); });
    retained_sessions_ = interleave_sessions({std::move(sessions), std::move(retained_sessions_)});
    retained_sessions_.resize(
        std::min(retained_sessions_.size(), SessionSearch::kMaxCrashSessionCount));
  }

  void analyse_next_candidates() {
    const EventBatch& events = search_->get_events();
    const auto source =
        events.crash_count > 0 ? DetectionSource::CrashMonitor : DetectionSource::ExecMonitor;
    const std::size_t event_count = search_->get_unexplained_count();
    run_analysis({search_->take_candidates(), source, false, event_count, events.exec_signatures},
                 std::bind_front(&Implementation::apply_analysis, this, counters_.search_count));
  }

  // New events replace a search that has found nothing so far, so that a plain crash does not delay
  // the analysis of an exploit. The events that it has not explained carry over.
  void carry_over_search() {
    const EventBatch& events = search_->get_events();
    pending_events_.crash_count += std::min(events.crash_count, search_->get_unexplained_count());
    pending_events_.has_crashed |= events.has_crashed && search_->get_unexplained_count() > 0;
    for (const Bytes& signature : events.exec_signatures) {
      if (pending_events_.exec_signatures.size() == EventBatch::kMaxExecSignatureCount) break;
      pending_events_.exec_signatures.push_back(signature);
    }
    for (const Bytes& hint : events.hints) add_hint(hint);
    carry_over_names(events);
    if (events.count_events() > 0) retain_sessions(search_->list_unexamined_sessions());
    search_.reset();
  }

  // Returns false for the late response to a search that another one has replaced.
  bool accept_response(std::uint64_t search_number) {
    const bool is_current = search_ && search_number == counters_.search_count;
    if (!is_current) --detached_job_count_;
    return is_current;
  }

  void add_log(std::uint64_t search_number, std::vector<ObservedSession> sessions) {
    if (!accept_response(search_number)) return;
    search_->add_log(std::move(sessions), std::exchange(retained_sessions_, {}));
    if (!search_->is_finished()) return analyse_next_candidates();
    finish_search();
    is_waiting_ = false;
    advance_search();
  }

  void apply_analysis(std::uint64_t search_number, const Analysis& analysis,
                      const AnalysisResult& result) {
    if (!accept_response(search_number)) return;
    search_->apply_result(analysis.candidates, result);
    if (result.audit.gap) exec_gap_ = result.audit.gap;
    if (result.finding) resume_time_ = get_current_time() + kDelayAfterFinding;
    if (search_->has_found_violation()) last_violation_time_ = get_current_time();
    if (!search_->has_log()) {
      retention_timer_.cancel();
      if (!result.finding) return request_log();
      // Other sessions may name the same program.
      carry_over_names(search_->get_events());
      if (pending_events_.empty()) retained_sessions_.clear();
    }
    if (search_->is_finished()) finish_search();
    is_waiting_ = false;
    advance_search();
  }

  void carry_over_names(const EventBatch& events) {
    if (!events.program_names.empty()) pending_events_.first_exec_time = events.first_exec_time;
    pending_events_.last_report_time =
        std::max(pending_events_.last_report_time, events.last_report_time);
    for (const Bytes& name : events.program_names) add_program_name(name);
  }

  void finish_search() {
    const SessionSearch search = std::move(*search_);
    search_.reset();
    const EventBatch& events = search.get_events();
    const TimePoint current_time = get_current_time();
    name_search_time_ =
        current_time + std::max(kMinNameSearchInterval,
                                kNameSearchIdleFactor * (current_time - search_start_time_));
    for (const Bytes& signature : events.exec_signatures) {
      if (!search.has_found_violation()) call_history_.add_unexplained_call(signature);
    }
    if (search.has_skipped_sessions()) carry_over_names(events);
    if (events.crash_count == 0 && search.get_unexplained_count() > 0) {
      exec_resume_time_ =
          std::max(exec_resume_time_,
                   current_time - kUnexplainedExecBurstCount * kDelayAfterUnexplainedExec) +
          kDelayAfterUnexplainedExec;
    }
    if (const auto gap = std::exchange(exec_gap_, std::nullopt);
        gap && search.get_unexplained_count() > 0 && !search.has_found_violation() &&
        handlers_.on_unverifiable_exec)
      handlers_.on_unverifiable_exec(*gap);
    if (events.has_crashed && events.last_report_time > last_violation_time_ + kCrashAftermath)
      trace_crash(search);
  }

  // A target that is unmapped in the live service can be valid in a replica, which then does not
  // crash.
  void trace_crash(const SessionSearch& search) {
    const bool is_tracing = traced_crash_.has_value();
    if (!is_tracing) traced_crash_.emplace().initial_detection_count = counters_.detection_count;
    traced_crash_->crash_count += search.get_events().crash_count;
    traced_crash_->is_reproduced = search.has_reproduced_crash();
    if (is_tracing) return;
    traced_crash_->pending_trace_count = search.get_leading_sessions().size();
    if (traced_crash_->pending_trace_count == 0) return finish_traces();
    for (const auto& session : search.get_leading_sessions()) {
      classify_session(JobKind::Shadow, DetectionSource::CrashMonitor, *session,
                       [this](const SessionResult& result) {
                         if (result.check.verdict == Verdict::Verified)
                           traced_crash_->verified_bugs.push_back(result.check.bug);
                         if (--traced_crash_->pending_trace_count == 0) finish_traces();
                       });
    }
  }

  void finish_traces() {
    unresolved_crashes_.push_back(*std::exchange(traced_crash_, std::nullopt));
    resolve_crashes();
  }

  // A violation explains a crash only if it is a known bug or has led to an alert.
  void resolve_crashes() {
    for (TracedCrash& crash : std::exchange(unresolved_crashes_, {})) {
      const auto has_alert = [&](const Bug& bug) {
        return counters_.detection_count > crash.initial_detection_count || pool_.is_known_bug(bug);
      };
      if (is_stopped_ || std::ranges::any_of(crash.verified_bugs, has_alert)) continue;
      if (std::ranges::find_first_of(crash.verified_bugs, bugs_in_analysis_) ==
          crash.verified_bugs.end()) {
        report_unexplained_crash(crash);
      } else {
        unresolved_crashes_.push_back(std::move(crash));
      }
    }
  }

  void report_unexplained_crash(const TracedCrash& crash) {
    counters_.unexplained_crash_count += crash.crash_count;
    std::string reason = "no recent session crashes a replica";
    if (!crash.verified_bugs.empty()) {
      reason = "a recent session commits a violation in a replica, but its analysis gave no alert";
    } else if (crash.is_reproduced) {
      reason = "a recent session crashes a replica too, but commits no provable violation";
    }
    if (handlers_.on_unexplained_crash && !is_stopped_) handlers_.on_unexplained_crash(reason);
  }

  WorkerPool& pool_;
  Handlers handlers_;
  asio::steady_timer timer_;
  asio::steady_timer retention_timer_;
  EffectMonitor effect_monitor_;
  DetectorCounters counters_;
  bool is_stopped_ = false;

  EventBatch pending_events_;
  ExaminedSessions examined_sessions_;
  std::optional<SessionSearch> search_;
  SessionList retained_sessions_;  // For the next search.
  bool is_waiting_ = false;
  std::size_t detached_job_count_ = 0;  // Of replaced searches. Their findings are still reported.
  TimePoint resume_time_;
  TimePoint exec_resume_time_;
  TimePoint name_search_time_;
  TimePoint search_start_time_;
  TimePoint last_violation_time_ = TimePoint::min();
  std::optional<ReplicaGap> exec_gap_;  // Of the present search; see AnalysisResult::audit.
  std::optional<TracedCrash> traced_crash_;
  std::vector<TracedCrash> unresolved_crashes_;  // Each has a bug in bugs_in_analysis_.
  Bytes last_target_bytes_;                      // Of the latest crash that had a target.
  SignatureAllowlist allowed_calls_;
  CallHistory call_history_;
  ExecutedPrograms executed_programs_;
  std::vector<Bug> bugs_in_analysis_;
  std::list<asio::steady_timer> retry_timers_;
  std::size_t pending_retry_count_ = 0;  // Waiting or running.
  std::size_t pending_filter_count_ = 0;

  ShadowBudget shadow_budget_;
  std::deque<bool> shadow_results_;  // Whether each was faithful.
};

Detector::Detector(asio::io_context& io_context, WorkerPool& pool, DetectorSettings settings,
                   Handlers handlers)
    : implementation_(
          std::make_shared<Implementation>(io_context, pool, settings, std::move(handlers))) {}

Detector::~Detector() { implementation_->stop_handlers(); }

void Detector::report_crash(std::optional<std::uint64_t> target_address) {
  implementation_->report_crash(target_address);
}

void Detector::report_filter_hit() { implementation_->search_for_violation(std::nullopt); }

void Detector::report_exec(const std::string& path, const std::vector<std::string>& arguments) {
  implementation_->report_exec(path, arguments);
}

void Detector::report_paused_exec(const ExecCall& call) {
  implementation_->report_paused_exec(call);
}

void Detector::report_effect(const Effect& effect) {
  implementation_->get_effect_monitor().report_effect(effect);
}

std::vector<Bytes> Detector::list_earlier_subjects(ViolationType type) const {
  return implementation_->get_effect_monitor().list_earlier_subjects(type);
}

void Detector::submit_shadow_sample(ObservedSession session) {
  implementation_->submit_shadow_sample(std::move(session));
}

bool Detector::try_test_replicas(const std::vector<ReplayScript>& samples,
                                 std::function<void(const SelfTestResult&)> handler) {
  return implementation_->try_test_replicas(samples, std::move(handler));
}

void Detector::screen_session(ObservedSession session, WorkerPool::SessionHandler handler) {
  implementation_->classify_session(JobKind::Screening, DetectionSource::Screening,
                                    std::move(session), std::move(handler));
}

std::vector<std::uint64_t> Detector::list_earlier_signatures() const {
  return implementation_->get_call_history().list_signatures();
}

bool Detector::is_analysing() const { return implementation_->is_analysing(); }

DetectorHealth Detector::get_health() const { return implementation_->get_health(); }

DetectorCounters Detector::get_counters() const { return implementation_->get_counters(); }

}  // namespace tocsin
