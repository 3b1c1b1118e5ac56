#include "sandbox/linux/spec/spec_builder.h"

#include <sys/stat.h>

#include <deque>

#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/file_classification.h"
#include "sandbox/linux/spec/host_paths.h"

namespace tocsin {
namespace {

namespace filesystem = std::filesystem;

constexpr std::size_t kMaxAbsentPathCount = 2048;
constexpr int kMaxSymlinkCount = 40;

}  // namespace

Path ReplicaSpecBuilder::add_symlinks(const Path& path) {
  const Path absolute_path = spec_.working_directory / path;
  std::deque<Path> components(absolute_path.begin(), absolute_path.end());
  Path resolved;
  for (int link_count = 0; !components.empty();) {
    const Path component = std::move(components.front());
    components.pop_front();
    if (component.empty() || component == ".") continue;
    const Path next = component == ".." ? resolved.parent_path() : resolved / component;
    std::error_code error;
    const Path target = is_kernel_path(next) ? Path() : filesystem::read_symlink(next, error);
    if (target.empty() || ++link_count > kMaxSymlinkCount) {
      if (error == std::errc::invalid_argument) spec_.symlinks.erase(next);  // Not a symlink now.
      resolved = next;
    } else {
      spec_.files.erase(next);
      spec_.symlinks[next] = target;
      components.insert(components.begin(), target.begin(), target.end());
    }
  }
  return resolved;
}

Result<> ReplicaSpecBuilder::insert_file(const Path& destination, FileDescriptor file,
                                         FileRole role) {
  if (is_kernel_path(destination)) {
    return make_error("path={} cannot be part of a replica", destination.string());
  }
  const FileMetadata metadata = read_file_metadata(file.get());
  const auto existing = spec_.files.find(destination);
  const bool is_new_code = role == FileRole::Code && source_metadata_[destination] != metadata;
  if (existing != spec_.files.end() && role != FileRole::Seed && !is_new_code) {
    existing->second.role = std::min(existing->second.role, role);
    return {};
  }
  if (is_within_any_directory(read_descriptor_path(file.get()), private_paths_)) {
    return make_error("path={} is private to the agent", destination.string());
  }
  const bool is_copied = role == FileRole::Seed ||
                         (metadata.size_bytes <= kMaxSnapshotBytes && !is_elf_file(file.get()));
  if (spec_.files.size() >= kMaxReplicaFileCount ||
      (is_copied && metadata.size_bytes > kMaxCopiedFileBytes - copied_bytes_)) {
    return make_error("with path={} a replica exceeds max_file_count={} or max_copied_bytes={}",
                      destination.string(), kMaxReplicaFileCount, kMaxCopiedFileBytes);
  }
  ReplicaFile entry{role, (metadata.mode & 0111) != 0};
  entry.is_private = (metadata.mode & S_IROTH) == 0;
  if (struct stat status{}; entry.is_private && fstat(file.get(), &status) == 0) {
    entry.owner_id = status.st_uid;
    entry.reader_group_id = (status.st_mode & S_IRGRP) != 0 ? status.st_gid : 0;
  }
  if (is_copied) {
    TOCSIN_ASSIGN_OR_RETURN(content, read_open_file(file.get(), 0, metadata.size_bytes));
    copied_bytes_ += content.size();
    entry.content = std::move(content);
  } else {
    entry.descriptor = std::make_shared<const FileDescriptor>(std::move(file));
  }
  spec_.files[destination] = std::move(entry);
  spec_.unlisted_files.erase(destination);
  spec_.data_files.erase(destination);
  if (role != FileRole::Seed) source_metadata_[destination] = metadata;
  // A new file in a directory of /etc may be one that the service includes.
  if (role == FileRole::Support) {
    source_metadata_[destination.parent_path()] = read_file_metadata(destination.parent_path());
  }
  return {};
}

bool ReplicaSpecBuilder::is_installed(int descriptor) const {
  return is_installed_file(descriptor, spec_.user_id, installation_time_ns_);
}

bool ReplicaSpecBuilder::is_deployed(int descriptor) const {
  return is_installed_file(descriptor, spec_.user_id, deployment_time_ns_);
}

bool ReplicaSpecBuilder::is_current(bool keeps_data_files) const {
  std::error_code error;
  return std::all_of(source_metadata_.begin(), source_metadata_.end(),
                     [&](const auto& file) {
                       return read_file_metadata(file.first) == file.second ||
                              (keeps_data_files && may_hold_data(spec_, file.first));
                     }) &&
         std::all_of(spec_.symlinks.begin(), spec_.symlinks.end(), [&](const auto& link) {
           return filesystem::read_symlink(link.first, error) == link.second;
         });
}

std::string ReplicaSpecBuilder::find_file_path(const std::string& path,
                                               const FileMetadata& metadata) const {
  if (spec_.files.contains(path)) return path;
  const auto entry = std::ranges::find_if(source_metadata_, [&](const auto& source) {
    return source.second.is_same_file(metadata) && spec_.files.contains(source.first);
  });
  return entry == source_metadata_.end() ? path : entry->first;
}

bool ReplicaSpecBuilder::has_file_version(const Path& path, const FileMetadata& metadata) const {
  const auto entry = source_metadata_.find(path);
  return entry != source_metadata_.end() && entry->second == metadata;
}

Result<bool> ReplicaSpecBuilder::refresh_files() {
  std::map<std::string, Path> links_by_old_target;
  for (const auto& [link, old_target] : spec_.symlinks) {
    std::error_code error;
    if (filesystem::read_symlink(link, error) != old_target && !error) {
      links_by_old_target[filesystem::weakly_canonical(Path(link).parent_path() / old_target,
                                                       error)] = link;
    }
  }
  std::map<std::string, Path> sources_by_outdated_path;
  for (const auto& [path, file] : spec_.files) {
    if (file.role == FileRole::Seed) continue;
    if (!has_file_version(path, read_file_metadata(path))) sources_by_outdated_path[path] = path;
    for (const auto& [old_target, link] : links_by_old_target) {
      if (is_within_directory(path, old_target))
        sources_by_outdated_path[path] = link.native() + path.substr(old_target.size());
    }
  }
  bool has_build_changed = false;
  for (const auto& [path, source] : sources_by_outdated_path) {
    const auto outdated = spec_.files.extract(path);
    if (!outdated) continue;
    copied_bytes_ -= outdated.mapped().content.size();
    source_metadata_.erase(path);
    has_build_changed |= outdated.mapped().role != FileRole::Support;
    if (auto file = open_regular_file(source))
      TOCSIN_RETURN_IF_ERROR(replace_file(source, std::move(*file), outdated.mapped().role));
  }
  return has_build_changed;
}

bool ReplicaSpecBuilder::remove_deleted_entries(const Path& directory) {
  std::error_code error;
  const Path parent = filesystem::canonical(directory, error);
  const auto is_deleted = [&](const Path& path) {
    return path.parent_path() == parent &&
           filesystem::symlink_status(path, error).type() == filesystem::file_type::not_found;
  };
  const std::size_t file_count = std::erase_if(spec_.files, [&](const auto& entry) {
    const auto& [path, file] = entry;
    return file.role != FileRole::Code && file.role != FileRole::Seed && is_deleted(path) &&
           source_metadata_.erase(path) != 0;
  });
  return file_count + std::erase_if(spec_.symlinks,
                                    [&](const auto& link) { return is_deleted(link.first); }) >
         0;
}

void ReplicaSpecBuilder::redirect_file(const Path& path, const Path& target) {
  if (spec_.files.erase(path) != 0) spec_.symlinks[path] = target;
}

Result<> ReplicaSpecBuilder::add_open_file(const Path& path, FileDescriptor file, FileRole role) {
  const Path canonical_path = add_symlinks(path);
  if (is_adding_listed_files_) {
    const auto existing = spec_.files.find(canonical_path);
    unlisted_roles_.try_emplace(canonical_path, existing == spec_.files.end()
                                                    ? std::nullopt
                                                    : std::optional(existing->second.role));
  } else if (const auto entry = unlisted_roles_.find(canonical_path);
             entry != unlisted_roles_.end()) {
    entry->second = std::min(entry->second.value_or(role), role);
  }
  return insert_file(canonical_path, std::move(file), role);
}

Result<> ReplicaSpecBuilder::replace_file(const Path& path, FileDescriptor file, FileRole role) {
  const Path canonical_path = add_symlinks(path);
  if (const auto entry = spec_.files.extract(canonical_path))
    copied_bytes_ -= entry.mapped().content.size();
  return insert_file(canonical_path, std::move(file), role);
}

Result<> ReplicaSpecBuilder::add_file(const Path& path, FileRole role) {
  TOCSIN_ASSIGN_OR_RETURN(file, open_regular_file(spec_.working_directory / path));
  return add_open_file(path, std::move(file), role);
}

bool ReplicaSpecBuilder::is_private_path(const Path& path) const {
  return is_within_any_directory(path.native(), private_paths_);
}

void ReplicaSpecBuilder::add_scratch_directory(const Path& path) {
  const Path directory = add_symlinks(path);
  if (directory == "/" || is_kernel_path(directory)) return;
  spec_.scratch_directories.insert(directory);
  add_directory_mode(directory, directory);
}

void ReplicaSpecBuilder::add_directory_mode(const Path& directory, const Path& source) {
  const unsigned mode = read_file_metadata(source).mode;
  if (S_ISDIR(mode) && directory != "/" && !is_kernel_path(directory) &&
      !is_within_any_directory(source.native(), private_paths_) &&
      spec_.directory_modes.size() < kMaxReplicaFileCount) {
    spec_.directory_modes.try_emplace(directory, mode & 01777);
  }
}

void ReplicaSpecBuilder::add_empty_directory(const Path& path) {
  if (spec_.directory_modes.contains(path) || !S_ISDIR(read_file_metadata(path).mode)) return;
  const Path directory = add_symlinks(path);
  add_directory_mode(directory, directory);
  if (is_in_state_directory(directory)) add_scratch_directory(directory);
}

void ReplicaSpecBuilder::add_absent_path(const Path& path) {
  if (spec_.absent_paths.size() < kMaxAbsentPathCount) spec_.absent_paths.insert(path);
}

void ReplicaSpecBuilder::add_start_gap(const ReplicaGap& gap) {
  if (spec_.consulted_paths.size() < kMaxAbsentPathCount) spec_.consulted_paths.insert(gap.name);
}

void ReplicaSpecBuilder::add_unlisted_file(const Path& path) {
  if (spec_.unlisted_files.size() < kMaxAbsentPathCount && !spec_.files.contains(path) &&
      !is_optional_file(path)) {
    spec_.unlisted_files.insert(path);
  }
}

}  // namespace tocsin
