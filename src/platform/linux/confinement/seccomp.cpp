#include "platform/linux/confinement/seccomp.h"

#include <linux/filter.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <memory>

#include "platform/linux/io/open_file.h"

namespace tocsin {
namespace {

std::uint32_t encode_action(SyscallAction action) {
  if (action.kind == SyscallAction::Kind::Allow) return SCMP_ACT_ALLOW;
  if (action.kind == SyscallAction::Kind::Trace) return SCMP_ACT_TRACE(0);
  return SCMP_ACT_ERRNO(action.error_number);
}

scmp_arg_cmp encode_condition(const ArgumentCondition& condition) {
  using Kind = ArgumentCondition::Kind;
  if (condition.kind == Kind::Equal) return {condition.index, SCMP_CMP_EQ, condition.value, 0};
  if (condition.kind == Kind::NotEqual) return {condition.index, SCMP_CMP_NE, condition.value, 0};
  if (condition.kind == Kind::MaskedEqual) {
    return {condition.index, SCMP_CMP_MASKED_EQ, condition.mask, condition.value};
  }
  return {condition.index, SCMP_CMP_MASKED_EQ, condition.value,
          condition.kind == Kind::AllBitsSet ? condition.value : 0};
}

Result<> check_result(int result, std::string_view operation) {
  if (result >= 0) return {};
  errno = -result;
  return make_system_error("libseccomp cannot {}", operation);
}

}  // namespace

std::string get_syscall_name(int syscall_number) {
  const std::unique_ptr<char, decltype(&std::free)> name(
      seccomp_syscall_resolve_num_arch(SCMP_ARCH_X86_64, syscall_number), std::free);
  return name ? name.get() : fmt::format("syscall_{}", syscall_number);
}

Result<> SeccompProgram::install() const {
  for (const Bytes& filter : filters_) {
    const sock_fprog program{static_cast<unsigned short>(filter.size() / sizeof(sock_filter)),
                             reinterpret_cast<sock_filter*>(const_cast<char*>(filter.data()))};
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0) continue;
    if (prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) != 0 ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) {
      return make_system_error("cannot install a seccomp filter");
    }
  }
  return {};
}

void SeccompPolicy::add_rule(SyscallAction action, int syscall_number,
                             std::vector<ArgumentCondition> conditions) {
  rules_.push_back({action, syscall_number, std::move(conditions)});
}

void SeccompPolicy::add_rules(SyscallAction action, std::initializer_list<int> syscall_numbers) {
  for (const int syscall_number : syscall_numbers) add_rule(action, syscall_number);
}

void SeccompPolicy::deny_tracing_bypasses() {
  using Kind = ArgumentCondition::Kind;
  add_rule(SyscallAction::return_error(EPERM), SYS_clone, {{0, Kind::AllBitsSet, CLONE_UNTRACED}});
  // seccomp cannot read the flags of clone3; its callers fall back to clone.
  add_rule(SyscallAction::return_error(ENOSYS), SYS_clone3);
  // SECCOMP_RET_USER_NOTIF takes precedence over tracing, and its listener can let the call run.
  add_rule(SyscallAction::return_error(EINVAL), SYS_seccomp,
           {{1, Kind::AllBitsSet, SECCOMP_FILTER_FLAG_NEW_LISTENER}});
}

Result<SeccompProgram> SeccompPolicy::compile() const {
  const std::unique_ptr<void, decltype(&seccomp_release)> context(
      seccomp_init(encode_action(default_action_)), seccomp_release);
  if (!context) return make_error("libseccomp cannot create a filter");
  TOCSIN_RETURN_IF_ERROR(
      check_result(seccomp_attr_set(context.get(), SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_ERRNO(ENOSYS)),
                   "set the action for other ABIs"));
  for (const Rule& rule : rules_) {
    std::vector<scmp_arg_cmp> comparisons(rule.conditions.size());
    std::transform(rule.conditions.begin(), rule.conditions.end(), comparisons.begin(),
                   encode_condition);
    TOCSIN_RETURN_IF_ERROR(check_result(
        seccomp_rule_add_array(context.get(), encode_action(rule.action), rule.syscall_number,
                               comparisons.size(), comparisons.data()),
        fmt::format("add a rule for syscall_number={}", rule.syscall_number)));
  }
  TOCSIN_ASSIGN_OR_RETURN(output, create_memory_file(""));
  TOCSIN_RETURN_IF_ERROR(
      check_result(seccomp_export_bpf(context.get(), output.get()), "export the filter"));
  TOCSIN_ASSIGN_OR_RETURN(instructions, read_open_file(output.get()));
  return SeccompProgram(std::move(instructions));
}

}  // namespace tocsin
