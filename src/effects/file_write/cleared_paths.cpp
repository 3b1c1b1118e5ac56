#include "effects/file_write/cleared_paths.h"

#include "effects/directories.h"

namespace tocsin {

void ClearedPaths::Group::add_member(std::string_view member, std::string_view relative_path) {
  if (members.empty()) prefix = suffix = relative_path;
  members.emplace(member);
  while (!relative_path.starts_with(prefix)) prefix.pop_back();
  while (!relative_path.ends_with(suffix)) suffix.erase(0, 1);
}

bool ClearedPaths::Group::matches_path(std::string_view relative_path,
                                       std::size_t min_count) const {
  return members.size() >= min_count && relative_path.starts_with(prefix) &&
         relative_path.ends_with(suffix);
}

void ClearedPaths::add_path(std::string_view path) {
  constexpr std::size_t kEntryBytes = 256;
  if ((total_bytes_ += 2 * path.size() + kEntryBytes) > kMaxTotalBytes) *this = {};
  const std::string parent(get_parent_directory(path));
  const std::string grandparent(get_parent_directory(parent));
  files_by_parent_[parent].add_member(path, path.substr(parent.size()));
  directories_by_parent_[grandparent].add_member(parent, path.substr(grandparent.size()));
}

bool ClearedPaths::has_path(std::string_view path) const {
  const std::string_view parent = get_parent_directory(path);
  const std::string_view grandparent = get_parent_directory(parent);
  const auto files = files_by_parent_.find(parent);
  const auto directories = directories_by_parent_.find(grandparent);
  return (files != files_by_parent_.end() &&
          (files->second.members.contains(path) ||
           files->second.matches_path(path.substr(parent.size()), kMinFileCount))) ||
         (directories != directories_by_parent_.end() &&
          directories->second.matches_path(path.substr(grandparent.size()), kMinDirectoryCount));
}

}  // namespace tocsin
