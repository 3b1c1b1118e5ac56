// The members of ReplicaSpecBuilder that follow the paths which a start uses.

#include <sys/stat.h>

#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/spec/file_classification.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/key_substitution.h"
#include "sandbox/linux/spec/spec_builder.h"

namespace tocsin {

Result<> ReplicaSpecBuilder::add_access(const PathAccess& access, Result<FileDescriptor> file) {
  using enum AccessKind;
  const auto& [path, kind, error_number] = access;
  if (is_within_any_directory(path.lexically_normal().native(), created_paths_)) return {};
  const bool is_creation =
      kind == Bind || kind == MakeDirectory || kind == Update || kind == Truncate;
  if (read_file_metadata(is_creation ? path.parent_path() : path).mode == 0) {
    add_absent_path(path);
  } else if (kind == EnterDirectory || (kind == MakeDirectory && is_installed_directory(path))) {
    add_scratch_directory(path);
  } else if (is_creation) {
    add_written_file(path, /*keeps_content=*/kind == Update);
    if (error_number == 0) created_paths_.insert(path.lexically_normal());
  } else if (kind == Read && file) {
    return add_read_file(path, std::move(*file));
  } else {
    add_empty_directory(path);
  }
  return {};
}

// The live service has created any other, and a replica's mkdir may have to succeed too.
bool ReplicaSpecBuilder::is_installed_directory(const Path& path) const {
  return S_ISDIR(read_file_metadata(path).mode) &&
         (path.parent_path() == "/" || read_creation_time_ns(path) < installation_time_ns_);
}

Result<> ReplicaSpecBuilder::add_read_file(const Path& path, FileDescriptor file) {
  const Path real_path = read_descriptor_path(file.get());
  if (is_elf_file(file.get())) {
    add_symlinks(path);  // add_library adds the file if it is mapped.
    return {};
  }
  // A package's files are no part of the build, except the scripts of an application's own.
  const bool is_in_package = add_runtime_directory(path);
  const std::optional<FileRole> role = classify_start_file(spec_, real_path, file.get());
  if (is_in_package && !is_pem_file(file.get()) &&
      (role != FileRole::Configuration || is_within_directory(real_path.native(), "/usr")))
    return {};
  if (role && !is_written_path(real_path) && !is_private_path(real_path))
    return add_open_file(path, std::move(file), *role);
  add_symlinks(path);
  add_unlisted_file(real_path);
  return {};
}

void ReplicaSpecBuilder::add_written_file(const Path& path, bool keeps_content) {
  if (path.native().find("/__pycache__") != std::string::npos) return;
  add_scratch_directory(path.parent_path());
  std::error_code error;
  const Path canonical_path =
      std::filesystem::weakly_canonical(spec_.working_directory / path, error);
  const bool is_in_package = find_runtime_directory(spec_, canonical_path).has_value();
  const auto file = spec_.files.find(canonical_path);
  // A service may rewrite its configuration in /etc.
  const bool is_data = keeps_content ? !is_within_directory(canonical_path.native(), "/etc")
                                     : file == spec_.files.end() || is_in_package;
  if (!is_data || unlisted_roles_.contains(canonical_path)) return;
  if (file != spec_.files.end() && file->second.role != FileRole::Code &&
      file->second.role != FileRole::Seed) {
    copied_bytes_ -= file->second.content.size();
    spec_.files.erase(file);
    source_metadata_.erase(canonical_path);
    spec_.hidden_paths.insert(canonical_path);
  }
  if (written_paths_.size() < kMaxReplicaFileCount) written_paths_.insert(canonical_path);
  if (is_in_package) spec_.hidden_paths.insert(canonical_path);
}

void ReplicaSpecBuilder::add_unreadable_key(const Path& path) {
  spec_.files.try_emplace(
      add_symlinks(path),
      ReplicaFile{.role = FileRole::Support, .content = make_unreadable_key(), .is_private = true});
}

bool ReplicaSpecBuilder::has_written_entry(const Path& directory) const {
  return std::ranges::any_of(written_paths_,
                             [&](const Path& path) { return path.parent_path() == directory; });
}

}  // namespace tocsin
