// The members of ReplicaSpecBuilder that share or copy the directories of installed packages.

#include <sys/stat.h>

#include <array>

#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/spec_builder.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

// An overlay cannot contain a mount point, and ProtectKernelModules= makes one in /usr/lib. So its
// packages are added singly.
constexpr std::array kSystemDirectories = {"/bin",       "/lib/x86_64-linux-gnu",
                                           "/lib64",     "/sbin",
                                           "/usr/bin",   "/usr/lib/x86_64-linux-gnu",
                                           "/usr/lib64", "/usr/libexec",
                                           "/usr/sbin",  "/usr/share"};

// No overlay can show such a directory.
bool contains_mount_point(const Path& directory) {
  return std::ranges::any_of(list_mount_points(), [&](const std::string& path) {
    return path != directory && is_within_directory(path, directory.native());
  });
}

}  // namespace

void ReplicaSpecBuilder::add_system_directories() {
  for (const char* path : kSystemDirectories) {
    if (!S_ISDIR(read_file_metadata(Path(path)).mode)) continue;
    const Path directory = add_symlinks(path);
    const auto is_inside = [&](const std::string& other) {
      return other != directory && is_within_directory(other, directory.native());
    };
    if (contains_mount_point(directory) || std::ranges::any_of(private_paths_, is_inside) ||
        !(can_share_directory(directory) ? spec_.runtime_directories : copied_directories_)
             .insert(directory)
             .second)
      continue;
    std::error_code error;
    for (filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      struct stat status {};
      if (!entry->is_symlink(error) && entry->is_directory(error) &&
          stat(entry->path().c_str(), &status) == 0 &&
          (status.st_uid != 0 || (status.st_mode & (S_IROTH | S_IWOTH)) != S_IROTH))
        spec_.hidden_paths.insert(entry->path());
    }
  }
}

bool ReplicaSpecBuilder::can_share_directory(const Path& directory) const {
  const FileMetadata metadata = read_file_metadata(directory);
  return !is_own_package(spec_, directory) && is_world_readable(directory, metadata.mode) &&
         !contains_mount_point(directory) &&
         (worker_root_.empty() ||
          metadata.is_same_file(read_file_metadata(worker_root_ / directory.relative_path())));
}

bool ReplicaSpecBuilder::insert_runtime_directory(const Path& directory) {
  for (const std::string& private_path : private_paths_) {
    if (is_within_directory(private_path, directory.native())) return false;
  }
  if (spec_.runtime_directories.contains(directory) || copied_directories_.contains(directory))
    return true;
  if (is_private_package(directory)) return false;
  const std::set<std::string> data_paths =
      find_data_paths(directory, spec_.user_id, installation_time_ns_);
  spec_.hidden_paths.insert(data_paths.begin(), data_paths.end());
  if (can_share_directory(directory)) {
    spec_.runtime_directories.insert(directory);
    return true;
  }
  copied_directories_.insert(directory);
  for (const Path& entry : list_copied_entries(directory, data_paths)) {
    if (spec_.files.size() >= kMaxReplicaFileCount / 2) break;
    add_empty_directory(entry);
    if (!written_paths_.contains(entry) &&
        is_within_directory(add_symlinks(entry).native(), directory.native())) {
      std::ignore = add_file(entry, FileRole::Support);
    }
  }
  return true;
}

bool ReplicaSpecBuilder::add_runtime_directory(const Path& path) {
  std::error_code error;
  const Path canonical_path = filesystem::weakly_canonical(spec_.working_directory / path, error);
  if (const std::optional<Path> directory = find_runtime_directory(spec_, canonical_path);
      directory && !insert_runtime_directory(*directory))
    return false;
  const bool is_copied = is_within_any_directory(canonical_path.native(), copied_directories_);
  if (!is_copied && !is_within_any_directory(canonical_path.native(), spec_.runtime_directories))
    return false;
  add_symlinks(path);
  if (is_hidden_path(spec_, canonical_path)) return false;
  if (!is_copied) return true;
  // The copy of a large directory lacks some of its files.
  auto file = open_regular_file(canonical_path);
  return !file || (is_installed(file->get()) &&
                   add_open_file(path, std::move(*file), FileRole::Support).has_value());
}

ReplicaSpec ReplicaSpecBuilder::share_copied_directories(ReplicaSpec spec) const {
  for (const std::string& directory : copied_directories_) {
    const auto is_inside = [&](const std::string& path) {
      return is_within_directory(path, directory);
    };
    if (std::ranges::none_of(spec.scratch_directories, is_inside) &&
        !contains_mount_point(directory))
      spec.runtime_directories.insert(directory);
  }
  return spec;
}

}  // namespace tocsin
