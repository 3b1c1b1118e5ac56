#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/replay_script.h"
#include "common/time.h"
#include "common/violation.h"
#include "sandbox/slot_watch.h"

namespace tocsin {

// A branch to an address that is not executable.
struct BadControlTransfer {
  BranchKind kind = BranchKind::Return;
  std::uint64_t target = 0;         // All 64 bits, also if non-canonical.
  std::uint64_t stack_pointer = 0;  // Its value after the transfer.
  // The branch instruction. A return or jump to a canonical address faults at the target, where the
  // branch is no longer known: then branch_address is 0 and `code_location` is empty.
  std::uint64_t branch_address = 0;
  std::string code_location;
};

// An attempted execve or execveat. The arguments are truncated to kMaxExecArgumentBytes in total.
inline constexpr std::size_t kMaxExecArgumentBytes = std::size_t{128} << 10;
struct ObservedExec {
  std::string path;
  std::vector<std::string> arguments;
  std::string code_location;  // The return address in the first caller outside libc.
  CallFrames call_stack;
  // These are set by replays on Linux.
  std::string base_directory{};      // What a relative `path` starts from.
  bool is_skipped = false;           // See ReplayConditions::helper_failure_mask.
  bool has_emulated_user = false;    // The caller believes that it has changed from root.
  bool has_captured_output = false;  // For a skipped call: the service can read its output.
};

enum class ReplayEnd : std::uint8_t {
  Completed,           // The service is idle or has exited.
  BadControlTransfer,  // See ReplayOutcome::transfer.
  Trap,                // SIGTRAP or SIGILL from an instruction.
  HardeningAbort,      // glibc's stack protector or fortify check reported an overflow.
  Crash,               // Any other fatal signal, a plain abort() included.
  LimitExceeded,       // CPU time, memory or task count: caused by the input.
  Timeout,             // Wall time: the host may be the cause.
  FinishedByHandler,   // A StopHandler returned StopAction::Finish.
};

[[nodiscard]] std::string_view to_string(ReplayEnd end);

struct ReplayOutcome {
  ReplayEnd end = ReplayEnd::Completed;
  std::string detail;  // Names the limit, for LimitExceeded, Timeout and has_skipped_sleep.
  Duration cpu_time{};

  // replies[i] holds what the service sent after message i was written; a greeting is part of
  // replies[0]. Bytes past kMaxSessionBytes in total are discarded.
  std::vector<Bytes> replies;
  // The whole script, with the replica's own values in the messages that were sent and with the
  // bindings that the replay found. It has no recorded replies, and no bytes of a replaced login.
  ReplayScript sent_script;
  std::size_t ambiguous_match_count = 0;  // See ReplayScript::ambiguous_match_mask.
  std::size_t sent_message_count = 0;     // Includes a message that was written in part.
  // In order, at most 4096. An exec does not end the replay. Unless the operator listed the
  // program, it does not run and the calling process exits; see ReplayConditions.
  std::vector<ObservedExec> exec_calls;
  std::vector<Effect> effects;  // What the EffectProbes have observed, each class in its order.
  std::optional<Effect> canary_effect;  // The one that has reached ReplayConditions::canary.
  std::string used_stub;  // The endpoint of the first back-end stub that the service used.
  bool has_sent_end_of_input = false;    // The replay got as far as the half-close.
  bool has_leading_ipv6_socket = false;  // On Linux, as in PrivatePort.
  bool has_certificate_request = false;  // In a TLS handshake. A replay has no certificate.
  bool has_certificate_refusal = false;  // The service has also ended that connection.
  bool lacks_socket = false;  // The first socket has stood in for one that the script names.
  // For Completed: a sleep that the input has started outlasts the replay, so a violation may
  // follow.
  bool has_skipped_sleep = false;
  bool has_skipped_timer = false;  // On Linux, the same for any timer, whenever it has started.
  // With ReplayConditions::helper_selector: the replay has ended at a helper that may behave
  // otherwise on the host, or that has not exited. No earlier event depends on that helper.
  bool has_unknown_helper_result = false;

  // Memory whose corruption would explain the outcome, most likely first.
  std::vector<SlotWatch> damaged_slots;
  // For a stack protector or a trap: memory whose last write the proof does not need, but a filter
  // does.
  std::optional<SlotWatch> filter_slot;
  std::optional<ObservedWrite> write;  // What the watch of this replay found.

  // The rest is set for BadControlTransfer, Trap, HardeningAbort and Crash.
  int signal_number = 0;
  // The branch, the faulting instruction, or for an abort the first caller outside libc.
  std::string code_location;
  std::optional<BadControlTransfer> transfer;
  CodeAddress branch;  // These two are as in Violation.
  CallFrames call_stack;
  std::uint64_t trap_address = 0;  // The trapping instruction; for int3 this is rip - 1.
  Bytes trap_code;                 // Up to 16 bytes at trap_address.
};

}  // namespace tocsin
