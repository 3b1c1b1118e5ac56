#include "supervisor/linux/unit_control_group.h"

#include "common/text.h"

namespace tocsin {

Path find_control_group_directory() {
  for (const std::string& line : split_words(read_file("/proc/self/cgroup").value_or(""), "\n")) {
    if (line.starts_with("0::")) return "/sys/fs/cgroup" + line.substr(3);
  }
  return {};
}

std::vector<int> list_unit_processes() {
  const Path directory = find_control_group_directory();
  if (directory.empty()) return {};
  std::vector<int> process_ids;
  // With Delegate=, the unit's commands run in a subgroup.
  for (const char* name : {"cgroup.procs", ".control/cgroup.procs"}) {
    for (const std::string& number : split_words(read_file(directory / name).value_or(""), "\n"))
      process_ids.push_back(std::atoi(number.c_str()));
  }
  return process_ids;
}

}  // namespace tocsin
