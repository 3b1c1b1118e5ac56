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
  enum class Kind : std::uint8_t { Equal, NotEqual, AllBitsSet, AllBitsClear };
  unsigned index = 0;
  Kind kind = Kind::Equal;
  std::uint64_t value = 0;
};

// A compiled BPF program. Installing it allocates nothing.
class SeccompProgram {
 public:
  explicit SeccompProgram(Bytes instructions) : instructions_(std::move(instructions)) {}

  // Applies to the calling thread and its descendants. Without CAP_SYS_ADMIN this sets
  // no_new_privs, as the kernel requires.
  [[nodiscard]] Result<> install() const;

 private:
  Bytes instructions_;
};

// Rules for x86-64 syscalls. Syscalls of the i386 and x32 ABIs always fail with ENOSYS.
class SeccompPolicy {
 public:
  explicit SeccompPolicy(SyscallAction default_action) : default_action_(default_action) {}

  // The rule applies if all conditions hold. Rules with different actions must not overlap.
  void add_rule(SyscallAction action, int syscall_number,
                std::vector<ArgumentCondition> conditions = {});
  void add_rules(SyscallAction action, std::initializer_list<int> syscall_numbers);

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
