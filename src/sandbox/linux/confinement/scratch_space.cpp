#include "sandbox/linux/confinement/scratch_space.h"

#include "sandbox/linux/confinement/replica_root.h"

namespace tocsin {

namespace filesystem = std::filesystem;

ScratchSpace::ScratchSpace(const ReplicaSpec& spec) : spec_(spec) {
  for (const std::string& root : get_scratch_roots(spec)) record_directory(root);
}

void ScratchSpace::record_directory(const Path& path) {
  if (is_within_any_directory(path.native(), spec_.runtime_directories)) return;
  InitialDirectory& initial = directories_[path];
  initial.metadata = read_file_metadata(path);
  std::error_code error;
  for (const filesystem::directory_entry& entry : filesystem::directory_iterator(path, error)) {
    initial.entry_paths.insert(entry.path());
    if (!entry.is_symlink(error) && entry.is_directory(error)) record_directory(entry.path());
  }
}

Result<> ScratchSpace::restore_directory(const Path& path, const InitialDirectory& initial) const {
  const FileMetadata metadata = read_file_metadata(path);
  if (!metadata.is_same_file(initial.metadata) || metadata.mode != initial.metadata.mode) {
    return make_error("a replica replaced scratch directory={}", path.string());
  }
  std::error_code error;
  std::size_t intact_count = 0;
  std::vector<Path> created_paths;
  for (const filesystem::directory_entry& entry : filesystem::directory_iterator(path, error)) {
    // Initial files are mount points, which cannot be replaced; symlinks can.
    const auto symlink = spec_.symlinks.find(entry.path());
    if (!initial.entry_paths.contains(entry.path())) {
      created_paths.push_back(entry.path());
    } else if (symlink == spec_.symlinks.end() ||
               filesystem::read_symlink(entry.path(), error) == symlink->second) {
      ++intact_count;
    }
  }
  for (const Path& created_path : created_paths) {
    if (!error) filesystem::remove_all(created_path, error);
  }
  if (error || intact_count != initial.entry_paths.size()) {
    return make_error("cannot restore scratch directory={}", path.string());
  }
  return {};
}

Result<> ScratchSpace::restore_content() const {
  for (const auto& [path, initial] : directories_) {
    TOCSIN_RETURN_IF_ERROR(restore_directory(path, initial));
  }
  for (const auto& [path, file] : spec_.files) {
    if (file.role != FileRole::Seed) continue;
    const unsigned mode = (file.is_executable ? 0755 : 0644) & (file.is_private ? 0700 : 0777);
    TOCSIN_RETURN_IF_ERROR(write_sparse_file(path, file.content, {mode, file.sparse_size_bytes}));
  }
  for (const auto& [path, file] : spec_.data_files) {
    if (directories_.contains(Path(path).parent_path()))
      TOCSIN_RETURN_IF_ERROR(write_sparse_file(path, "", file));
  }
  return {};
}

}  // namespace tocsin
