#include "platform/linux/confinement/namespaces.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <pwd.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <sstream>

namespace tocsin {
namespace {

using CapabilityData = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

Result<> write_single_maps(const Path& process_directory, UserIdentity inner, UserIdentity outer) {
  TOCSIN_RETURN_IF_ERROR(write_file(process_directory / "setgroups", "deny"));
  TOCSIN_RETURN_IF_ERROR(write_file(process_directory / "gid_map",
                                    fmt::format("{} {} 1", inner.group_id, outer.group_id)));
  return write_file(process_directory / "uid_map",
                    fmt::format("{} {} 1", inner.user_id, outer.user_id));
}

// Maps each ID that exists in the caller's namespace to itself.
Result<> write_full_map(const Path& process_directory, const char* map_name) {
  TOCSIN_ASSIGN_OR_RETURN(own_map, read_file(Path("/proc/self") / map_name));
  std::istringstream ranges(own_map);
  std::string map;
  for (std::uint64_t first = 0, outer = 0, count = 0; ranges >> first >> outer >> count;) {
    map += fmt::format("{0} {0} {1}\n", first, count);
  }
  return write_file(process_directory / map_name, map);
}

Result<> set_read_only(const Path& target, unsigned flags, std::uint64_t other_attributes = 0) {
  mount_attr attributes{.attr_set = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID | other_attributes};
  if (mount_setattr(AT_FDCWD, target.c_str(), flags, &attributes, sizeof(attributes)) != 0) {
    return make_system_error("cannot make the mount at path={} read-only", target.string());
  }
  return {};
}

bool transfer_capabilities(long syscall_number, CapabilityData& data) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  return syscall(syscall_number, &header, data.data()) == 0;
}

int get_clone_flags(NamespaceSet namespaces) {
  switch (namespaces) {
    case NamespaceSet::None:
      break;
    case NamespaceSet::UserMountPid:
      return CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWPID;
    case NamespaceSet::All:
      return CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWNET | CLONE_NEWIPC;
    case NamespaceSet::User:
      return CLONE_NEWUSER;
    case NamespaceSet::UserNetworkIpc:
      return CLONE_NEWUSER | CLONE_NEWNET | CLONE_NEWIPC;
    case NamespaceSet::MountPidAsSibling:
      return CLONE_NEWNS | CLONE_NEWPID | CLONE_PARENT;
  }
  return 0;
}

tl::unexpected<Error> make_namespace_error() {
  return make_system_error(
      "cannot create namespaces (see the sysctls user.max_*_namespaces and "
      "kernel.unprivileged_userns_clone, and RestrictNamespaces= of the systemd unit)");
}

Result<FileDescriptor> open_path(const std::string& path, int flags) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC));
  if (!descriptor.is_valid()) return make_system_error("cannot open path={}", path);
  return descriptor;
}

}  // namespace

Result<int> fork_into_namespaces(NamespaceSet namespaces) {
  const long flags = SIGCHLD | get_clone_flags(namespaces);
  const long process_id = syscall(SYS_clone, flags, nullptr, nullptr, nullptr, nullptr);
  if (process_id >= 0) return static_cast<int>(process_id);
  if (errno == EAGAIN || errno == ENOMEM) return make_system_error("cannot create a process");
  return make_namespace_error();
}

Result<> unshare_namespaces(NamespaceSet namespaces) {
  if (unshare(get_clone_flags(namespaces)) != 0) return make_namespace_error();
  return {};
}

Result<FileDescriptor> open_user_namespace(int process_id) {
  return open_path(fmt::format("/proc/{}/ns/user", process_id), O_RDONLY);
}

Result<> join_user_namespace(int descriptor) {
  if (setns(descriptor, CLONE_NEWUSER) != 0)
    return make_system_error("cannot join a user namespace");
  return {};
}

UserIdentity get_effective_identity() { return {geteuid(), getegid()}; }

