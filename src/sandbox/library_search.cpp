#include "sandbox/library_search.h"

#include <utility>

namespace tocsin {

std::vector<std::string> find_nearest_libraries(
    const std::vector<std::string>& roots, const std::function<bool(const Path&)>& may_search,
    const std::function<Path(const Path&)>& find_library) {
  constexpr int kMaxDepth = 3;
  constexpr std::size_t kMaxEntryCount = 2048;
  constexpr std::size_t kMaxLibraryCount = 128;
  std::vector<std::string> libraries;
  std::vector<Path> directories;
  std::size_t visited_entry_count = 0;
  const auto scan_directory = [&](const Path& directory) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
         entry.increment(error)) {
      if (++visited_entry_count > kMaxEntryCount || libraries.size() >= kMaxLibraryCount) return;
      if (entry->is_directory(error)) {
        directories.push_back(entry->path());
      } else if (const Path library = find_library(entry->path()); !library.empty()) {
        libraries.push_back(library.string());
      }
    }
  };
  for (const std::string& root : roots) {
    if (!may_search(root)) continue;
    const std::size_t previous_count = libraries.size();
    directories = {root};
    for (int depth = 0; depth < kMaxDepth && libraries.size() == previous_count; ++depth) {
      for (const Path& directory : std::exchange(directories, {})) scan_directory(directory);
    }
  }
  return libraries;
}

}  // namespace tocsin
