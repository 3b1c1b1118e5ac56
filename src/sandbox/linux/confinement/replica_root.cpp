#include "sandbox/linux/confinement/replica_root.h"

#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/process_control.h"
#include "sandbox/linux/confinement/system_files.h"
#include "sandbox/pages.h"

namespace tocsin {
namespace {

// The new root is assembled on a directory that always exists and holds none of its sources.
constexpr const char* kStagingDirectory = "/proc";
constexpr std::size_t kMaxScratchInodeCount = 8192;

Path get_staged_path(const std::string& path) { return kStagingDirectory + path; }

Result<> create_directory_tree(const Path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return make_error("cannot create directory={}: {}", path.string(), error.message());
  return {};
}

// The service's user may have opened a file to which the caller has no access, or may name
// one to which only the caller has access.
bool is_at_path(const ReplicaFile& file, const Path& path) {
  return file.descriptor && is_open_for_reading(file.descriptor->get()) &&
         can_access_file(path, file.is_executable) &&
         read_file_metadata(path).is_same_file(read_file_metadata(file.descriptor->get()));
}

std::uint64_t count_writable_bytes(const ReplicaSpec& spec) {
  std::uint64_t total_bytes = spec.settings.limits.max_scratch_bytes;
  for (const auto& [path, file] : spec.files) {
    if (file.role == FileRole::Seed) total_bytes += file.content.size() + kPageSize;
  }
  return total_bytes;
}

Result<> write_copy(const ReplicaFile& file, const Path& path) {
  const unsigned mode = (file.is_executable ? 0555 : 0444) & (file.is_private ? 0700 : 0777);
  if (!file.descriptor) return write_file(path, file.content, mode);
  TOCSIN_ASSIGN_OR_RETURN(content, read_open_file(file.descriptor->get()));
  return write_file(path, content, mode);
}

// A runtime directory shows the file as it is now; a replaced one is covered by a copy.
Result<> add_file_in_runtime_directory(const Path& target, const ReplicaFile& file) {
  const FileMetadata metadata = read_file_metadata(target);
  FileMetadata expected = read_file_metadata(file.descriptor ? file.descriptor->get() : -1);
  expected.device = metadata.device;  // An overlay has device numbers of its own.
  if (metadata.inode == 0 || metadata == expected) return {};
  const Path copy =
      get_staged_path(fmt::format("/.replaced-{}-{}", metadata.device, metadata.inode));
  TOCSIN_RETURN_IF_ERROR(write_copy(file, copy));
  return bind_mount_read_only(copy, target);
}

Result<> add_file(const ReplicaSpec& spec, const std::string& path, const ReplicaFile& file) {
  const Path target = get_staged_path(path);
  if (is_within_any_directory(path, spec.runtime_directories)) {
    return add_file_in_runtime_directory(target, file);
  }
  TOCSIN_RETURN_IF_ERROR(create_directory_tree(target.parent_path()));
  // The kernel refuses to bind a file that has been deleted, even from another bind mount.
  if (is_at_path(file, path) && write_file(target, "") && bind_mount(path, target)) {
    if (!is_at_path(file, target)) return make_error("path={} was replaced during set-up", path);
    return make_mount_read_only(target);
  }
  std::error_code ignored_error;
  std::filesystem::remove(target, ignored_error);
  TOCSIN_RETURN_IF_ERROR(write_copy(file, target));
  if (!is_within_any_directory(path, spec.scratch_directories)) return {};
  return bind_mount_read_only(target, target);
}

Result<> add_symlink(const std::string& path, const std::string& link_target) {
  const Path link = get_staged_path(path);
  TOCSIN_RETURN_IF_ERROR(create_directory_tree(link.parent_path()));
  std::error_code error;
  std::filesystem::create_symlink(link_target, link, error);
  if (error) return make_error("cannot create symlink={}: {}", path, error.message());
  return {};
}

Result<> add_devices() {
  TOCSIN_RETURN_IF_ERROR(add_symlink("/dev/fd", "/proc/self/fd"));
  TOCSIN_RETURN_IF_ERROR(add_symlink("/dev/stdin", "fd/0"));
  TOCSIN_RETURN_IF_ERROR(add_symlink("/dev/stdout", "fd/1"));
  TOCSIN_RETURN_IF_ERROR(add_symlink("/dev/stderr", "fd/2"));
  for (const char* device : {"/dev/null", "/dev/zero", "/dev/random", "/dev/urandom"}) {
    TOCSIN_RETURN_IF_ERROR(write_file(get_staged_path(device), ""));
    TOCSIN_RETURN_IF_ERROR(bind_mount_read_only(device, get_staged_path(device)));
  }
  return {};
}

// Fills the overlay layer that removes the service's data from `directory`.
Result<> add_whiteouts(const ReplicaSpec& spec, const std::string& directory, const Path& layer) {
  TOCSIN_RETURN_IF_ERROR(create_directory_tree(layer));
  for (const std::string& path : spec.hidden_paths) {
    if (path == directory || !is_within_directory(path, directory) ||
        is_hidden_path(spec, Path(path).parent_path())) {
      continue;
    }
    const Path whiteout = layer / Path(path).lexically_relative(directory);
    TOCSIN_RETURN_IF_ERROR(create_directory_tree(whiteout.parent_path()));
    TOCSIN_RETURN_IF_ERROR(create_whiteout(whiteout));
  }
  return {};
}

// Fills the overlay layer that has a mount point for each file of the spec that is hidden
// or has been deleted.
Result<> add_mount_points(const ReplicaSpec& spec, const std::string& directory,
                          const Path& layer) {
  TOCSIN_RETURN_IF_ERROR(create_directory_tree(layer));
  for (const auto& [path, file] : spec.files) {
    if (!is_within_directory(path, directory)) continue;
    if (!is_hidden_path(spec, path) && read_file_metadata(path).inode != 0) continue;
    const Path mount_point = layer / Path(path).lexically_relative(directory);
    TOCSIN_RETURN_IF_ERROR(create_directory_tree(mount_point.parent_path()));
    TOCSIN_RETURN_IF_ERROR(write_file(mount_point, ""));
  }
  return {};
}

Result<> add_runtime_directories(const ReplicaSpec& spec) {
  std::vector<std::string> added_directories;
  for (const std::string& directory : spec.runtime_directories) {
    // Its package may have been removed, or its owner may have replaced it by a symlink.
    std::error_code error;
    if (is_within_any_directory(directory, added_directories) || !enter_directory(directory) ||
        std::filesystem::current_path(error) != directory) {
      continue;
    }
    added_directories.push_back(directory);
    const Path target = get_staged_path(directory);
    TOCSIN_RETURN_IF_ERROR(create_directory_tree(target));
    if (spec.has_runtime_overlays) {
      TOCSIN_RETURN_IF_ERROR(bind_mount_read_only(".", target));
      continue;
    }
    const Path layers = get_staged_path(fmt::format("/.layers-{}", added_directories.size()));
    TOCSIN_RETURN_IF_ERROR(add_mount_points(spec, directory, layers / "files"));
    TOCSIN_RETURN_IF_ERROR(add_whiteouts(spec, directory, layers / "whiteouts"));
    TOCSIN_RETURN_IF_ERROR(mount_overlay({layers / "files", layers / "whiteouts", "."}, target));
  }
  return {};
}

Result<> add_directories(const ReplicaSpec& spec, RootPurpose purpose) {
  TOCSIN_RETURN_IF_ERROR(create_directory_tree(get_staged_path("/proc")));
  TOCSIN_RETURN_IF_ERROR(create_directory_tree(get_staged_path(spec.working_directory)));
  for (const std::string& directory : spec.scratch_directories) {
    TOCSIN_RETURN_IF_ERROR(create_directory_tree(get_staged_path(directory)));
  }
  for (const auto& [directory, mode] : spec.directory_modes) {
    TOCSIN_RETURN_IF_ERROR(create_directory_tree(get_staged_path(directory)));
    std::error_code ignored_error;  // The caller has just created the directory.
    std::filesystem::permissions(get_staged_path(directory),
                                 static_cast<std::filesystem::perms>((mode & 01777) | 0700),
                                 ignored_error);
  }
  if (purpose == RootPurpose::Replica) {
    // These mounts stay writable when the root mount becomes read-only.
    for (const std::string& directory : get_scratch_roots(spec)) {
      TOCSIN_RETURN_IF_ERROR(bind_mount(get_staged_path(directory), get_staged_path(directory)));
    }
  }
  return add_runtime_directories(spec);
}

// A listed directory is read-only even inside scratch space, as daemons require of a chroot.
Result<> protect_listed_directories(const ReplicaSpec& spec) {
  for (const std::string& path : spec.settings.files) {
    const auto is_inside = [&](const std::string& scratch) {
      return is_within_directory(scratch, path);
    };
    if (spec.directory_modes.contains(path) &&
        is_within_any_directory(path, spec.scratch_directories) &&
        std::ranges::none_of(spec.scratch_directories, is_inside)) {
      TOCSIN_RETURN_IF_ERROR(bind_mount_read_only(get_staged_path(path), get_staged_path(path)));
    }
  }
  return {};
}

}  // namespace

bool is_within_directory(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || directory == "/" || path[directory.size()] == '/');
}

