#include "supervisor/linux/live_isolation.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/inotify.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <set>

#include "platform/child_process.h"
#include "platform/clock.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/process_control.h"

namespace tocsin {
namespace {

// A younger entry may be an editor's temporary file, which is about to replace a private one.
constexpr Duration kMinPublicEntryAge = std::chrono::seconds(1);

std::optional<struct stat> read_entry_status(int directory, const std::string& path) {
  struct stat status {};
  if (fstatat(directory, path.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) return std::nullopt;
  return status;
}

// Like bind_mount, but it follows no symlink at the end of either path. open_tree would need a
// mount namespace, which apply_isolation forbids.
Result<> bind_entry(int directory, const std::string& source, const std::string& target) {
  constexpr int kFlags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
  const FileDescriptor source_file(openat(directory, source.c_str(), kFlags));
  const FileDescriptor target_file(open(target.c_str(), kFlags));
  if (!bind_mount(fmt::format("/proc/self/fd/{}", source_file.get()),
                  fmt::format("/proc/self/fd/{}", target_file.get())))
    return make_system_error("cannot bind source={} to target={}", source, target);
  return {};
}

// A symlink that is a mount point can be followed, but not removed or replaced.
Result<> pin_symlink(const std::string& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status) != 0 ||
      !S_ISLNK(status.stx_mode) || (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    return {};
  }
  return bind_entry(AT_FDCWD, path, path);
}

// Makes the substitute's entry the file that the original directory now has under that name.
Result<> show_entry(int original, const Path& target) {
  const auto expected = read_entry_status(original, target.filename());
  const auto shown = read_entry_status(AT_FDCWD, target);
  if (!expected || !shown || S_ISDIR(expected->st_mode) != S_ISDIR(shown->st_mode) ||
      (expected->st_dev == shown->st_dev && expected->st_ino == shown->st_ino)) {
    return {};
  }
  // The kernel mounts nothing on a file that has been deleted.
  umount2(target.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
  return bind_entry(original, target.filename(), target);
}

bool is_directory_entry(int directory, const std::string& name) {
  return S_ISDIR(read_entry_status(directory, name).value_or((struct stat){}).st_mode);
}

Result<> create_mount_point(int original, int substitute, const std::string& name) {
  if ((is_directory_entry(original, name) ? mkdirat(substitute, name.c_str(), 0)
                                          : mknodat(substitute, name.c_str(), S_IFREG, 0)) != 0)
    return make_system_error("cannot create a mount point for name={}", name);
  return {};
}

void add_path(std::vector<std::string>& paths, std::string path) {
  if (std::ranges::count(paths, path) == 0) paths.push_back(std::move(path));
}

std::vector<std::string> list_all_names(const std::vector<MountEntry>& mounts,
                                        const std::string& path) {
  std::vector<std::string> names{path};
  const FileMetadata file = read_file_metadata(path);
  for (const FileSystemPath& location : locate_path(mounts, path)) {
    for (std::string& alias : list_aliases(mounts, location)) {
      if (read_file_metadata(alias).is_same_file(file)) add_path(names, std::move(alias));
    }
  }
  return names;
}

}  // namespace

IsolationMounts::IsolationMounts(LiveIsolation isolation) : isolation_(std::move(isolation)) {
  for (const char* name :
       {"tocsin", "tocsin-guard", "tocsin-launcher", "tocsin-loader", "tocsin-metrics",
        "tocsin-observer", "tocsin-screener", "tocsin-supervisor", "tocsin-worker"}) {
    std::error_code error;
    const Path path = std::filesystem::canonical(get_sibling_path(name), error);
    if (!error) executable_paths_.push_back(path);
  }
}

// Users have few inotify instances, and without one the polling finds a new entry.
void IsolationMounts::watch_directory(const Path& path) {
  if (!change_watch_.is_valid())
    change_watch_ = FileDescriptor(inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  inotify_add_watch(change_watch_.get(), path.c_str(), IN_CREATE | IN_MOVED_TO);
}

Result<> IsolationMounts::mount_substitute(Substitute& substitute) {
  const AgentDirectory& directory = substitute.directory;
  const Path path = directory.path;
  FileDescriptor& original = substitute.original;
  original = FileDescriptor(open(path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!original.is_valid()) return {};
  if (std::ranges::any_of(directory.public_names, [&](const std::string& name) {
        return name != "inventory.csv" && !is_directory_entry(original.get(), name);
      })) {
    watch_directory(path);
  }
  TOCSIN_RETURN_IF_ERROR(mount_tmpfs(path, "mode=755"));
  substitute.writable_mount.reset(
      directory.is_shared ? open_tree(AT_FDCWD, path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)
                          : open(path.c_str(), O_PATH | O_CLOEXEC));
  for (const std::string& name : directory.public_names) {
    TOCSIN_RETURN_IF_ERROR(
        create_mount_point(original.get(), substitute.writable_mount.get(), name));
    TOCSIN_RETURN_IF_ERROR(show_entry(original.get(), path / name));
  }
  return make_mount_read_only(path);
}

void IsolationMounts::follow_entries(Substitute& substitute) {
  AgentDirectory& directory = substitute.directory;
  const int original = substitute.original.get();
  const int writable = substitute.writable_mount.get();
  std::erase_if(directory.public_names, [&](const std::string& name) {
    if (read_entry_status(original, name)) return false;
    const int flags = is_directory_entry(writable, name) ? AT_REMOVEDIR : 0;
    umount2((Path(directory.path) / name).c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
    return unlinkat(writable, name.c_str(), flags) == 0;
  });
  auto previous_names = std::exchange(substitute.new_names, {});
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/self/fd/{}", original), error),
       end;
       !error && entry != end && directory.public_names.size() < kMaxPublicNameCount;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (directory.is_private_name(name) || directory.public_names.contains(name)) continue;
    const TimePoint first_time = previous_names.try_emplace(name, get_current_time()).first->second;
    if (get_current_time() < first_time + kMinPublicEntryAge) {
      substitute.new_names.emplace(name, first_time);
    } else if (create_mount_point(original, writable, name)) {
      directory.public_names.insert(name);
    }
  }
}

// After a failure cover_paths still hides the private paths one by one.
void IsolationMounts::refresh_substitute(Substitute& substitute) {
  const Path path = substitute.directory.path;
  if (!is_mount_point(path)) {  // A process outside has removed or renamed the directory.
    watch_directory(path.parent_path());
    std::ignore = mount_substitute(substitute);
    return;
  }
  if (substitute.directory.is_shared) follow_entries(substitute);
  for (const std::string& name : substitute.directory.public_names)
    std::ignore = show_entry(substitute.original.get(), path / name);
}

Result<> IsolationMounts::cover_aliases() {
  const std::vector<MountEntry> mounts = read_mount_table();
  for (const FileSystemPath& location : private_locations_) {
    for (std::string& alias : list_aliases(mounts, location))
      add_path(isolation_.private_paths, std::move(alias));
  }
  return cover_paths();
}

Result<> IsolationMounts::cover_paths() const {
  for (const std::string& path : isolation_.private_paths) {
    const unsigned mode = read_file_metadata(path).mode;
    const bool is_covered = mode == S_IFDIR || S_ISCHR(mode);
    if (mode == 0 || is_covered) continue;
    TOCSIN_RETURN_IF_ERROR(S_ISDIR(mode) ? hide_directory(path) : hide_file(path));
  }
  for (const std::string& path : isolation_.private_links)
    TOCSIN_RETURN_IF_ERROR(pin_symlink(path));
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
Result<> IsolationMounts::pin_parent_directories() const {
  std::set<std::string, std::greater<>> deepest_first;
  for (const auto* paths :
       {&isolation_.private_paths, &isolation_.private_links, &executable_paths_}) {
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

Result<> IsolationMounts::apply_isolation() {
  const std::vector<MountEntry> mounts = read_mount_table();
  for (const std::string& path : isolation_.private_paths)
    std::ranges::move(locate_path(mounts, path), std::back_inserter(private_locations_));
  for (const AgentDirectory& directory : isolation_.agent_directories) {
    for (std::string& name : list_all_names(mounts, directory.path))
      substitutes_.emplace_back(Substitute{directory}).directory.path = std::move(name);
  }
  TOCSIN_RETURN_IF_ERROR(isolate_mount_propagation());
  TOCSIN_RETURN_IF_ERROR(pin_parent_directories());
  TOCSIN_RETURN_IF_ERROR(mount_proc("/proc", /*is_read_only=*/false));
  for (Substitute& substitute : substitutes_) TOCSIN_RETURN_IF_ERROR(mount_substitute(substitute));
  TOCSIN_RETURN_IF_ERROR(cover_aliases());
  // The service could otherwise leave the cgroup in which it is observed, or kill another one.
  for (const char* path : {"/sys/fs/cgroup", "/sys/fs/cgroup/unified"}) {
    if (is_mount_point(path)) TOCSIN_RETURN_IF_ERROR(make_mount_read_only(path));
  }
  // A mount point can be renamed or removed from any namespace that lacks the mount.
  TOCSIN_RETURN_IF_ERROR(forbid_mount_namespaces());
  return drop_bounding_capabilities({CAP_SYS_ADMIN, CAP_SYS_PTRACE, CAP_SYS_RESOURCE});
}

Result<> IsolationMounts::refresh_mounts(bool has_new_mounts) {
  std::array<char, 4096> events{};
  while (read(change_watch_.get(), events.data(), events.size()) > 0) continue;
  for (Substitute& substitute : substitutes_) refresh_substitute(substitute);
  // A path can disappear between the check and the mount; a second failure is real.
  return (has_new_mounts ? cover_aliases() : cover_paths()) ? Result<>() : cover_paths();
}

Result<> IsolationMounts::maintain_isolation(int socket) {
  std::array<pollfd, 3> entries{{{-1, POLLPRI, 0}, {socket, POLLIN, 0}, {-1, POLLIN, 0}}};
  // The descriptor also reports the changes between two calls.
  if (!mount_table_.is_valid()) {
    mount_table_ = open_mount_table();
    TOCSIN_RETURN_IF_ERROR(refresh_mounts(/*has_new_mounts=*/true));
  }
  entries[0].fd = mount_table_.get();
  constexpr Duration kMinInterval = std::chrono::milliseconds(8);
  constexpr Duration kMaxInterval = std::chrono::seconds(2);
  for (Duration interval = kMaxInterval; entries[1].revents == 0;) {
    entries[2].fd = change_watch_.get();
    // Creating a path that was missing does not change the mount table, but usually follows a
    // removal, which does.
    const bool has_changed = poll_descriptors(entries, interval);
    interval = has_changed ? kMinInterval : std::min(2 * interval, kMaxInterval);
    TOCSIN_RETURN_IF_ERROR(refresh_mounts(entries[0].revents != 0));
  }
  return {};
}

}  // namespace tocsin
