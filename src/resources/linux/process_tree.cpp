#include "resources/linux/process_tree.h"

#include <fmt/core.h>

#include <iterator>
#include <sstream>

#include "platform/files.h"

namespace tocsin {

std::vector<int> list_thread_ids(int process_id) {
  std::vector<int> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process_id), error);
       entry != end(entry); entry.increment(error)) {
    thread_ids.push_back(std::stoi(entry->path().filename()));
  }
  return thread_ids;
}

std::vector<int> list_child_ids(int thread_id) {
  std::istringstream text(
      read_file(fmt::format("/proc/{0}/task/{0}/children", thread_id)).value_or(""));
  return {std::istream_iterator<int>(text), {}};
}

std::vector<int> list_process_tree(int process_id) {
  std::vector<int> process_ids{process_id};
  for (std::size_t index = 0; index < process_ids.size(); ++index) {
    for (const int thread_id : list_thread_ids(process_ids[index])) {
      const std::vector<int> child_ids = list_child_ids(thread_id);
      process_ids.insert(process_ids.end(), child_ids.begin(), child_ids.end());
    }
  }
  return process_ids;
}

}  // namespace tocsin
