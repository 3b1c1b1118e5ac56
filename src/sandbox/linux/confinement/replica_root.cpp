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
    if (file.role == FileRole::Seed)
      total_bytes +=
          std::max<std::uint64_t>(file.content.size(), file.sparse_size_bytes) + kPageSize;
  }
  return total_bytes;
}

Result<> write_copy(const ReplicaFile& file, const Path& path) {
  const unsigned mode = (file.is_executable ? 0555 : 0444) & (file.is_private ? 0700 : 0777);
  if (!file.descriptor) return write_file(path, file.content, mode);
  TOCSIN_ASSIGN_OR_RETURN(content, read_open_file(file.descriptor->get()));
  return write_file(path, content, mode);
}

// True if the file at `path`, which may be in an overlay, is the spec's open one.
bool is_current_version(const ReplicaFile& file, const Path& path) {
  const FileMetadata metadata = read_file_metadata(path);
  FileMetadata expected = read_file_metadata(file.descriptor ? file.descriptor->get() : -1);
  expected.device = metadata.device;  // An overlay has device numbers of its own.
  return file.descriptor && metadata == expected;
}

Result<> add_file(const ReplicaSpec& spec, const std::string& path, const ReplicaFile& file) {
  const Path target = get_staged_path(path);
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

Result<> create_symlink(const Path& link, const std::string& link_target) {
  TOCSIN_RETURN_IF_ERROR(create_directory_tree(link.parent_path()));
  std::error_code error;
  std::filesystem::create_symlink(link_target, link, error);
  if (error) return make_error("cannot create symlink={}: {}", link.string(), error.message());
  return {};
}

Result<> add_symlink(const std::string& path, const std::string& link_target) {
  return create_symlink(get_staged_path(path), link_target);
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

// Fills the overlay layer that has each file and symlink of the spec which is hidden, or has been
// replaced or deleted. Returns the paths of the other files.
Result<std::vector<std::string>> add_outdated_entries(const ReplicaSpec& spec,
                                                      const std::string& directory,
                                                      const Path& layer) {
  TOCSIN_RETURN_IF_ERROR(create_directory_tree(layer));
  std::vector<std::string> shared_paths;
  for (const auto& [path, file] : spec.files) {
    if (!is_within_directory(path, directory)) continue;
    if (!is_hidden_path(spec, path) && is_current_version(file, path)) {
      shared_paths.push_back(path);
      continue;
    }
    const Path copy = layer / Path(path).lexically_relative(directory);
    TOCSIN_RETURN_IF_ERROR(create_directory_tree(copy.parent_path()));
    TOCSIN_RETURN_IF_ERROR(write_copy(file, copy));
  }
  for (const auto& [path, target] : spec.symlinks) {
    std::error_code error;
    if (is_within_directory(path, directory) &&
        (is_hidden_path(spec, path) || std::filesystem::read_symlink(path, error) != target))
      TOCSIN_RETURN_IF_ERROR(
          create_symlink(layer / Path(path).lexically_relative(directory), target));
  }
  return shared_paths;
}

// The caller's working directory is `directory`.
Result<> mount_runtime_directory(const ReplicaSpec& spec, const std::string& directory,
                                 const Path& layers) {
  const Path target = get_staged_path(directory);
  TOCSIN_RETURN_IF_ERROR(create_directory_tree(target));
  if (spec.has_runtime_overlays) return bind_mount_read_only(".", target);
  TOCSIN_ASSIGN_OR_RETURN(shared_paths, add_outdated_entries(spec, directory, layers / "files"));
  TOCSIN_RETURN_IF_ERROR(add_whiteouts(spec, directory, layers / "whiteouts"));
  TOCSIN_RETURN_IF_ERROR(mount_overlay({layers / "files", layers / "whiteouts", "."}, target));
  for (const std::string& path : shared_paths) {
    if (!is_current_version(spec.files.at(path), get_staged_path(path)))
      return make_error("path={} was replaced during set-up", path);
  }
  return {};
}

// Returns those that it has mounted.
Result<std::vector<std::string>> add_runtime_directories(const ReplicaSpec& spec) {
  std::vector<std::string> added_directories;
  for (const std::string& directory : spec.runtime_directories) {
    // Its package may have been removed, or its owner may have replaced it by a symlink.
    std::error_code error;
    if (is_within_any_directory(directory, added_directories) || !enter_directory(directory) ||
        std::filesystem::current_path(error) != directory) {
      continue;
    }
    added_directories.push_back(directory);
    TOCSIN_RETURN_IF_ERROR(mount_runtime_directory(
        spec, directory, get_staged_path(fmt::format("/.layers-{}", added_directories.size()))));
  }
  return added_directories;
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
  return {};
}

// Daemons require a chroot to be read-only. So a listed directory is, even inside scratch space,
// and so is one with the conventional name of an empty chroot.
Result<> protect_chroot_directories(const ReplicaSpec& spec) {
  for (const auto& [path, mode] : spec.directory_modes) {
    const auto is_inside = [&directory = path](const std::string& scratch) {
      return scratch != directory && is_within_directory(scratch, directory);
    };
    const bool is_listed = std::ranges::count(spec.settings.files, path) != 0 &&
                           !spec.scratch_directories.contains(path);
    if ((is_listed || path.ends_with("/empty")) &&
        is_within_any_directory(path, spec.scratch_directories) &&
        std::ranges::none_of(spec.scratch_directories, is_inside)) {
      TOCSIN_RETURN_IF_ERROR(bind_mount_read_only(get_staged_path(path), get_staged_path(path)));
    }
  }
  return {};
}

// ScratchSpace creates those that a replica can change.
Result<> add_read_only_data_files(const ReplicaSpec& spec) {
  for (const auto& [path, file] : spec.data_files) {
    if (is_within_any_directory(path, spec.scratch_directories)) continue;
    TOCSIN_RETURN_IF_ERROR(write_sparse_file(get_staged_path(path), "", file));
  }
  return {};
}

}  // namespace

Result<> write_sparse_file(const Path& path, ByteView content, const DataFile& attributes) {
  TOCSIN_RETURN_IF_ERROR(create_directory_tree(path.parent_path()));
  TOCSIN_RETURN_IF_ERROR(write_file(path, content, 0600));
  // A larger size would exceed RLIMIT_FSIZE.
  const std::uint64_t size_bytes =
      std::min<std::uint64_t>(attributes.size_bytes, kMaxCopiedFileBytes);
  std::error_code error;
  if (size_bytes > content.size()) std::filesystem::resize_file(path, size_bytes, error);
  if (!error)
    std::filesystem::permissions(path, static_cast<std::filesystem::perms>(attributes.mode & 0777),
                                 error);
  if (error) return make_error("cannot create path={}: {}", path.string(), error.message());
  return {};
}

bool is_within_directory(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || directory == "/" || path[directory.size()] == '/');
}

