#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>

#include "common/text.h"
#include "platform/linux/process/procfs.h"
#include "resources/linux/process_tree.h"
#include "resources/priority_boost.h"
#include "resources/system_resources.h"

namespace tocsin {
namespace {

// Against one busy task of the service on the same core, these get 97%, 90%, 50% and 25% of it.
// Background work must still finish: the attacker chooses whether a true alert needs a retry.
constexpr std::array kNiceOffsets = {-15, -10, 0, 5};

int get_initial_nice_value() {
  static const int nice_value = getpriority(PRIO_PROCESS, 0);
  return nice_value;
}

int get_nice_value(CpuPriority priority) {
  return get_initial_nice_value() + kNiceOffsets.at(static_cast<std::size_t>(priority));
}

bool set_task_priority(int thread_id, CpuPriority priority) {
  if (priority >= CpuPriority::Normal)
    return setpriority(PRIO_PROCESS, thread_id, get_nice_value(priority)) == 0;
  if (get_initial_nice_value() != 0 ||
      (sched_getscheduler(thread_id) & ~SCHED_RESET_ON_FORK) != SCHED_OTHER)
    return false;
  // sched(7): SCHED_RESET_ON_FORK resets a negative nice value to 0 in new tasks.
  const sched_param parameters{};
  return sched_setscheduler(thread_id, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters) == 0 &&
         setpriority(PRIO_PROCESS, thread_id, get_nice_value(priority)) == 0;
}

// Another weight is the operator's choice.
void set_cgroup_weight(CpuPriority priority) {
  constexpr ByteView kNormalWeight = "100\n";
  constexpr ByteView kUrgentWeight = "1000\n";
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  const char* path = std::getenv("TOCSIN_CPU_WEIGHT_FILE");
  const bool is_urgent = priority == CpuPriority::Urgent;
  if (path != nullptr &&
      read_file(path).value_or("") == (is_urgent ? kNormalWeight : kUrgentWeight))
    std::ignore = write_file(path, is_urgent ? kUrgentWeight : kNormalWeight);
}

}  // namespace

bool set_thread_priority(CpuPriority priority) { return set_task_priority(0, priority); }

bool set_process_priority(CpuPriority priority) {
  return std::ranges::count_if(list_thread_ids(getpid()), [&](int thread_id) {
           return set_task_priority(thread_id, priority);
         }) > 0;
}

bool set_group_priority(CpuPriority priority) {
  set_cgroup_weight(priority);
  if (getsid(0) != getpid()) return true;
  // sched(7). Without CAP_SYS_ADMIN, the whole machine may write such a file once in 100 ms.
  const FileDescriptor file(open("/proc/self/autogroup", O_WRONLY | O_CLOEXEC));
  const std::string text = std::to_string(get_nice_value(priority));
  return !file.is_valid() || write(file.get(), text.data(), text.size()) >= 0 || errno != EAGAIN;
}

PriorityBoost::PriorityBoost(int process_id) {
  if (process_id <= 0) return;
  // An agent that was killed during a boost has left the raised value.
  const int nice_value = getpriority(PRIO_PROCESS, process_id);
  if ((nice_value == get_nice_value(CpuPriority::Normal) ||
       nice_value == get_nice_value(CpuPriority::Urgent)) &&
      set_task_priority(process_id, CpuPriority::Urgent))
    process_id_ = process_id;
}

PriorityBoost::~PriorityBoost() {
  if (process_id_ != 0 &&
      getpriority(PRIO_PROCESS, process_id_) == get_nice_value(CpuPriority::Urgent))
    set_task_priority(process_id_, CpuPriority::Normal);
}

void request_short_time_slice() {
  // struct sched_attr of sched_setattr(2), whose kernel header conflicts with <sched.h>.
  struct {
    std::uint32_t size = sizeof(*this), policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t nice_value = getpriority(PRIO_PROCESS, 0);
    std::uint32_t static_priority = 0;
    std::uint64_t runtime_ns = 100'000, deadline_ns = 0, period_ns = 0;
  } attributes;
  if (sched_getscheduler(0) == SCHED_OTHER) syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void withhold_priority_privilege() {
  prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_LOWER, CAP_SYS_NICE, 0, 0);
}

// The helper, its confined child and each sandbox of that child lead a process group, which no task
// of a replica can leave.
void set_helper_priority(int process_id, CpuPriority priority) {
  const int nice_value = get_nice_value(priority);
  for (const int owner_id : list_child_ids(process_id)) {
    setpriority(PRIO_PGRP, owner_id, nice_value);
    for (const int init_id : list_child_ids(owner_id)) setpriority(PRIO_PGRP, init_id, nice_value);
  }
}

Duration read_helper_cpu_time(int process_id) {
  // The numbers of proc_pid_stat(5). The name, field 2, can contain any character.
  enum Field : std::uint8_t { State = 3, ChildUserTime = 16, ChildSystemTime = 17 };
  const Duration tick = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
  Duration total{};
  for (const int member_id : list_process_tree(process_id)) {
    total += read_process_cpu_time(member_id);
    const Bytes text = read_file(fmt::format("/proc/{}/stat", member_id)).value_or("");
    const auto fields = split_words(ByteView(text).substr(text.rfind(')') + 1), " ");
    if (fields.size() <= ChildSystemTime - State) continue;
    for (const Field field : {ChildUserTime, ChildSystemTime})
      total += tick * std::stoll(fields[field - State]);
  }
  return total;
}

Duration read_own_cpu_time() { return read_process_cpu_time(getpid()); }

}  // namespace tocsin
