#include "supervisor/linux/live_isolation.h"

#include <linux/capability.h>
#include <sys/stat.h>

#include <array>
#include <set>

#include "platform/child_process.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/process_control.h"

namespace tocsin {

LiveIsolation::LiveIsolation(std::vector<std::string> private_paths)
    : private_paths_(std::move(private_paths)) {
  for (const char* name : {"tocsin", "tocsin-guard", "tocsin-metrics", "tocsin-screener",
                           "tocsin-supervisor", "tocsin-worker"}) {
    std::error_code error;
    const Path path = std::filesystem::canonical(get_sibling_path(name), error);
    if (!error) executable_paths_.push_back(path);
  }
}

Result<> LiveIsolation::cover_paths() const {
  for (const std::string& path : private_paths_) {
    const unsigned mode = read_file_metadata(path).mode;
    const bool is_covered = mode == S_IFDIR || S_ISCHR(mode);
    if (mode == 0 || is_covered) continue;
    TOCSIN_RETURN_IF_ERROR(S_ISDIR(mode) ? hide_directory(path) : hide_file(path));
  }
  for (const std::string& path : executable_paths_) {
    if (read_file_metadata(path).mode == 0 || is_mount_point(path)) continue;
    TOCSIN_RETURN_IF_ERROR(bind_mount_read_only(path, path));
  }
  return {};
}

// By renaming a parent directory the service could put its own files at a private path. The kernel
// refuses to rename a directory that is a mount point anywhere in the namespace. The mounts are
// made in a copy of the tree, which the new /proc then covers, so that the service's own renames
// and hard links cross no new mount.
Result<> LiveIsolation::pin_parent_directories() const {
  std::set<std::string, std::greater<>> deepest_first;
  for (const auto* paths : {&private_paths_, &executable_paths_}) {
    for (const Path path : *paths) {
      for (Path parent = path.parent_path(); parent != "/"; parent = parent.parent_path()) {
        if (S_ISDIR(read_file_metadata(parent).mode))
          deepest_first.insert("/proc" + parent.native());
      }
    }
  }
  TOCSIN_RETURN_IF_ERROR(bind_mount("/", "/proc"));
  std::string previous;
  for (const std::string& directory : deepest_first) {
    TOCSIN_RETURN_IF_ERROR(previous.empty() ? hide_directory(directory)
                                            : bind_mount(previous, directory));
    previous = directory;
  }
  return {};
}

Result<> LiveIsolation::apply_isolation() const {
  TOCSIN_RETURN_IF_ERROR(isolate_mount_propagation());
  TOCSIN_RETURN_IF_ERROR(pin_parent_directories());
  TOCSIN_RETURN_IF_ERROR(mount_proc("/proc", /*is_read_only=*/false));
  TOCSIN_RETURN_IF_ERROR(cover_paths());
  // A mount point can be renamed or removed from any namespace that lacks the mount.
  TOCSIN_RETURN_IF_ERROR(forbid_mount_namespaces());
  return drop_bounding_capabilities({CAP_SYS_ADMIN, CAP_SYS_PTRACE, CAP_SYS_RESOURCE});
}

Result<> LiveIsolation::maintain_isolation(int socket) const {
  const FileDescriptor mount_table = open_mount_table();
  std::array<pollfd, 2> entries{{{mount_table.get(), POLLPRI, 0}, {socket, POLLIN, 0}}};
  constexpr Duration kMinInterval = std::chrono::milliseconds(8);
  constexpr Duration kMaxInterval = std::chrono::seconds(2);
  Duration interval = kMaxInterval;
  while (true) {
    // A path can disappear between the check and the mount; a second failure is real.
    if (!cover_paths()) TOCSIN_RETURN_IF_ERROR(cover_paths());
    if (entries[1].revents != 0) return {};
    // Creating a path that was missing does not change the mount table, but usually follows a
    // removal, which does.
    const bool has_changed = poll_descriptors(entries, interval);
    interval = has_changed ? kMinInterval : std::min(2 * interval, kMaxInterval);
  }
}

}  // namespace tocsin
