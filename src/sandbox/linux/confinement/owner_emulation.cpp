#include "sandbox/linux/confinement/owner_emulation.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>

#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace_step.h"
#include "sandbox/linux/spec/path_arguments.h"

namespace tocsin {
namespace {

constexpr std::uint32_t kUnchangedId = UINT32_MAX;

// The caller's root has the same directories and symlinks as the replica's had at its start.
Path resolve_path(int task_id, std::int64_t descriptor, std::uint64_t path_address) {
  const Path path = make_absolute(
      task_id, path_address == 0 ? "" : read_task_string(task_id, path_address, PATH_MAX),
      static_cast<int>(descriptor));
  std::error_code error;
  const Path resolved = std::filesystem::weakly_canonical(path, error);
  const Path normal_path = error ? path.lexically_normal() : resolved;
  return normal_path.has_filename() ? normal_path : normal_path.parent_path();
}

FileOwner make_owner(std::uint64_t user_id, std::uint64_t group_id) {
  return {static_cast<std::uint32_t>(user_id), static_cast<std::uint32_t>(group_id)};
}

}  // namespace

void OwnerEmulation::observe_syscall_stop(int task_id) {
  const auto registers = read_registers(task_id);
  if (!registers || registers->rax != 0 || !is_at_syscall_exit(task_id)) return;
  const auto [first, second, third, fourth, fifth, sixth] = get_syscall_arguments(*registers);
  const auto descriptor = static_cast<std::int64_t>(first);
  constexpr std::size_t kOffset = offsetof(struct stat, st_uid);
  switch (registers->orig_rax) {
    case SYS_chown:
    case SYS_lchown:
      return record_owner(resolve_path(task_id, AT_FDCWD, first), make_owner(second, third));
    case SYS_fchown:
      return record_owner(resolve_path(task_id, descriptor, 0), make_owner(second, third));
    case SYS_fchownat:
      return record_owner(resolve_path(task_id, descriptor, second), make_owner(third, fourth));
    case SYS_stat:
    case SYS_lstat:
      return report_owner(task_id, resolve_path(task_id, AT_FDCWD, first), second + kOffset);
    case SYS_fstat:
      return report_owner(task_id, resolve_path(task_id, descriptor, 0), second + kOffset);
    case SYS_newfstatat:
      return report_owner(task_id, resolve_path(task_id, descriptor, second), third + kOffset);
    case SYS_statx:
      return report_owner(task_id, resolve_path(task_id, descriptor, second),
                          fifth + offsetof(struct statx, stx_uid));
    default:
      return;
  }
}

void OwnerEmulation::record_owner(const Path& path, FileOwner owner) {
  if (owners_by_path_.size() >= 2 * kMaxReplicaFileCount) return;
  FileOwner& entry = owners_by_path_[path];
  if (owner.user_id != kUnchangedId) entry.user_id = owner.user_id;
  if (owner.group_id != kUnchangedId) entry.group_id = owner.group_id;
}

// In both stat and statx, the group follows the user.
void OwnerEmulation::report_owner(int task_id, const Path& path,
                                  std::uint64_t owner_address) const {
  const auto entry = owners_by_path_.find(path);
  if (entry == owners_by_path_.end()) return;
  std::ignore = write_task_memory(
      task_id, owner_address, {reinterpret_cast<const char*>(&entry->second), sizeof(FileOwner)});
}

}  // namespace tocsin
