#include "sandbox/linux/confinement/syscall_emulation.h"

#include <linux/capability.h>
#include <linux/securebits.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "platform/linux/io/open_file.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace_step.h"

namespace tocsin {
namespace {

using IdSet = EmulatedCredentials::IdSet;

constexpr std::uint32_t kUnchangedId = UINT32_MAX;
constexpr std::size_t kReal = 0;
constexpr std::size_t kEffective = 1;
constexpr std::size_t kIdBytes = sizeof(std::uint32_t);
constexpr std::uint32_t kMaxGroupCount = 1024;
constexpr std::uint32_t kSetgidMask = 1U << CAP_SETGID;

// The rules are those of setresuid(2), setreuid(2) and setuid(2).
std::int64_t set_ids(IdSet& current, const IdSet& requested, bool is_privileged) {
  const auto is_permitted = [&](std::uint32_t id) {
    return is_privileged || id == kUnchangedId || std::ranges::count(current, id) != 0;
  };
  if (!std::ranges::all_of(requested, is_permitted)) return -EPERM;
  for (std::size_t index = 0; index < current.size(); ++index) {
    if (requested.at(index) != kUnchangedId) current.at(index) = requested.at(index);
  }
  return 0;
}

std::int64_t set_real_and_effective_ids(IdSet& current, std::uint32_t real, std::uint32_t effective,
                                        bool is_privileged) {
  const bool changes_saved_id =
      real != kUnchangedId || (effective != kUnchangedId && effective != current[kReal]);
  const std::uint32_t saved = effective == kUnchangedId ? current[kEffective] : effective;
  return set_ids(current, {real, effective, changes_saved_id ? saved : kUnchangedId},
                 is_privileged);
}

std::int64_t set_single_id(IdSet& current, std::uint32_t id, bool is_privileged) {
  const std::uint32_t other_id = is_privileged ? id : kUnchangedId;
  return set_ids(current, {other_id, id, other_id}, is_privileged);
}

std::int64_t write_ids(int task_id, const Registers& registers, const IdSet& ids) {
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const Bytes value(reinterpret_cast<const char*>(&ids.at(index)), kIdBytes);
    if (!write_task_memory(task_id, get_syscall_arguments(registers).at(index), value))
      return -EFAULT;
  }
  return 0;
}

// capget and capset. A task appears to have CAP_SETGID and its real capabilities until it drops
// them. Its real sets do not change.
std::optional<std::int64_t> run_capability_syscall(int task_id, const Registers& registers,
                                                   EmulatedCredentials& credentials) {
  if (registers.orig_rax == SYS_capset) {
    const auto requested = read_task_value<__user_cap_data_struct>(task_id, registers.rsi);
    if (!requested) return -EFAULT;
    credentials.permitted_mask &= requested->permitted;
    credentials.is_setgid_effective =
        (requested->effective & credentials.permitted_mask & kSetgidMask) != 0;
    return 0;
  }
  const std::uint32_t version = read_task_value<std::uint32_t>(task_id, registers.rdi).value_or(0);
  const bool is_version_1 = version == _LINUX_CAPABILITY_VERSION_1;
  // The kernel answers a probe for its version.
  if (registers.rsi == 0 || (!is_version_1 && version != _LINUX_CAPABILITY_VERSION_2 &&
                             version != _LINUX_CAPABILITY_VERSION_3))
    return std::nullopt;
  const auto read_set = [&](std::string_view field_name, bool has_setgid) {
    const std::string text = read_status_field(task_id, field_name);
    return static_cast<std::uint32_t>(std::strtoull(text.c_str(), nullptr, 16)) |
           (has_setgid ? kSetgidMask : 0);
  };
  const bool is_effective =
      credentials.is_setgid_effective || credentials.user_ids[kEffective] == 0;
  const std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets = {
      {{.effective = read_set("CapEff", is_effective) & credentials.permitted_mask,
        .permitted = read_set("CapPrm", true) & credentials.permitted_mask,
        .inheritable = read_set("CapInh", false)}}};
  const Bytes content(reinterpret_cast<const char*>(sets.data()),
                      is_version_1 ? sizeof(sets[0]) : sizeof(sets));
  return write_task_memory(task_id, registers.rsi, content) ? 0 : -EFAULT;
}

std::optional<std::int64_t> run_credential_syscall(int task_id, const Registers& registers,
                                                   EmulatedCredentials& credentials) {
  auto& [user_ids, group_ids, groups, session_id, keeps_capabilities, has_no_setuid_fixup,
         permitted_mask, is_setgid_effective] = credentials;
  const IdSet arguments = {static_cast<std::uint32_t>(registers.rdi),
                           static_cast<std::uint32_t>(registers.rsi),
                           static_cast<std::uint32_t>(registers.rdx)};
  const bool is_privileged = user_ids[kEffective] == 0;
  const bool can_set_group = is_privileged || is_setgid_effective;
  switch (registers.orig_rax) {
    case SYS_prctl:
      if (arguments[0] == PR_SET_KEEPCAPS) keeps_capabilities = arguments[1] != 0;
      if (arguments[0] != PR_SET_SECUREBITS || !is_privileged) return std::nullopt;
      keeps_capabilities = (arguments[1] & SECBIT_KEEP_CAPS) != 0;
      has_no_setuid_fixup = (arguments[1] & SECBIT_NO_SETUID_FIXUP) != 0;
      return 0;
    case SYS_capget:
    case SYS_capset:
      return run_capability_syscall(task_id, registers, credentials);
    case SYS_getuid:
      return user_ids[kReal];
    case SYS_getgid:
      return group_ids[kReal];
    case SYS_geteuid:
      return user_ids[kEffective];
    case SYS_getegid:
      return group_ids[kEffective];
    case SYS_getresuid:
      return write_ids(task_id, registers, user_ids);
    case SYS_getresgid:
      return write_ids(task_id, registers, group_ids);
    case SYS_setuid:
      return set_single_id(user_ids, arguments[0], is_privileged);
    case SYS_setgid:
      return set_single_id(group_ids, arguments[0], can_set_group);
    case SYS_setreuid:
      return set_real_and_effective_ids(user_ids, arguments[0], arguments[1], is_privileged);
    case SYS_setregid:
      return set_real_and_effective_ids(group_ids, arguments[0], arguments[1], can_set_group);
    case SYS_setresuid:
      return set_ids(user_ids, arguments, is_privileged);
    case SYS_setresgid:
      return set_ids(group_ids, arguments, can_set_group);
    case SYS_setsid: {
      const std::string process_ids = "0\t" + read_status_field(task_id, "NStgid");
      return session_id = std::atoi(process_ids.c_str() + process_ids.rfind('\t'));
    }
    case SYS_getpgrp:
    case SYS_getpgid:
    case SYS_getsid:
      return session_id;
    case SYS_setgroups:
      if (!can_set_group) return -EPERM;
      groups = read_task_memory(task_id, registers.rsi,
                                std::min(arguments[0], kMaxGroupCount) * kIdBytes);
      return 0;
    case SYS_getgroups:
      if (arguments[0] != 0 && arguments[0] < groups.size() / kIdBytes) return -EINVAL;
      if (arguments[0] != 0 && !write_task_memory(task_id, registers.rsi, groups)) return -EFAULT;
      return groups.size() / kIdBytes;
    default:
      return std::nullopt;
  }
}

}  // namespace

