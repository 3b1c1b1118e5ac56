#include "sandbox/linux/spec/path_arguments.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <climits>

#include "platform/linux/process/procfs.h"
#include "sandbox/linux/replay/call_analysis.h"
#include "sandbox/linux/spec/host_paths.h"

namespace tocsin {
namespace {

constexpr std::array kPathSyscalls = {SYS_open,     SYS_creat,  SYS_stat,  SYS_lstat,    SYS_access,
                                      SYS_chdir,    SYS_chroot, SYS_mkdir, SYS_rmdir,    SYS_unlink,
                                      SYS_rename,   SYS_link,   SYS_chmod, SYS_readlink, SYS_statfs,
                                      SYS_truncate, SYS_mknod,  SYS_execve};
// The path follows a directory descriptor.
constexpr std::array kRelativePathSyscalls = {
    SYS_openat,     SYS_openat2,  SYS_newfstatat, SYS_statx,    SYS_faccessat,
    SYS_faccessat2, SYS_mkdirat,  SYS_unlinkat,   SYS_renameat, SYS_renameat2,
    SYS_linkat,     SYS_fchmodat, SYS_readlinkat, SYS_mknodat,  SYS_execveat};

}  // namespace

Path make_absolute(int task_id, const Path& path, int directory_descriptor) {
  if (path.is_absolute()) return path;
  const bool is_cwd = directory_descriptor == AT_FDCWD;
  return read_task_link(task_id, is_cwd ? "cwd" : fmt::format("fd/{}", directory_descriptor)) /
         path;
}

std::optional<Path> read_consulted_path(int task_id, const Registers& registers) {
  if (registers.orig_rax != SYS_getdents64) return read_path_argument(task_id, registers);
  return read_task_link(task_id, fmt::format("fd/{}", static_cast<int>(registers.rdi)));
}

std::uint64_t get_open_flags(const Registers& registers) {
  if (registers.orig_rax == SYS_creat) return O_CREAT | O_WRONLY;
  if (registers.orig_rax == SYS_open) return registers.rsi;
  return registers.orig_rax == SYS_openat ? registers.rdx : 0;
}

AccessKind get_access_kind(const Registers& registers) {
  const std::uint64_t flags = registers.orig_rax == SYS_openat ? registers.rdx : registers.rsi;
  switch (registers.orig_rax) {
    case SYS_open:
    case SYS_openat:
      if ((flags & O_PATH) != 0) return AccessKind::Lookup;
      if ((flags & (O_ACCMODE | O_CREAT)) == 0) return AccessKind::Read;
      return (flags & O_TRUNC) != 0 ? AccessKind::Truncate : AccessKind::Update;
    case SYS_creat:
      return AccessKind::Truncate;
    case SYS_bind:
      return AccessKind::Bind;
    case SYS_mkdir:
    case SYS_mkdirat:
      return AccessKind::MakeDirectory;
    case SYS_chdir:
      return AccessKind::EnterDirectory;
    case SYS_execve:
    case SYS_execveat:
      return AccessKind::Execute;
    default:
      return AccessKind::Lookup;
  }
}

std::optional<Path> read_path_argument(int task_id, const Registers& registers) {
  const auto number = static_cast<int>(registers.orig_rax);
  const bool has_directory = std::ranges::count(kRelativePathSyscalls, number) != 0;
  std::string path;
  if (has_directory || std::ranges::count(kPathSyscalls, number) != 0) {
    path = read_task_string(task_id, has_directory ? registers.rsi : registers.rdi, PATH_MAX);
  } else if (number == SYS_bind || number == SYS_connect) {
    sockaddr_un address{};
    read_bind_address(task_id, registers)
        .copy(reinterpret_cast<char*>(&address), sizeof(address) - 1);
    if (address.sun_family == AF_UNIX) path = address.sun_path;
  }
  if (path.empty()) return std::nullopt;
  return make_absolute(task_id, path, has_directory ? static_cast<int>(registers.rdi) : AT_FDCWD);
}

std::optional<PathAccess> read_path_access(int task_id, const Registers& registers) {
  const std::optional<Path> path = read_path_argument(task_id, registers);
  if (!path || is_kernel_path(path->lexically_normal())) return std::nullopt;
  const auto result = static_cast<std::int64_t>(registers.rax);
  return PathAccess{*path, get_access_kind(registers), result < 0 ? static_cast<int>(-result) : 0};
}

}  // namespace tocsin
