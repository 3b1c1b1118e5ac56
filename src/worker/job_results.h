#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "alert/alert.h"
#include "call_policy/exec_call.h"
#include "common/time.h"
#include "filter/filter.h"
#include "verifier/verdict.h"

// What the worker pool reports, after validation. All text is printable ASCII.
namespace tocsin {

// In order of decreasing priority.
enum class JobKind : std::uint8_t { Check, Analysis, Screening, Test, Shadow, Derivation };
inline constexpr std::size_t kJobKindCount = 6;

[[nodiscard]] std::string_view to_string(JobKind kind);

// An alert that this host made and verified.
struct Finding {
  Alert alert;
  Bug bug;
  std::size_t candidate_index = 0;   // The session that the alert was made from.
  bool may_hold_credential = false;  // See verifier/redaction.h.
  std::optional<ReplicaGap> gap{};   // As in CheckResult.
};

struct KnownBugMatch {
  Bug bug;
  std::size_t candidate_index = 0;
};

struct AnalysisResult {
  std::optional<Finding> finding;
  std::vector<KnownBugMatch> known_bug_matches;
  // The leading candidates that were replayed conclusively; the others are unexamined.
  std::size_t examined_count = 0;
  // Candidates whose violation counts only once the live service crashes or runs the program.
  // A later analysis can prove them.
  std::vector<std::size_t> unconfirmed_indices{};
  // The get_exec_signature values of the calls that the candidates made without a violation.
  std::vector<Bytes> permitted_exec_signatures;
  std::size_t explained_event_count = 0;  // See AnalysisRequest. A finding explains one event.
  bool has_reproduced_crash = false;      // A candidate crashed the replica without a violation.
  // Of a candidate that names a program which only the live service has run.
  ReplayAudit audit{};
  std::string error;  // Why the analysis was inconclusive; empty if it was not.
};

// The classification of a session that makes no claim. Verified: it commits a violation.
struct SessionResult {
  CheckResult check;
  bool is_faithful = false;      // Refuted, and the replica answered as the live service did.
  bool has_ended_early = false;  // Refuted, but the replica never read the last message.
  bool depends_on_end_of_input = false;  // Verified; as in Proof.
  Duration duration{};                   // The time for which the job occupied a worker.
  std::size_t script_index = 0;  // Verified: the script that shows the bug. It is not validated.
  CallEvidence call_evidence = CallEvidence::None;  // Only from WorkerPool::review_call.
};

struct SelfTestResult {
  bool has_started = false;
  std::optional<ReplayReach> reach{};  // Unset if a replica has failed, or nothing was replayed.
  bool is_traceable = false;
  Bytes reply;  // Arbitrary bytes.
  Duration replay_duration{};
  Duration trace_duration{};
  std::uint64_t instruction_count = 0;
  std::string tracing_error;
  std::string error;           // Empty if the test passed.
  std::string login_detail{};  // For ReplayReach::Login.
  Duration duration{};         // As in SessionResult.
};

}  // namespace tocsin
