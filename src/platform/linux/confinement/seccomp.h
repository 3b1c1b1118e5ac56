#pragma once

#include <cstdint>
#include <initializer_list>
#include <vector>

#include "common/bytes.h"

namespace tocsin {

struct SyscallAction {
  enum class Kind : std::uint8_t { Allow, Trace, Return };
  Kind kind = Kind::Allow;
  int error_number = 0;

  // The syscall does not run; error_number=0 makes it appear to succeed.
  static constexpr SyscallAction return_error(int error_number) {
    return {Kind::Return, error_number};
  }
};
inline constexpr SyscallAction kAllowSyscall{SyscallAction::Kind::Allow};
inline constexpr SyscallAction kTraceSyscall{SyscallAction::Kind::Trace};

struct ArgumentCondition {
  enum class Kind : std::uint8_t { Equal, NotEqual, MaskedEqual, AllBitsSet, AllBitsClear };
  unsigned index = 0;
  Kind kind = Kind::Equal;
  std::uint64_t value = 0;
  // For MaskedEqual. A filter sees all 64 bits of an int argument, and the syscall only these.
  std::uint64_t mask = UINT32_MAX;
};

[[nodiscard]] std::string get_syscall_name(int syscall_number);

// Compiled BPF filters. Installing them allocates nothing.
class SeccompProgram {
 public:
  explicit SeccompProgram(Bytes instructions) : filters_{std::move(instructions)} {}

  // Each syscall then gets the strictest action of all filters: Return, then Trace, then Allow.
  void append_filters(const SeccompProgram& other) {
    filters_.insert(filters_.end(), other.filters_.begin(), other.filters_.end());
  }

  // Requires a program of one filter.
  [[nodiscard]] const Bytes& get_instructions() const { return filters_.front(); }

  // Applies to the calling thread and its descendants. Without CAP_SYS_ADMIN this sets
  // no_new_privs, as the kernel requires.
  [[nodiscard]] Result<> install() const;

 private:
  std::vector<Bytes> filters_;
};

// Rules for x86-64 syscalls. Syscalls of the i386 and x32 ABIs always fail with ENOSYS.
class SeccompPolicy {
 public:
  explicit SeccompPolicy(SyscallAction default_action) : default_action_(default_action) {}

  // The rule applies if all conditions hold. Rules with different actions must not overlap.
  void add_rule(SyscallAction action, int syscall_number,
                std::vector<ArgumentCondition> conditions = {});
  void add_rules(SyscallAction action, std::initializer_list<int> syscall_numbers);
  // For a policy that allows by default: denies the ways to run a Trace syscall unobserved.
  void deny_tracing_bypasses();

  [[nodiscard]] Result<SeccompProgram> compile() const;

 private:
  struct Rule {
    SyscallAction action;
    int syscall_number;
    std::vector<ArgumentCondition> conditions;
  };

  SyscallAction default_action_;
  std::vector<Rule> rules_;
};

}  // namespace tocsin
