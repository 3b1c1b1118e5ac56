#include "observer/linux/cgroup_processes.h"

#include <sys/stat.h>

#include "common/text.h"

namespace tocsin {

std::vector<int> list_cgroup_processes(const Path& directory) {
  std::vector<int> process_ids;
  for (const std::string& line :
       split_words(read_file(directory / "cgroup.procs").value_or(""), "\n")) {
    if (const int process_id = std::stoi(line); process_id != 0) process_ids.push_back(process_id);
  }
  // Each child cgroup adds a link to its parent. Listing the control files costs ten times as much.
  constexpr nlink_t kLeafLinkCount = 2;
  struct stat status {};
  if (stat(directory.c_str(), &status) == 0 && status.st_nlink == kLeafLinkCount)
    return process_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    std::error_code ignored_error;
    if (!entry->is_directory(ignored_error)) continue;
    const std::vector<int> child_ids = list_cgroup_processes(entry->path());
    process_ids.insert(process_ids.end(), child_ids.begin(), child_ids.end());
  }
  return process_ids;
}

}  // namespace tocsin