Result<std::uint32_t> find_user_id(const std::string& user) {
  std::uint32_t user_id = 0;
  const char* const end = user.data() + user.size();
  const auto parsed = std::from_chars(user.data(), end, user_id);
  if (parsed.ec == std::errc() && parsed.ptr == end) return user_id;
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 16384> buffer{};
  getpwnam_r(user.c_str(), &entry, buffer.data(), buffer.size(), &found);
  if (found == nullptr) return make_error("user=\"{}\" does not exist", user);
  return found->pw_uid;
}

Result<> map_own_identity(UserIdentity inner, UserIdentity outer, const Path& proc_directory) {
  return write_single_maps(proc_directory / "self", inner, outer);
}

Result<> map_identities_unchanged(int process_id) {
  const Path directory = fmt::format("/proc/{}", process_id);
  const UserIdentity identity = get_effective_identity();
  if (identity.user_id == 0 && write_full_map(directory, "uid_map")) {
    return write_full_map(directory, "gid_map");
  }
  return write_single_maps(directory, identity, identity);
}

Result<> isolate_mount_propagation() {
  if (mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) {
    return make_system_error("cannot change mount propagation");
  }
  return {};
}

Result<> forbid_mount_namespaces(const Path& proc_directory) {
  return write_file(proc_directory / "sys/user/max_mnt_namespaces", "0");
}

Result<> mount_tmpfs(const Path& target, const std::string& options) {
  if (mount("tmpfs", target.c_str(), "tmpfs", MS_NOSUID | MS_NODEV, options.c_str()) != 0) {
    return make_system_error("cannot mount tmpfs at path={} with options={}", target.string(),
                             options);
  }
  return {};
}

Result<> limit_tmpfs(const Path& target, std::uint64_t free_bytes, std::uint64_t free_inode_count) {
  struct statfs usage {};
  const bool is_measured = statfs(target.c_str(), &usage) == 0;
  const std::uint64_t size_bytes = (usage.f_blocks - usage.f_bfree) * usage.f_bsize + free_bytes;
  // A size of 0 would mean no limit.
  const std::string options =
      fmt::format("size={},nr_inodes={}", std::max<std::uint64_t>(size_bytes, 1),
                  usage.f_files - usage.f_ffree + free_inode_count);
  if (!is_measured || mount(nullptr, target.c_str(), nullptr, MS_REMOUNT | MS_NOSUID | MS_NODEV,
                            options.c_str()) != 0) {
    return make_system_error("cannot set options={} on path={}", options, target.string());
  }
  return {};
}

Result<> mount_proc(const Path& target, bool is_read_only, const std::string& options) {
  const unsigned long flags = MS_NOSUID | MS_NODEV | MS_NOEXEC | (is_read_only ? MS_RDONLY : 0);
  if (mount("proc", target.c_str(), "proc", flags, options.c_str()) != 0) {
    return make_system_error(
        "cannot mount a private /proc (the kernel refuses if parts of /proc are covered, as by "
        "systemd's ProtectKernelTunables=, ProtectKernelLogs= or a container runtime)");
  }
  return {};
}

Result<FileDescriptor> open_proc_directory() { return open_path("/proc", O_PATH); }

Result<FileDescriptor> open_detached_proc() {
  TOCSIN_RETURN_IF_ERROR(mount_proc("/proc", /*is_read_only=*/false, "subset=pid"));
  TOCSIN_ASSIGN_OR_RETURN(directory, open_proc_directory());
  if (umount2("/proc", MNT_DETACH) != 0) return make_system_error("cannot detach a private /proc");
  return directory;
}

Result<> bind_mount(const Path& source, const Path& target) {
  if (mount(source.c_str(), target.c_str(), nullptr, MS_BIND | MS_REC, nullptr) != 0) {
    return make_system_error("cannot bind source={} to target={}", source.string(),
                             target.string());
  }
  return {};
}

Result<> bind_mount_read_only(const Path& source, const Path& target) {
  TOCSIN_RETURN_IF_ERROR(bind_mount(source, target));
  return set_read_only(target, AT_RECURSIVE);
}

