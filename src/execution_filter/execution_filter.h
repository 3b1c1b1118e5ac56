#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "call_policy/exec_call.h"
#include "common/digest.h"
#include "common/violation.h"

// An execution filter is a list of checks inside the service, at a proven bug. It is only data: a
// check names a fixed template and a code location. It holds no instruction and no limit, and the
// process that applies it decodes the service's code itself. So whoever forges a filter can place
// templates, but cannot make the service run other code.
namespace tocsin {

inline constexpr std::size_t kMaxExecutionCheckCount = 64;
inline constexpr std::size_t kMaxExecutionFilterTextBytes = 512;

// How the reasons begin for which a filter is applied to no process of a build, live or replica.
inline constexpr std::string_view kMissingCodeFailure = "the build does not have the code at ";
inline constexpr std::string_view kFunctionLimitFailure = "max_function_count=";

inline constexpr std::string_view kRefusedProbeLimitation =
    "its checks refused the service's own start or its probe_request in a replica";

// The values are stored. A kind applies to the whole function at the check's location, unless it
// names one instruction.
enum class CheckKind : std::uint8_t {
  // Control never leaves the function with its return address or saved registers overwritten.
  Frame = 1,
  // Its library copies, or these and its stores, stay below the saved registers of a Frame check.
  StackCopies,
  StackStores,
  // Likewise, they stay inside the heap allocation in which they start.
  HeapCopies,
  HeapStores,
  // The indirect call or jump goes to code whose address the program takes.
  Transfer,
  // The call or jump into generated code does not lead to data written by the next two kinds.
  CodeEntry,
  // The store or library copy puts data into code that is being generated.
  CodeData,
  // The store or library copy puts data next to generated code, and must not overwrite it.
  CodeOverwrite,
  // No execve runs a program that a client has chosen; see ExecGate. The bug's own calls have every
  // such function of the filter on their stack. A check without a module stands for any stack.
  CriticalCall,
  // The class of ExecutionFilter::effect checks each of the service's processes. It has no
  // location.
  Effect,
};

// Identifies a function in a build in which it has another position.
struct FunctionSignature {
  std::uint64_t hash = 0;   // Of its instructions, without the addresses in them.
  std::uint64_t begin = 0;  // Its module offset in the build of the filter.
  std::uint64_t length = 0;

  bool operator==(const FunctionSignature&) const = default;
};

struct ExecutionCheck {
  CheckKind kind = CheckKind::Frame;
  CodeAddress location;
  // Of the function's instructions. The check applies to every build in which they are unchanged.
  std::uint64_t code_hash = 0;

  bool operator==(const ExecutionCheck&) const = default;
};

struct ExecutionFilter {
  std::vector<ExecutionCheck> checks;
  // The templates fit the bug, and stopped its exploit in a replica.
  bool covers_bug = false;
  std::string limitation;    // Why covers_bug is false. Printable ASCII.
  CallProfile call_profile;  // For CriticalCall.
  // By ExecutionCheck::code_hash. Linux only, and only for a function that is unique in its module.
  std::map<std::uint64_t, FunctionSignature> signatures;
  std::optional<EffectProfile> effect{};  // Set if and only if there is an Effect check.

  // False for a filter that version 0.3.0 stored.
  [[nodiscard]] bool is_derived() const { return covers_bug || !limitation.empty(); }
  bool operator==(const ExecutionFilter&) const = default;
};

// What is applied to the processes of one service.
struct ExecutionFilterSet {
  std::map<BugId, ExecutionFilter> filters;
  std::vector<std::string> allowed_programs;  // From CallPolicySettings.

  bool operator==(const ExecutionFilterSet&) const = default;
};

enum class EnforcementMode : std::uint8_t {
  Live,       // A hit fails the execve or ends the process.
  Screening,  // A hit skips the write or the call where it can, so that the process survives.
};

// How control gets from a hooked instruction to its check.
enum class HookEntry : std::uint8_t {
  Jump,
  // Off: each hook then costs two context switches instead of some nanoseconds. It changes one byte
  // for each hook, and serves for comparison and tests. See journal/execution-filters.md.
  Breakpoint,
};

enum class HitAction : std::uint8_t { EndedProcess, FailedCall, Skipped };

struct ExecutionFilterHit {
  BugId bug_id;
  HitAction action = HitAction::EndedProcess;
  int process_id = 0;
  int task_id = 0;
};

[[nodiscard]] std::string_view to_string(CheckKind kind);
[[nodiscard]] std::string_view to_string(HitAction action);

// The decoders accept untrusted bytes and check every invariant.
[[nodiscard]] Bytes encode_execution_filter(const ExecutionFilter& filter);
[[nodiscard]] Result<ExecutionFilter> decode_execution_filter(ByteView encoding);
[[nodiscard]] Bytes encode_execution_filter_set(const ExecutionFilterSet& set);
[[nodiscard]] Result<ExecutionFilterSet> decode_execution_filter_set(ByteView encoding);

// Returns lines of printable ASCII: the coverage, and one line for each check.
[[nodiscard]] std::string describe_execution_filter(const ExecutionFilter& filter);

[[nodiscard]] ExecutionFilter make_effect_filter(EffectProfile profile);

[[nodiscard]] bool has_heap_check(const ExecutionFilterSet& set);

[[nodiscard]] bool has_call_check(const ExecutionFilter& filter);

using CallFilters = std::map<BugId, CallProfile>;
[[nodiscard]] CallFilters list_call_filters(const ExecutionFilterSet& set);

struct CallAssessment {
  CallRisk risk = CallRisk::Low;
  BugId bug_id;  // The filter to which a refusal is attributed.
};

using BugPredicate = std::function<bool(const BugId&)>;

// Relates a call to the proven bugs whose filters fit its process. Returns std::nullopt if none
// does. is_in_proven_function tells whether the call has a filter's functions on its stack.
// Those may also build other commands than the proven one; see ExecAllowlist::extends_cleared_call.
[[nodiscard]] std::optional<CallAssessment> assess_call(const CallFilters& filters,
                                                        const ExecCall& call,
                                                        bool extends_cleared_call,
                                                        const BugPredicate& fits_process,
                                                        const BugPredicate& is_in_proven_function);

}  // namespace tocsin
