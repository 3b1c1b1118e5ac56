#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <set>

#include "call_policy/exec_call.h"
#include "common/digest.h"

namespace tocsin {

// The calls that a review has cleared. No I/O; not thread-safe. Invariants:
// - An entry admits only calls with its programs, in the same order.
// - A call that a proven bug can produce must also have the entry's arguments, except for a part
//   that has differed between cleared calls. So a client gains no call that it could not already
//   cause with harmless input.
// - It holds at most kMaxTotalBytes. A full list starts again empty, which costs new reviews.
class ExecAllowlist {
 public:
  // A service that makes more distinct calls of the same programs varies their arguments.
  static constexpr std::size_t kMaxExactCallCount = 16;
  static constexpr std::size_t kMaxTotalBytes = std::size_t{4} << 20;

  // `verdict` is ExecVerdict::AllowCall or AllowVariants.
  void add_call(const ExecCall& call, CallRisk risk, ExecVerdict verdict);
  [[nodiscard]] bool has_call(const ExecCall& call, CallRisk risk) const;
  // Whether `call` has the first command of a cleared script and more programs, as an injection
  // into that script would. False if its own programs have been cleared.
  [[nodiscard]] bool extends_cleared_call(const ExecCall& call) const;

 private:
  // Matches prefix + TEXT + suffix, where TEXT has only letters, digits and the `alphabet`.
  class Pattern {
   public:
    explicit Pattern(Bytes flat_call) : sample_(std::move(flat_call)) {}
    void add_sample(ByteView flat_call);
    [[nodiscard]] bool matches_call(ByteView flat_call) const;

   private:
    Bytes sample_;
    std::size_t prefix_bytes_ = sample_.size();  // Of sample_. They overlap until a second sample.
    std::size_t suffix_bytes_ = sample_.size();
    std::bitset<129> alphabet_;  // The last bit stands for all bytes outside ASCII.
  };

  struct Entry {
    bool has_low_risk_call = false;
    std::set<Digest> exact_calls;
    std::optional<Pattern> pattern;
  };

  std::map<Digest, Entry> entries_;                   // By get_exec_signature.
  std::map<Digest, std::size_t> min_program_counts_;  // By the shell and its first command.
  std::size_t total_bytes_ = 0;
};

}  // namespace tocsin
