#include "sandbox/linux/spec/path_arguments.h"

#include <netdb.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <climits>

#include "platform/linux/process/procfs.h"
#include "sandbox/linux/replay/call_analysis.h"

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

Bytes read_destination_argument(int task_id, const Registers& registers) {
  const auto read_address = [&](std::uint64_t address, std::uint64_t length) {
    const auto size_bytes = std::min<std::size_t>(length, sizeof(sockaddr_storage));
    return address == 0 ? Bytes() : read_task_memory(task_id, address, size_bytes);
  };
  if (registers.orig_rax == SYS_connect) return read_bind_address(task_id, registers);
  if (registers.orig_rax == SYS_sendto) return read_address(registers.r8, registers.r9);
  if (registers.orig_rax != SYS_sendmsg) return {};
  msghdr header{};
  read_task_memory(task_id, registers.rsi, sizeof(header))
      .copy(reinterpret_cast<char*>(&header), sizeof(header));
  return read_address(reinterpret_cast<std::uint64_t>(header.msg_name), header.msg_namelen);
}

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

std::optional<std::string> read_destination(int task_id, const Registers& registers) {
  constexpr std::size_t kPathOffset = offsetof(sockaddr_un, sun_path);
  const Bytes argument = read_destination_argument(task_id, registers);
  sockaddr_storage address{};
  argument.copy(reinterpret_cast<char*>(&address), sizeof(address));
  if (address.ss_family == AF_UNIX && registers.orig_rax == SYS_connect &&
      argument.size() > kPathOffset && argument[kPathOffset] == '\0')
    return "@" + std::string(argument.c_str() + kPathOffset + 1);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if ((address.ss_family != AF_INET && address.ss_family != AF_INET6) ||
      getnameinfo(reinterpret_cast<sockaddr*>(&address), argument.size(), host.data(), host.size(),
                  port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV) != 0)
    return std::nullopt;
  return address.ss_family == AF_INET ? fmt::format("{}:{}", host.data(), port.data())
                                      : fmt::format("[{}]:{}", host.data(), port.data());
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

}  // namespace tocsin
