#include "drill/machine.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <numeric>

#include "platform/namespaces.h"
#include "platform/replica_network.h"

namespace tocsin::drill {

Result<> enter_private_network() {
  if (unshare(CLONE_NEWNET | CLONE_NEWNS) != 0) {
    const UserIdentity identity = get_effective_identity();
    if (unshare(CLONE_NEWUSER | CLONE_NEWNET | CLONE_NEWNS) != 0) {
      return make_system_error("cannot create user, network and mount namespaces");
    }
    TOCSIN_RETURN_IF_ERROR(map_own_identity(identity, identity));
  }
  TOCSIN_RETURN_IF_ERROR(isolate_mount_propagation());
  return enable_loopback_interface();
}

Result<> sync_file_system(const Path& directory) {
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid() || syncfs(descriptor.get()) != 0) {
    return make_system_error("cannot sync the file system of {}", directory.string());
  }
  return {};
}

CpuTimes read_cpu_times() {
  // proc(5): user, nice, system, idle, iowait, irq, softirq, steal.
  std::array<std::uint64_t, 8> ticks{};
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  for (std::uint64_t& value : ticks) file >> value;
  return {std::reduce(ticks.begin(), ticks.end()), ticks[3] + ticks[4], ticks[7]};
}

double read_memory_mib(const Path& path, const std::string& field) {
  const std::string text = read_file(path).value_or("");
  const std::string prefix = "\n" + field + ":";
  const std::size_t offset = text.find(prefix);
  return offset == std::string::npos ? 0 : std::stod(text.substr(offset + prefix.size())) / 1024;
}

ProcessTable::ProcessTable() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    if (std::isdigit(entry.path().filename().native().front()) == 0) continue;
    // The line starts with "PID (NAME) STATE PARENT_PID".
    const std::string line = read_file(entry.path() / "stat").value_or("");
    const std::size_t name_start = line.find('(') + 1;
    const std::size_t name_end = line.rfind(')');
    if (name_end == std::string::npos) continue;
    processes_by_parent_.emplace(
        std::stoi(line.substr(name_end + 4)),
        Process{std::stoi(line), line.substr(name_start, name_end - name_start)});
  }
}

std::vector<int> ProcessTable::list_agent_processes(int agent_id) const {
  std::vector<int> process_ids{agent_id};
  for (std::size_t index = 0; index < process_ids.size(); ++index) {
    for (auto [child, end] = processes_by_parent_.equal_range(process_ids[index]); child != end;
         ++child) {
      if (child->second.name.starts_with("tocsin")) process_ids.push_back(child->second.id);
    }
  }
  return process_ids;
}

}  // namespace tocsin::drill
