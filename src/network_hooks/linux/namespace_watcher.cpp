#include "network_hooks/linux/namespace_watcher.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "network_hooks/linux/process_scan.h"

namespace tocsin {
namespace {

constexpr const char* kMountTablePath = "/proc/self/mountinfo";

}  // namespace

NamespaceWatcher::NamespaceWatcher(std::function<void(int, std::uint32_t)> watch_descriptor)
    : watch_descriptor_(std::move(watch_descriptor)),
      mount_table_(open(kMountTablePath, O_RDONLY | O_CLOEXEC)) {
  watch_descriptor_(mount_table_.get(), EPOLLPRI);
}

std::set<std::uint64_t> NamespaceWatcher::select_abandoned(const std::set<std::uint64_t>& inodes) {
  std::erase_if(processes_, [&](const auto& entry) {
    const auto& [inode, process] = entry;
    pollfd exit_event{process.pidfd.get(), POLLIN};
    return !inodes.contains(inode) || poll(&exit_event, 1, 0) != 0 ||
           read_file_metadata(process.namespace_path).inode != inode;
  });
  std::set<std::uint64_t> abandoned = inodes;
  for (const auto& [inode, process] : processes_) abandoned.erase(inode);
  if (abandoned.empty()) return {};
  const Result<Bytes> mounts = read_file(kMountTablePath);
  if (!mounts) return {};
  std::erase_if(abandoned, [&](std::uint64_t inode) {
    return mounts->find(fmt::format(" net:[{}] ", inode)) != Bytes::npos;
  });
  if (!abandoned.empty()) find_processes(abandoned);
  return abandoned;
}

// Removes the namespaces that have a process from `inodes`.
void NamespaceWatcher::find_processes(std::set<std::uint64_t>& inodes) {
  const bool is_complete =
      visit_directory("/proc", [&](const std::filesystem::directory_entry& entry) {
        const auto process_id =
            static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
        if (inodes.empty() || process_id <= 0) return;
        const Path path = find_task_directory(process_id) / "ns/net";
        const std::uint64_t inode = read_file_metadata(path).inode;
        if (inodes.erase(inode) == 0) return;
        FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
        if (!pidfd.is_valid()) return;
        watch_descriptor_(pidfd.get(), EPOLLIN);
        processes_[inode] = {path, std::move(pidfd)};
      });
  if (!is_complete) inodes.clear();
}

}  // namespace tocsin