// Another user than root keeps the real capabilities as if they were ambient.
void EmulatedCredentials::reset_capabilities_for_exec() {
  keeps_capabilities = is_setgid_effective = false;
  permitted_mask = has_root_user_id() ? UINT32_MAX : permitted_mask & ~kSetgidMask;
}

void emulate_credential_syscall(int task_id, const Registers& registers,
                                EmulatedCredentials& credentials) {
  const bool had_root_user_id = credentials.has_root_user_id();
  const bool was_privileged = credentials.user_ids[kEffective] == 0;
  if (const auto result = run_credential_syscall(task_id, registers, credentials))
    skip_syscall(task_id, registers, *result);
  // "Effect of user ID changes on capabilities" in capabilities(7).
  if (credentials.has_no_setuid_fixup) return;
  if (had_root_user_id && !credentials.has_root_user_id() && !credentials.keeps_capabilities) {
    credentials.permitted_mask = 0;
    credentials.is_setgid_effective = false;
  }
  if (was_privileged && credentials.user_ids[kEffective] != 0)
    credentials.is_setgid_effective = false;
}

bool is_memory_file(int task_id, int descriptor) {
  return read_task_link(task_id, fmt::format("fd/{}", descriptor)).starts_with("/memfd:");
}

void emulate_file_syscall(int task_id, Registers registers) {
  const std::uint64_t number = registers.orig_rax;
  const Path file = fmt::format("/proc/{}/fd/{}", task_id, static_cast<int>(registers.rdi));
  if (number == SYS_flock || number == SYS_fcntl) {
    if (!is_on_writable_mount(file)) skip_syscall(task_id, registers, 0);
  } else if (number == SYS_ftruncate) {
    if (!is_memory_file(task_id, static_cast<int>(registers.rdi))) return;
    const FileDescriptor copy = duplicate_task_descriptor(
        task_id, read_status_number(task_id, "Tgid"), static_cast<int>(registers.rdi));
    if (ftruncate(copy.get(), static_cast<off_t>(registers.rsi)) == 0)
      skip_syscall(task_id, registers, 0);
  } else if (number == SYS_fallocate) {
    const std::uint64_t size_bytes = registers.rdx + registers.r10;
    if (size_bytes <= read_file_metadata(file).size_bytes)
      return skip_syscall(task_id, registers, 0);
    // Callers reach these syscalls through functions, which may clobber argument registers.
    registers.orig_rax = SYS_ftruncate;
    registers.rsi = size_bytes;
    write_registers(task_id, registers);
  } else if (number == SYS_inotify_init || number == SYS_inotify_init1) {
    registers.orig_rax = SYS_eventfd2;  // Its flags have the same values.
    registers.rsi = number == SYS_inotify_init ? 0 : registers.rdi;
    registers.rdi = 0;
    write_registers(task_id, registers);
  }
}

}  // namespace tocsin
