#include "detector/exec_reviewer.h"

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <span>

#include "call_policy/call_policy.h"
#include "call_policy/exec_gate.h"
#include "detector/candidates.h"
#include "detector/effect_monitor.h"
#include "effects/effect_class.h"
#include "platform/clock.h"
#include "verifier/session_input.h"

namespace tocsin {
namespace {

// A tracer of another user could send any number of queries.
constexpr std::size_t kMaxReviewCount = 32;
// The sessions that are replayed before a call counts as unexplained. Only a replay can clear a
// call of CallRisk::High. A periodic job causes the others most often, and must not wait long.
constexpr std::size_t kMaxHighRiskSessionCount = 16;
constexpr std::size_t kMaxOtherSessionCount = 4;
constexpr std::size_t kMaxHintCount = 16;
constexpr std::size_t kLeadingSessionBytes = 2048;
constexpr std::size_t kMaxSearchedBytes = std::size_t{32} << 20;
constexpr std::size_t kMaxExploitKeyCount = 1024;
// An answered session that is older cannot have caused a paused effect.
constexpr Duration kMaxEffectDelay = std::chrono::seconds(2);

// Returns parts of the call that the responsible session is likely to hold.
std::vector<Bytes> list_hints(const ExecCall& call) {
  constexpr std::size_t kTailBytes = 6;
  const Bytes flat_call = flatten_exec_call(call.path, call.arguments);
  std::vector<Bytes> hints;
  // The end of the last argument tells apart the sessions that run the same programs.
  if (flat_call.size() > kTailBytes) {
    for (const std::size_t length : {kTailBytes / 2, kTailBytes})
      hints.push_back(flat_call.substr(flat_call.size() - 1 - length, length));
  }
  const std::vector<SourceText> names = find_program_names(call.path, call.arguments);
  for (std::size_t index = names.size(); index-- > 0 && hints.size() < kMaxHintCount;)
    std::ranges::move(list_name_contexts(flat_call, names[index]), std::back_inserter(hints));
  return hints;
}

}  // namespace

class ExecReviewer::Review : public std::enable_shared_from_this<Review> {
 public:
  Review(const std::shared_ptr<SharedState>& shared, ExecQuery query)
      : shared_(shared), query_(std::move(query)), timer_(shared->io_context) {}

  // The reports end with the review, which only its outstanding request owns.
  void schedule_pending_report() {
    timer_.expires_after(
        (query_.risk == CallRisk::Familiar ? ExecGate::kRunTimeout : ExecGate::kFailTimeout) / 5);
    timer_.async_wait([weak_self = weak_from_this()](std::error_code) {
      const auto self = weak_self.lock();
      const auto shared = self ? self->shared_.lock() : nullptr;
      if (!shared) return;
      self->schedule_pending_report();
      shared->handlers.on_decision({self->query_.query_id, ExecVerdict::Pending});
    });
  }

  void start_replays(std::vector<ObservedSession> sessions) {
    if (effect_class_ != nullptr) return start_effect_replays(std::move(sessions));
    const SessionList ranked = rank_sessions(std::move(sessions), list_hints(query_.call), time_);
    const std::size_t max_count =
        query_.risk == CallRisk::High ? kMaxHighRiskSessionCount : kMaxOtherSessionCount;
    for (const auto& session : std::span(ranked).first(std::min(ranked.size(), max_count))) {
      for (Candidate& candidate : list_candidates(session))
        candidates_.push_back(std::move(candidate));
    }
    replay_next_candidate();
  }

 private:
  void start_effect_replays(std::vector<ObservedSession> sessions) {
    const auto shared = shared_.lock();
    if (!shared) return;
    const Effect effect = to_effect(query_.call);
    const SessionList ranked = rank_sessions(std::move(sessions), list_effect_hints(effect), time_);
    // In a flood of variants, the most likely session decides.
    for (const std::size_t max_searched_bytes : {kLeadingSessionBytes, kMaxSearchedBytes}) {
      candidates_.clear();
      for (Candidate& candidate : list_effect_candidates(ranked, effect, max_searched_bytes)) {
        const ObservedSession& session = *candidate.session;
        if (session.is_answered && session.last_input_time < time_ - kMaxEffectDelay) continue;
        // An answered request may only share a file name with the one that is paused.
        const bool needs_replay = session.is_answered && effect.type == ViolationType::FileWrite;
        for (const Bytes& key : list_exploit_keys(candidate)) {
          if (!needs_replay && shared->exploit_keys.contains(key))
            return finish_review(ExecVerdict::Refuse);
        }
        candidates_.push_back(std::move(candidate));
      }
    }
    for (std::size_t index = 0;
         needs_explanation() && index < std::min(ranked.size(), kMaxOtherSessionCount); ++index) {
      if (std::ranges::count(candidates_, ranked[index], &Candidate::session) == 0)
        candidates_.push_back(list_candidates(ranked[index]).back());
    }
    replay_next_candidate();
  }

  [[nodiscard]] std::vector<Bytes> list_exploit_keys(const Candidate& candidate) const {
    return effect_class_->list_exploit_keys(concatenate_messages(candidate.script.messages),
                                            to_effect(query_.call));
  }

  [[nodiscard]] bool needs_explanation() const {
    return effect_class_ == nullptr
               ? query_.risk == CallRisk::High
               : effect_class_->needs_explanation(to_effect(query_.call), query_.risk);
  }