bool is_hidden_path(const ReplicaSpec& spec, Path path) {
  while (path.has_relative_path() && !spec.hidden_paths.contains(path)) path = path.parent_path();
  return path.has_relative_path();
}

std::vector<std::string> get_scratch_roots(const ReplicaSpec& spec) {
  std::vector<std::string> roots;
  for (const std::string& directory : spec.scratch_directories) {
    if (!is_within_any_directory(directory, roots)) roots.push_back(directory);
  }
  return roots;
}

Result<> enter_replica_root(const ReplicaSpec& spec, RootPurpose purpose) {
  TOCSIN_RETURN_IF_ERROR(isolate_mount_propagation());
  TOCSIN_RETURN_IF_ERROR(mount_tmpfs(kStagingDirectory, "mode=755"));
  TOCSIN_RETURN_IF_ERROR(add_devices());
  if (purpose == RootPurpose::PoolOwner) SystemFiles::mount_directories(kStagingDirectory);
  TOCSIN_RETURN_IF_ERROR(add_directories(spec, purpose));
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Seed) TOCSIN_RETURN_IF_ERROR(add_file(spec, path, file));
  }
  // Symlinks come last, so that nothing is written through one into the host's tree.
  for (const auto& [path, link_target] : spec.symlinks) {
    if (is_within_any_directory(path, spec.runtime_directories)) continue;
    TOCSIN_RETURN_IF_ERROR(add_symlink(path, link_target));
  }
  if (purpose == RootPurpose::Replica) TOCSIN_RETURN_IF_ERROR(protect_listed_directories(spec));
  TOCSIN_RETURN_IF_ERROR(
      mount_proc(get_staged_path("/proc"), /*is_read_only=*/true,
                 purpose == RootPurpose::Replica ? "subset=pid,hidepid=ptraceable" : ""));
  TOCSIN_RETURN_IF_ERROR(limit_tmpfs(kStagingDirectory, count_writable_bytes(spec),
                                     kMaxScratchInodeCount + 2 * spec.files.size()));
  TOCSIN_RETURN_IF_ERROR(make_mount_read_only(kStagingDirectory));
  return cover_root(kStagingDirectory);
}

}  // namespace tocsin
