#include "detector/effect_monitor.h"

#include <algorithm>

#include "effects/directories.h"
#include "effects/effect_class.h"
#include "platform/clock.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxSearchedBytes = std::size_t{2} << 20;  // For all effects of a search.
constexpr std::size_t kSessionOverheadBytes = 256;
constexpr std::size_t kMaxRelatedSessionCount = 4;
constexpr std::size_t kMaxLaterSessionCount = 3;
constexpr std::size_t kMaxSubjectBytes = 256;
constexpr int kSearchCostFactor = 20;
// kMaxSearchedBytes bounds the work. Any further time is a stall, which must not delay the next
// one.
constexpr Duration kMaxSearchDuration = 100ms;
constexpr int kAnalysisCostFactor = 5;
// A budget admits this much without a delay, so that an exploit rarely waits.
constexpr Duration kSearchBurst = 1s;
constexpr Duration kAnalysisBurst = 10s;

InputRole find_role(const ObservedSession& session, const Effect& effect, bool asks_other_classes) {
  Bytes input;
  for (const ObservedSession& source : session.sources)
    input += concatenate_messages(source.messages);
  input += concatenate_messages(session.messages);
  InputRole role = InputRole::None;
  for (const EffectClass* const effect_class : list_effect_classes()) {
    if ((effect_class->get_type() != effect.type) == asks_other_classes)
      role = std::max(role, effect_class->find_input_role(input, effect));
  }
  return role;
}

// The session that uses an upload need not come from the same address.
std::vector<Candidate> join_later_sessions(const ObservedSession& supplier,
                                           const SessionList& sessions) {
  std::vector<Candidate> candidates;
  for (const auto& session : sessions) {
    if (candidates.size() == kMaxLaterSessionCount) break;
    if (session->session_id == supplier.session_id ||
        session->last_input_time < supplier.start_time)
      continue;
    ObservedSession joined = *session;
    std::erase_if(joined.sources, [&](const ObservedSession& source) {
      return source.session_id == supplier.session_id;
    });
    joined.sources.resize(std::min(joined.sources.size(), kMaxScriptConnectionCount - 2));
    joined.sources.push_back(supplier);
    std::ranges::sort(joined.sources, {}, &ObservedSession::session_id);
    candidates.push_back({.script = list_replay_scripts(joined).back(),
                          .session = session,
                          .is_complete = false,
                          .has_guessed_sources = true});
  }
  return candidates;
}

}  // namespace

std::vector<Bytes> list_effect_hints(const Effect& effect) {
  constexpr std::size_t kMaxHintBytes = 64;
  const ByteView name = get_file_name(effect.subject).substr(0, kMaxHintBytes);
  ByteView stem = name.substr(0, name.find('.', 1));
  if (stem.starts_with("lib") && stem.size() > 3) stem.remove_prefix(3);
  return {Bytes(name), Bytes(stem)};
}

std::vector<Candidate> list_effect_candidates(const SessionList& sessions, const Effect& effect,
                                              std::size_t max_searched_bytes,
                                              bool asks_other_classes) {
  std::vector<Candidate> candidates;
  std::size_t related_count = 0;
  std::size_t searched_bytes = 0;
  for (const auto& session : sessions) {
    if (searched_bytes > max_searched_bytes || related_count == kMaxRelatedSessionCount) break;
    searched_bytes += count_session_bytes(session->messages) + kSessionOverheadBytes;
    const InputRole role = find_role(*session, effect, asks_other_classes);
    if (role == InputRole::None) continue;
    ++related_count;
    std::vector<Candidate> forms = list_candidates(session);
    // The merged form precedes the one that only splits the same bytes otherwise.
    if (const auto merged = std::ranges::find(forms, true, &Candidate::is_complete);
        merged != forms.end() && !merged->has_other_socket)
      forms.erase(merged + 1, forms.end());
    if (role == InputRole::Supplier)
      std::ranges::move(join_later_sessions(*session, sessions), std::back_inserter(forms));
    std::ranges::move(forms, std::back_inserter(candidates));
  }
  return candidates;
}

