#include "detector/exec_reviewer.h"

#include <algorithm>
#include <deque>
#include <span>

#include "call_policy/call_policy.h"
#include "detector/candidates.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// A tracer of another user could send any number of queries.
constexpr std::size_t kMaxReviewCount = 32;
// The sessions that are replayed before a call counts as unexplained. Only a replay can clear a
// call of CallRisk::High. A periodic job causes the others most often, and must not wait long.
constexpr std::size_t kMaxHighRiskSessionCount = 16;
constexpr std::size_t kMaxOtherSessionCount = 4;
constexpr std::size_t kMaxHintCount = 16;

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
      : shared_(shared), query_(std::move(query)) {}

  void start_replays(std::vector<ObservedSession> sessions) {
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
  void replay_next_candidate() {
    const auto shared = shared_.lock();
    if (!shared) return;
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
    return has_similar_exploit_ || query_.risk == CallRisk::High ? ExecVerdict::Refuse
                                                                 : ExecVerdict::AllowCall;
  }

  void finish_review(ExecVerdict verdict) {
    const auto shared = shared_.lock();
    --shared->review_count;
    shared->handlers.on_decision({query_.query_id, verdict});
  }

  std::weak_ptr<SharedState> shared_;
  ExecQuery query_;
  TimePoint time_ = get_current_time();
  std::deque<Candidate> candidates_;
  bool has_exploit_ = false;
  bool has_similar_exploit_ = false;
  bool has_similar_design_ = false;
};

void ExecReviewer::review_call(const ExecQuery& query) {
  if (shared_->review_count == kMaxReviewCount) return;
  ++shared_->review_count;
  shared_->handlers.get_recent_sessions(
      std::bind_front(&Review::start_replays, std::make_shared<Review>(shared_, query)));
}

}  // namespace tocsin
