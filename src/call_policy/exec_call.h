#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "call_policy/shell_lexer.h"
#include "common/bytes.h"
#include "common/effect.h"

// The types of the critical-call check, which answers one question for each program that a service
// starts: did a client's bytes choose it? ExecGate asks, and ExecReviewer answers by replay.
namespace tocsin {

struct ExecCall {
  std::string path;
  std::vector<std::string> arguments;
  // For an effect type, `path` is the effect's subject, and the only argument is its detail.
  ViolationType type = ViolationType::FunctionArgument;

  bool operator==(const ExecCall&) const = default;
};

[[nodiscard]] inline ExecCall to_call(const Effect& effect) {
  return {effect.subject, {effect.detail}, effect.type};
}

[[nodiscard]] inline Effect to_effect(const ExecCall& call) {
  return {call.type, call.path, call.arguments.empty() ? Bytes() : call.arguments.front()};
}

inline constexpr std::size_t kMaxProfileProgramCount = 32;
inline constexpr std::size_t kMaxProfileNameBytes = 255;
inline constexpr std::size_t kMaxEarlierSignatureCount = 256;

// What a proof has shown about the calls of its bug. Programs are named by their file names.
// The default value stands for every call.
struct CallProfile {
  // The programs that the service puts before the client's: {"sh", "echo"} for `echo LABEL`.
  std::vector<std::string> leading_programs;
  // For an injection: the programs of the same call with harmless input.
  std::vector<std::string> service_programs;
  // The hash_exec_signature values of calls before the alert; see CallHistory.
  std::vector<std::uint64_t> earlier_signatures;
  bool needs_trace = false;  // The service decodes the name in a way that only a trace follows.
  // The service takes its first program from data that replicas lack. There, the client's first
  // word becomes a program, so a replay cannot show that a call with one command is a violation.
  bool lacks_first_program = false;

  bool operator==(const CallProfile&) const = default;
};

// How a call relates to the proven bugs. It decides a call that no replay explains.
enum class CallRisk : std::uint8_t {
  Low,       // No proven bug can produce it.
  Familiar,  // A proven bug can, but so can the service by itself, as it did before the alert.
  High,      // A proven bug can produce it. It is refused unless a replay clears it.
  Suspect,   // A variant of a proven bug may produce it. It is refused if its review is late.
};

struct ExecQuery {
  std::uint64_t query_id = 0;
  ExecCall call;
  CallRisk risk = CallRisk::High;
};

// What the replay of one session shows about a call. The values are transmitted.
enum class CallEvidence : std::uint8_t {
  None,
  Exploit,         // The session makes the call, and has chosen one of its programs.
  SimilarExploit,  // It has chosen one of those programs in another call.
  Design,          // It makes the call, and has chosen no program.
  VariableDesign,  // Likewise, and other input gives other arguments.
  SimilarDesign,   // Likewise, except that arguments such as a counter or a time differ.
};

enum class ExecVerdict : std::uint8_t {
  Refuse,
  AllowCall,      // The service makes exactly this call by design.
  AllowVariants,  // It also varies the arguments by design.
  Pending,        // The review continues, and another decision follows.
};

struct ExecDecision {
  std::uint64_t query_id = 0;
  ExecVerdict verdict = ExecVerdict::Refuse;
};

// As find_call_elements, but in the order of the text, so a command precedes its substitutions.
[[nodiscard]] std::vector<SourceText> list_program_names(const ExecCall& call);
[[nodiscard]] std::vector<std::string> list_program_file_names(const ExecCall& call);

// Equal for calls that run programs of the same file names in the same order.
[[nodiscard]] std::uint64_t hash_exec_signature(const ExecCall& call);
// `signature` is the result of get_exec_signature.
[[nodiscard]] std::uint64_t hash_exec_signature(ByteView signature);

// Whether the bug of `profile` can produce the call.
[[nodiscard]] bool matches_profile(const ExecCall& call, const CallProfile& profile);

// A search of PATH makes one call for each directory. Returns their common form, whose path is the
// bare name, if `call` is one of them. `search_path` is the service's PATH.
[[nodiscard]] ExecCall remove_search_directory(ExecCall call, std::string_view search_path);

}  // namespace tocsin
