#include "worker/analysis.h"

#include <algorithm>
#include <set>

#include "verifier/call_policy.h"
#include "verifier/prover.h"
#include "verifier/verifier.h"
#include "worker/minimiser.h"

namespace tocsin {
namespace {

Result<std::optional<Finding>> prove_finding(Replayer& replayer, const Observation& observation) {
  TOCSIN_ASSIGN_OR_RETURN(proof, prove_violation(replayer, observation));
  if (!proof) return std::nullopt;
  return Finding{.alert = {.type = proof->bug.type,
                           .messages = observation.session,
                           .location = to_input_location(observation.session, proof->range)},
                 .bug = proof->bug,
                 .filter = derive_observed_filter(observation, proof->bug)};
}

Result<std::optional<Finding>> make_finding(Replayer& replayer, const Observation& observation) {
  if (observation.suspects.empty()) return std::nullopt;
  const Session minimised = minimise_session(replayer, observation);
  if (minimised != observation.session) {
    auto finding = replayer.observe_session(minimised).and_then(
        [&](const Observation& repeated) { return prove_finding(replayer, repeated); });
    if (finding && *finding) return finding;
  }
  return prove_finding(replayer, observation);
}

std::set<Bytes> list_exec_signatures(const Observation& observation) {
  std::set<Bytes> signatures;
  const auto add_call = [&](const ObservedExec& call) {
    signatures.insert(get_exec_signature(call.path, call.arguments));
  };
  if (observation.native_outcome) {
    std::ranges::for_each(observation.native_outcome->exec_calls, add_call);
  } else {
    std::ranges::for_each(observation.trace->exec_calls, add_call, to_observed_exec);
  }
  return signatures;
}

Result<> analyse_candidate(Replayer& replayer, const AnalysisRequest& request, std::size_t index,
                           std::span<const Bug> known_bugs, AnalysisResult& result) {
  TOCSIN_ASSIGN_OR_RETURN(observation, replayer.observe_session(request.candidates[index]));
  if (reaches_known_bug(observation, known_bugs)) {
    result.known_bug_matches.push_back({observation.suspects.front().bug, index});
    ++result.explained_event_count;
    return {};
  }
  TOCSIN_ASSIGN_OR_RETURN(finding, make_finding(replayer, observation));
  if (finding) {
    ++result.explained_event_count;
    finding->candidate_index = index;
    if (std::ranges::find(known_bugs, finding->bug) == known_bugs.end()) {
      result.finding = std::move(finding);
    } else {
      result.known_bug_matches.push_back({finding->bug, index});
    }
    return {};
  }
  std::vector<Bytes>& permitted = result.permitted_exec_signatures;
  for (const Bytes& signature : list_exec_signatures(observation)) {
    if (std::ranges::count(request.exec_signatures, signature) > 0 &&
        std::ranges::count(permitted, signature) == 0) {
      permitted.push_back(signature);
      ++result.explained_event_count;
    }
  }
  return {};
}

}  // namespace

AnalysisResult analyse_candidates(Replayer& replayer, const std::string& service,
                                  const AnalysisRequest& request, std::span<const Bug> known_bugs) {
  AnalysisResult result;
  for (std::size_t index = 0; index < request.candidates.size() && !result.finding &&
                              result.explained_event_count < request.event_count;
       ++index) {
    // An inconclusive candidate, such as one that hangs, must not hide the later ones.
    if (const Result<> status = analyse_candidate(replayer, request, index, known_bugs, result);
        !status) {
      result.error = status.error().message;
    } else if (result.error.empty()) {
      result.examined_count = index + 1;
    }
  }
  if (result.finding) result.finding->alert.service = service;
  if (result.finding || result.explained_event_count >= request.event_count) result.error.clear();
  return result;
}

}  // namespace tocsin