Result<> mount_overlay(const std::vector<std::string>& layers, const Path& target) {
  // Without xino, a file keeps the inode number that it has in its layer.
  const std::string options = fmt::format("xino=off,lowerdir={}", fmt::join(layers, ":"));
  if (mount("overlay", target.c_str(), "overlay", MS_RDONLY | MS_NOSUID | MS_NODEV,
            options.c_str()) != 0) {
    return make_system_error(
        "cannot mount overlayfs at path={} (it needs the overlay module, and a directory that "
        "contains no mount point)",
        target.string());
  }
  return {};
}

Result<> create_whiteout(const Path& path) {
  if (mknod(path.c_str(), S_IFCHR, 0) != 0) {
    return make_system_error("cannot create a whiteout at path={}", path.string());
  }
  return {};
}

Result<> make_mount_read_only(const Path& target) { return set_read_only(target, 0); }

Result<> hide_directory(const Path& path) {
  TOCSIN_RETURN_IF_ERROR(mount_tmpfs(path, "mode=000"));
  return make_mount_read_only(path);
}

Result<> hide_file(const Path& path) {
  TOCSIN_RETURN_IF_ERROR(bind_mount("/dev/null", path));
  return set_read_only(path, 0, MOUNT_ATTR_NODEV);
}

bool is_mount_point(const Path& path) {
  struct statx status {};
  return statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

Result<> cover_root(const Path& new_root) {
  if (chdir(new_root.c_str()) != 0 || mount(".", "/", nullptr, MS_MOVE, nullptr) != 0 ||
      chroot(".") != 0 || chdir("/") != 0) {
    return make_system_error("cannot move path={} over the root", new_root.string());
  }
  return {};
}

FileDescriptor open_mount_table() {
  return FileDescriptor(open("/proc/self/mounts", O_RDONLY | O_CLOEXEC));
}

Result<> drop_bounding_capabilities(std::initializer_list<int> capabilities) {
  for (const long capability : capabilities) {
    if (prctl(PR_CAPBSET_DROP, capability, 0L, 0L, 0L) != 0) {
      return make_system_error("cannot drop capability={}", capability);
    }
  }
  return {};
}

Result<> limit_bounding_capabilities(std::initializer_list<int> kept_capabilities) {
  for (int capability = 0;
       capability <= CAP_LAST_CAP || prctl(PR_CAPBSET_READ, long{capability}) >= 0; ++capability) {
    if (std::ranges::count(kept_capabilities, capability) == 0)
      TOCSIN_RETURN_IF_ERROR(drop_bounding_capabilities({capability}));
  }
  return {};
}

Result<> inherit_port_capability() {
  CapabilityData data{};
  const bool is_read = transfer_capabilities(SYS_capget, data);
  data[0].inheritable |= CAP_TO_MASK(CAP_NET_BIND_SERVICE);
  if (!is_read || !transfer_capabilities(SYS_capset, data) ||
      prctl(PR_CAP_AMBIENT, long{PR_CAP_AMBIENT_RAISE}, long{CAP_NET_BIND_SERVICE}, 0L, 0L) != 0) {
    return make_system_error("cannot make CAP_NET_BIND_SERVICE ambient");
  }
  return {};
}

Result<> drop_all_capabilities() {
  CapabilityData data{};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) != 0 || !transfer_capabilities(SYS_capset, data)) {
    return make_system_error("cannot drop capabilities");
  }
  return {};
}

bool has_system_v_objects() {
  shm_info segments{};
  seminfo semaphores{};
  msginfo queues{};
  msgctl(0, MSG_INFO, reinterpret_cast<msqid_ds*>(&queues));
  shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&segments));
  semctl(0, 0, SEM_INFO, &semaphores);
  return segments.used_ids != 0 || semaphores.semusz != 0 || queues.msgpool != 0;
}

}  // namespace tocsin