  // One session that has chosen the effect decides, whatever the others do by design.
  void apply_effect_result(SharedState& shared, const Candidate& candidate,
                           const SessionResult& result, bool is_tolerated) {
    if (is_tolerated) return finish_review(ExecVerdict::AllowCall);
    if (result.call_evidence == CallEvidence::Exploit) {
      if (shared.exploit_keys.size() >= kMaxExploitKeyCount) shared.exploit_keys.clear();
      for (Bytes& key : list_exploit_keys(candidate)) shared.exploit_keys.insert(std::move(key));
      return finish_review(ExecVerdict::Refuse);
    }
    if (result.call_evidence == CallEvidence::Design) {
      has_similar_design_ = true;
      std::erase_if(candidates_,
                    [&](const Candidate& other) { return other.session == candidate.session; });
    }
    // Input that names the effect stays suspect if no replay repeats it.
    has_similar_exploit_ |=
        result.call_evidence == CallEvidence::None && !list_exploit_keys(candidate).empty();
    replay_next_candidate();
  }

  void replay_next_candidate() {
    const auto shared = shared_.lock();
    if (!shared) return;
    if (candidates_.empty() && effect_class_ == nullptr && !has_exploit_ &&
        select_inexact_verdict() == ExecVerdict::Refuse && !std::exchange(has_run_timers_, true)) {
      // See review_call. Such a script has no evidence of an exploit, so it needs no session.
      candidates_.push_back({.script = {.messages = {Bytes()}}});
    }
    if (candidates_.empty()) return finish_review(select_inexact_verdict());
    const Candidate candidate = std::move(candidates_.front());
    candidates_.pop_front();
    shared->pool.review_call(candidate.script, query_.call, query_.risk,
                             std::bind_front(&Review::apply_result, shared_from_this(), candidate));
  }

  void apply_result(const Candidate& candidate, const SessionResult& result) {
    const auto shared = shared_.lock();
    if (!shared) return;
    const bool is_tolerated = result.check.verdict == Verdict::Verified &&
                              shared->handlers.is_bug_disabled(result.check.bug);
    if (effect_class_ != nullptr)
      return apply_effect_result(*shared, candidate, result, is_tolerated);
    switch (result.call_evidence) {
      case CallEvidence::Exploit:
        if (is_tolerated) return finish_review(ExecVerdict::AllowCall);
        if (!std::exchange(has_exploit_, true)) keep_rival_candidates(*candidate.session);
        break;
      case CallEvidence::Design:
        return finish_review(ExecVerdict::AllowCall);
      case CallEvidence::VariableDesign:
        return finish_review(ExecVerdict::AllowVariants);
      case CallEvidence::SimilarExploit:
        has_similar_exploit_ |= !is_tolerated;
        break;
      case CallEvidence::SimilarDesign:
        // A counter in the arguments rules out an exact match, so only exploits remain to be found.
        if (!std::exchange(has_similar_design_, true) && !has_exploit_)
          std::erase_if(candidates_,
                        [this](const Candidate& other) { return !names_program(other); });
        break;
      case CallEvidence::None:
        break;
    }
    replay_next_candidate();
  }

  [[nodiscard]] bool names_program(const Candidate& candidate) const {
    const std::vector<SourceText> names =
        find_program_names(query_.call.path, query_.call.arguments);
    return !names.empty() &&
           contains_program_name(*candidate.session,
                                 {Bytes(get_program_file_name(names.back().text))});
  }

  // An exploit can repeat a call that a harmless request makes too, and must not make that fail.
  void keep_rival_candidates(const ObservedSession& exploit) {
    std::erase_if(candidates_, [&](const Candidate& other) {
      return other.session.get() == &exploit || names_program(other) ||
             (other.session->is_answered &&
              other.session->last_input_time < exploit.last_input_time);
    });
    candidates_.resize(std::min(candidates_.size(), kMaxOtherSessionCount));
  }

  [[nodiscard]] ExecVerdict select_inexact_verdict() const {
    if (has_exploit_) return ExecVerdict::Refuse;
    if (has_similar_design_) return ExecVerdict::AllowVariants;
    return has_similar_exploit_ || needs_explanation() ? ExecVerdict::Refuse
                                                       : ExecVerdict::AllowCall;
  }

  void finish_review(ExecVerdict verdict) {
    const auto shared = shared_.lock();
    // A tracer of another user could repeat an ID.
    shared->open_queries.erase(
        std::ranges::find(shared->open_queries, query_.query_id, &ExecQuery::query_id));
    shared->handlers.on_decision({query_.query_id, verdict});
  }

  std::weak_ptr<SharedState> shared_;
  ExecQuery query_;
  asio::steady_timer timer_;
  const EffectClass* effect_class_ = find_effect_class(query_.call.type);  // Null for an execve.
  TimePoint time_ = get_current_time();
  std::deque<Candidate> candidates_;
  bool has_exploit_ = false;
  bool has_similar_exploit_ = false;
  bool has_similar_design_ = false;
  bool has_run_timers_ = false;
};

void ExecReviewer::review_call(const ExecQuery& query) {
  if (shared_->open_queries.size() == kMaxReviewCount) return;
  shared_->open_queries.push_back(query);
  const auto review = std::make_shared<Review>(shared_, query);
  review->schedule_pending_report();
  shared_->handlers.get_recent_sessions(std::bind_front(&Review::start_replays, review));
}

}  // namespace tocsin