void EffectMonitor::report_effect(Effect effect) {
  if (pending_effects_.size() == kMaxPendingEffectCount)
    pending_effects_.erase(pending_effects_.begin());
  pending_effects_.push_back(std::move(effect));
  start_search();
}

std::vector<Bytes> EffectMonitor::list_earlier_subjects(ViolationType type) const {
  std::vector<Bytes> subjects;
  for (const auto& [subject_type, subject] : earlier_subjects_) {
    if (subject_type == type) subjects.push_back(subject);
  }
  return subjects;
}

void EffectMonitor::call_at(asio::steady_timer& timer, TimePoint time,
                            void (EffectMonitor::*function)()) {
  timer.expires_after(time - get_current_time());
  timer.async_wait([this, function, token = std::weak_ptr(lifetime_token_)](std::error_code error) {
    if (!error && !token.expired()) (this->*function)();
  });
}

void EffectMonitor::start_search() {
  if (is_searching_ || pending_effects_.empty()) return;
  if (search_time_ - kSearchBurst > get_current_time())
    return call_at(search_timer_, search_time_ - kSearchBurst, &EffectMonitor::start_search);
  is_searching_ = true;
  handlers_.get_recent_sessions(
      std::bind_front(&EffectMonitor::search_sessions, this, std::exchange(pending_effects_, {})));
}

void EffectMonitor::search_sessions(const std::vector<Effect>& effects,
                                    std::vector<ObservedSession> sessions) {
  const TimePoint start_time = get_current_time();
  std::vector<Bytes> hints;
  for (const Effect& effect : effects)
    std::ranges::move(list_effect_hints(effect), std::back_inserter(hints));
  hints.resize(std::min(hints.size(), EventBatch::kMaxHintCount));
  const SessionList ranked = rank_sessions(std::move(sessions), hints, start_time);
  for (const Effect& effect : effects) {
    std::vector<Candidate> candidates =
        list_effect_candidates(ranked, effect, kMaxSearchedBytes / effects.size());
    if (candidates.empty() && earlier_subjects_.size() < kMaxEarlierSubjectCount &&
        effect.subject.size() <= kMaxSubjectBytes)
      earlier_subjects_.emplace(effect.type, effect.subject);
    if (candidates.empty()) {
      candidates = list_effect_candidates(ranked, effect, kMaxSearchedBytes / effects.size(),
                                          /*asks_other_classes=*/true);
    }
    std::erase_if(candidates, [this](const Candidate& candidate) {
      return !candidate.has_guessed_sources && queued_sessions_.has_session(*candidate.session);
    });
    if (candidates.empty()) continue;
    for (const Candidate& candidate : candidates) {
      if (!candidate.has_guessed_sources) queued_sessions_.add_session(*candidate.session);
    }
    candidates.resize(std::min(candidates.size(), SessionSearch::kMaxCandidatesPerJob));
    if (queued_analyses_.size() == kMaxQueuedAnalysisCount) queued_analyses_.pop_front();
    queued_analyses_.push_back(std::move(candidates));
  }
  search_time_ = std::max(search_time_, start_time) +
                 kSearchCostFactor * std::min(get_current_time() - start_time, kMaxSearchDuration);
  is_searching_ = false;
  start_analysis();
  start_search();
}

void EffectMonitor::start_analysis() {
  if (is_analysis_running_ || queued_analyses_.empty()) return;
  const TimePoint start_time = get_current_time();
  if (analysis_time_ - kAnalysisBurst > start_time)
    return call_at(analysis_timer_, analysis_time_ - kAnalysisBurst,
                   &EffectMonitor::start_analysis);
  is_analysis_running_ = true;
  std::vector<Candidate> candidates = std::move(queued_analyses_.back());
  queued_analyses_.pop_back();
  handlers_.analyse(std::move(candidates), [this, start_time](bool has_finding) {
    is_analysis_running_ = false;
    // The others are likely to be variants, which must not compete with saving the alert.
    const Duration cost =
        has_finding ? kAnalysisBurst + 1s : kAnalysisCostFactor * (get_current_time() - start_time);
    analysis_time_ =
        (has_finding ? get_current_time() : std::max(analysis_time_, start_time)) + cost;
    start_analysis();
  });
}

}  // namespace tocsin
