#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <vector>

#include "platform/files.h"

// Linux namespaces, mounts and capabilities. None of this needs root.
namespace tocsin {

enum class NamespaceSet : std::uint8_t {
  None,
  UserMountPid,
  All,  // Also network and IPC.
  User,
  UserNetworkIpc,
  MountPidAsSibling,  // The new process is a child of the caller's parent.
};

// Like fork: returns 0 in the child, which has PID 1 and every capability in its new namespaces.
// The caller must be single-threaded.
[[nodiscard]] Result<int> fork_into_namespaces(NamespaceSet namespaces);
// Moves the caller itself. Like join_user_namespace, it leaves the caller with every capability in
// its new user namespace and with none in the old one.
[[nodiscard]] Result<> unshare_namespaces(NamespaceSet namespaces);
[[nodiscard]] Result<FileDescriptor> open_user_namespace(int process_id);
[[nodiscard]] Result<> join_user_namespace(int descriptor);

struct UserIdentity {
  std::uint32_t user_id = 0;
  std::uint32_t group_id = 0;
};

inline constexpr UserIdentity kNobodyIdentity{65534, 65534};

[[nodiscard]] UserIdentity get_effective_identity();
// Accepts a user name or a decimal ID.
[[nodiscard]] Result<std::uint32_t> find_user_id(const std::string& user);

// In a new user namespace: makes the caller's `outer` identity appear as `inner`.
[[nodiscard]] Result<> map_own_identity(UserIdentity inner, UserIdentity outer,
                                        const Path& proc_directory = "/proc");
// Maps IDs to themselves in a child's new user namespace: all of them if the caller is privileged,
// so that the child can still change user, and otherwise the caller's own.
[[nodiscard]] Result<> map_identities_unchanged(int process_id);

// Stops mounts from propagating to the parent namespace.
[[nodiscard]] Result<> isolate_mount_propagation();
// Applies to the caller's user namespace, which must be a new one, and to those below it. Only
// CAP_SYS_RESOURCE in that namespace can undo it.
[[nodiscard]] Result<> forbid_mount_namespaces(const Path& proc_directory = "/proc");
[[nodiscard]] Result<> mount_tmpfs(const Path& target, const std::string& options);
// Limits what can be added to the present content.
[[nodiscard]] Result<> limit_tmpfs(const Path& target, std::uint64_t free_bytes,
                                   std::uint64_t free_inode_count);
[[nodiscard]] Result<> mount_proc(const Path& target, bool is_read_only,
                                  const std::string& options = "");
[[nodiscard]] Result<FileDescriptor> open_proc_directory();
// Returns a writable /proc that shows only processes and belongs to no mount namespace.
[[nodiscard]] Result<FileDescriptor> open_detached_proc();
// Includes the mounts below `source`.
[[nodiscard]] Result<> bind_mount(const Path& source, const Path& target);
[[nodiscard]] Result<> bind_mount_read_only(const Path& source, const Path& target);
// Mounts the read-only union of `layers`, of which the first is on top. Its files share their page
// cache with the layers, but not their locks, and its sockets and FIFOs lead to no other process.
// The paths contain no comma, colon or backslash.
[[nodiscard]] Result<> mount_overlay(const std::vector<std::string>& layers, const Path& target);
// Creates the entry of an overlay's layer that hides its path in the layers below.
[[nodiscard]] Result<> create_whiteout(const Path& path);
// Leaves the mounts below `target` as they are.
[[nodiscard]] Result<> make_mount_read_only(const Path& target);
// Both cover a path with something that cannot be read or written.
[[nodiscard]] Result<> hide_directory(const Path& path);
[[nodiscard]] Result<> hide_file(const Path& path);
[[nodiscard]] bool is_mount_point(const Path& path);
// Makes the mount at new_root the root. The old mounts remain beneath it, where no path leads.
// pivot_root would remove them, but it visits every task of the machine under global locks.
[[nodiscard]] Result<> cover_root(const Path& new_root);
// Returns a descriptor that reports POLLPRI once after each change of the mount table.
[[nodiscard]] FileDescriptor open_mount_table();

// Removes capabilities from the bounding set, so that no later execve grants them.
[[nodiscard]] Result<> drop_bounding_capabilities(std::initializer_list<int> capabilities);
// Removes all others from the bounding set.
[[nodiscard]] Result<> limit_bounding_capabilities(std::initializer_list<int> kept_capabilities);
// Lets programs that the caller executes bind ports below 1024.
[[nodiscard]] Result<> inherit_port_capability();
// Irreversible: also sets no_new_privs.
[[nodiscard]] Result<> drop_all_capabilities();

// True if the caller's IPC namespace holds a System V segment, semaphore set or message queue.
[[nodiscard]] bool has_system_v_objects();

}  // namespace tocsin