bool is_hidden_path(const ReplicaSpec& spec, Path path) {
  while (path.has_relative_path() && !spec.hidden_paths.contains(path)) path = path.parent_path();
  return path.has_relative_path();
}

bool is_shared_path(const ReplicaSpec& spec, const Path& path) {
  return path == path.lexically_normal() && !is_hidden_path(spec, path) &&
         is_within_any_directory(path.native(), spec.runtime_directories);
}

// The target of a dangling symlink can exist on the host.
bool is_absent_shared_path(const ReplicaSpec& spec, Path path) {
  if (!is_shared_path(spec, path)) return false;
  std::error_code error;
  while (std::filesystem::symlink_status(path, error).type() ==
         std::filesystem::file_type::not_found)
    path = path.parent_path();
  return is_shared_path(spec, std::filesystem::canonical(path, error));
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
  TOCSIN_ASSIGN_OR_RETURN(overlays, add_runtime_directories(spec));
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Seed && !is_within_any_directory(path, overlays))
      TOCSIN_RETURN_IF_ERROR(add_file(spec, path, file));
  }
  if (purpose == RootPurpose::Replica) TOCSIN_RETURN_IF_ERROR(add_read_only_data_files(spec));
  // Symlinks come last, so that nothing is written through one into the host's tree.
  for (const auto& [path, link_target] : spec.symlinks) {
    if (is_within_any_directory(path, overlays)) continue;
    TOCSIN_RETURN_IF_ERROR(add_symlink(path, link_target));
  }
  if (purpose == RootPurpose::Replica) TOCSIN_RETURN_IF_ERROR(protect_chroot_directories(spec));
  TOCSIN_RETURN_IF_ERROR(
      mount_proc(get_staged_path("/proc"), /*is_read_only=*/true,
                 purpose == RootPurpose::Replica ? "subset=pid,hidepid=ptraceable" : ""));
  TOCSIN_RETURN_IF_ERROR(
      limit_tmpfs(kStagingDirectory, count_writable_bytes(spec),
                  kMaxScratchInodeCount + 2 * spec.files.size() + spec.data_files.size()));
  TOCSIN_RETURN_IF_ERROR(make_mount_read_only(kStagingDirectory));
  return cover_root(kStagingDirectory);
}

}  // namespace tocsin
