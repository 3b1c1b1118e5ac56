#include "observer/linux/service_root.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <map>

#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"
#include "sandbox/linux/confinement/replica_root.h"

namespace tocsin {
namespace {

constexpr std::array kSandboxDevices = {"/dev/null", "/dev/random", "/dev/urandom", "/dev/zero"};

Result<FileDescriptor> open_path(const std::string& path, int flags) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC));
  if (!descriptor.is_valid()) return make_system_error("cannot open path={}", path);
  return descriptor;
}

Result<FileDescriptor> clone_mounts(const Path& path) {
  FileDescriptor tree(
      open_tree(AT_FDCWD, path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE));
  mount_attr attributes{.propagation = MS_PRIVATE};
  if (!tree.is_valid() || mount_setattr(tree.get(), "", AT_EMPTY_PATH | AT_RECURSIVE, &attributes,
                                        sizeof(attributes)) != 0)
    return make_system_error("cannot copy the mounts at path={}", path.string());
  return tree;
}

Result<> attach_mounts(const FileDescriptor& tree, const Path& path) {
  if (move_mount(tree.get(), "", AT_FDCWD, path.c_str(), MOVE_MOUNT_F_EMPTY_PATH) != 0)
    return make_system_error("cannot mount path={} in the service's root directory", path.string());
  return {};
}

// The working directory is the service's root, which may lack a mount point and must not be
// changed. A tmpfs with a mount or symlink for each of its entries becomes the working directory.
Result<> mirror_root() {
  std::map<Path, FileDescriptor> trees;
  std::map<Path, Path> symlinks;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(".", error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->is_symlink(error)) {
      symlinks[entry->path()] = std::filesystem::read_symlink(*entry, error);
    } else if (entry->is_directory(error)) {
      TOCSIN_ASSIGN_OR_RETURN(tree, clone_mounts(*entry));
      trees.emplace(entry->path(), std::move(tree));
    } else if (entry->is_regular_file(error)) {
      symlinks[entry->path()] = ".root" / entry->path();
    }
  }
  if (trees.empty()) return make_error("the service's root directory has no subdirectory");
  const Path staging_directory = trees.begin()->first;
  TOCSIN_ASSIGN_OR_RETURN(whole_tree, clone_mounts("."));
  trees.emplace(".root", std::move(whole_tree));
  TOCSIN_RETURN_IF_ERROR(mount_tmpfs(staging_directory, "mode=755"));
  TOCSIN_RETURN_IF_ERROR(enter_directory(staging_directory));
  for (const auto& [path, target] : symlinks) std::filesystem::create_symlink(target, path, error);
  for (const auto& [path, tree] : trees) {
    std::filesystem::create_directory(path, error);
    TOCSIN_RETURN_IF_ERROR(attach_mounts(tree, path));
  }
  for (const char* name : {"dev", "proc"}) std::filesystem::create_directory(name, error);
  return {};
}

// Returns in a child that is PID 1 of a new namespace. The caller exits with it.
Result<> enter_pid_namespace() {
  if (unshare(CLONE_NEWPID) != 0) return make_system_error("cannot create a PID namespace");
  const int child_id = fork();
  if (child_id < 0) return make_system_error("cannot create a process");
  set_parent_death_signal();
  if (child_id == 0) return {};
  close_other_descriptors({});
  wait_for_all_children();
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace

Path find_root_prefix(int process_id) {
  // A daemon that calls chroot itself leaves its program outside.
  const std::string root = read_task_link(process_id, "root");
  return root.size() > 1 && is_within_directory(read_task_link(process_id, "exe"), root) ? root
                                                                                         : "";
}

std::string remove_root_prefix(const std::string& path, const Path& prefix) {
  if (prefix.empty() || !is_within_directory(path, prefix.native())) return path;
  return path == prefix ? "/" : path.substr(prefix.native().size());
}

Path find_service_root(int process_id) {
  const Path root = read_task_link(process_id, "root");
  Path path = fmt::format("/proc/{}/root", process_id);
  if (find_root_prefix(process_id).empty()) {
    for (const Path& name [[maybe_unused]] : root.relative_path()) path /= "..";
  }
  const FileMetadata metadata = read_file_metadata(path);
  return metadata.mode == 0 || metadata.is_same_file(read_file_metadata(Path("/"))) ? "/" : path;
}

Result<FileDescriptor> enter_service_root(int process_id, bool has_own_root) {
  TOCSIN_ASSIGN_OR_RETURN(previous_root, open_path("/", O_PATH | O_DIRECTORY));
  const Path prefix = find_root_prefix(process_id);
  const auto mounts = open_path(fmt::format("/proc/{}/ns/mnt", process_id), O_RDONLY);
  if (has_own_root != (find_service_root(process_id) != "/") || (has_own_root && !mounts))
    return make_error("the root directory of pid={} has changed", process_id);
  // A service that has just crashed gets its replicas too.
  if (!mounts ||
      (prefix.empty() && read_file_metadata(mounts->get())
                             .is_same_file(read_file_metadata(Path("/proc/self/ns/mnt")))))
    return previous_root;
  std::map<Path, FileDescriptor> devices;
  for (const char* path : kSandboxDevices) {
    TOCSIN_ASSIGN_OR_RETURN(device, clone_mounts(path));
    devices.emplace(path, std::move(device));
  }
  if (setns(mounts->get(), CLONE_NEWNS) != 0 || unshare(CLONE_NEWNS) != 0)
    return make_system_error("cannot copy the mount namespace of pid={}", process_id);
  TOCSIN_RETURN_IF_ERROR(isolate_mount_propagation());
  if (!prefix.empty() || read_file_metadata(Path("/proc")).mode == 0 ||
      read_file_metadata(Path("/dev")).mode == 0) {
    TOCSIN_RETURN_IF_ERROR(enter_directory("/" / prefix));
    TOCSIN_RETURN_IF_ERROR(mirror_root());
    TOCSIN_RETURN_IF_ERROR(cover_root("."));
  }
  // A sandbox needs an uncovered /proc. One of the host would lead the service's symlinks outside.
  TOCSIN_RETURN_IF_ERROR(enter_pid_namespace());
  TOCSIN_RETURN_IF_ERROR(mount_proc("/proc", /*is_read_only=*/false));
  TOCSIN_RETURN_IF_ERROR(mount_tmpfs("/dev", "mode=755"));
  for (const auto& [path, device] : devices) {
    TOCSIN_RETURN_IF_ERROR(write_file(path, ""));
    TOCSIN_RETURN_IF_ERROR(attach_mounts(device, path));
  }
  return has_own_root ? FileDescriptor() : std::move(previous_root);
}

}  // namespace tocsin
