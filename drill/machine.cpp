#include "drill/machine.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <numeric>

#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/network/replica_network.h"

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

void raise_own_priority() {
  // sched(7): SCHED_RESET_ON_FORK resets a negative nice value to 0 in children.
  const sched_param parameters{};
  if (sched_getscheduler(0) != SCHED_OTHER || getpriority(PRIO_PROCESS, 0) != 0) return;
  if (sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters) == 0)
    setpriority(PRIO_PROCESS, 0, PRIO_MIN);
}

Result<> sync_file_system(const Path& directory) {
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid() || syncfs(descriptor.get()) != 0) {
    return make_system_error("cannot sync the file system of {}", directory.string());
  }
  return {};
}

int count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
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

std::vector<int> list_agent_processes(int agent_id) {
  std::vector<int> process_ids{agent_id};
  for (std::size_t index = 0; index < process_ids.size(); ++index) {
    std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", process_ids[index]));
    for (int child_id = 0; children >> child_id;) {
      const std::string name = read_file(fmt::format("/proc/{}/comm", child_id)).value_or("");
      if (name.starts_with("tocsin")) process_ids.push_back(child_id);
    }
  }
  return process_ids;
}

}  // namespace tocsin::drill
