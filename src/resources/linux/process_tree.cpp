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

}  // namespace tocsin
