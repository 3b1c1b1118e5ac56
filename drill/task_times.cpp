#include "drill/task_times.h"

#include <unistd.h>

#include <sstream>
#include <vector>

#include "platform/files.h"

namespace tocsin::drill {
namespace {

constexpr std::string_view kChildPrefix = "child of ";
// proc_pid_stat(5): the fields from state (3) to stime (15) precede cutime and cstime.
constexpr int kSkippedStatFieldCount = 13;

std::istringstream open_proc_file(const Path& path) {
  return std::istringstream(read_file(path).value_or(""));
}

std::string get_child_program(const std::string& program) {
  return program.starts_with(kChildPrefix) ? program : std::string(kChildPrefix) + program;
}

void add_process_times(int process_id, const std::string& parent_program, TaskTimesById& times) {
  const Path directory = fmt::format("/proc/{}", process_id);
  const std::string status = read_file(directory / "stat").value_or("");
  const std::size_t name_end = status.rfind(')');
  if (name_end == std::string::npos) return;
  const std::size_t name_start = status.find('(') + 1;
  const std::string name = status.substr(name_start, name_end - name_start);
  const std::string program = name.starts_with("tocsin") ? name : get_child_program(parent_program);

  std::istringstream fields(status.substr(name_end + 1));
  std::string skipped_field;
  for (int index = 0; index < kSkippedStatFieldCount; ++index) fields >> skipped_field;
  std::int64_t user_ticks = 0;
  std::int64_t system_ticks = 0;
  fields >> user_ticks >> system_ticks;
  times[-process_id] = {
      get_child_program(program),
      Duration(std::chrono::seconds(user_ticks + system_ticks)) / sysconf(_SC_CLK_TCK)};

  std::error_code error;
  for (std::filesystem::directory_iterator task(directory / "task", error), end;
       !error && task != end; task.increment(error)) {
    std::int64_t cpu_ns = 0;
    std::int64_t run_queue_ns = 0;
    if (!(open_proc_file(task->path() / "schedstat") >> cpu_ns >> run_queue_ns)) continue;
    times[std::stoi(task->path().filename())] = {program, Duration(cpu_ns), Duration(run_queue_ns)};
    std::istringstream children = open_proc_file(task->path() / "children");
    for (int child_id = 0; children >> child_id;) add_process_times(child_id, program, times);
  }
}

}  // namespace

TaskTimesById read_task_times(int root_process_id) {
  TaskTimesById times;
  add_process_times(root_process_id, "tocsin", times);
  return times;
}

std::map<std::string, TaskTimes> subtract_task_times(const TaskTimesById& end,
                                                     const TaskTimesById& start) {
  std::map<std::string, TaskTimes> totals;
  for (const auto& [id, times] : end) {
    TaskTimes& total = totals[times.program];
    total.cpu_time += times.cpu_time;
    total.run_queue_time += times.run_queue_time;
  }
  for (const auto& [id, times] : start) {
    if (const auto entry = end.find(id); entry != end.end()) {
      TaskTimes& total = totals[entry->second.program];
      total.cpu_time -= times.cpu_time;
      total.run_queue_time -= times.run_queue_time;
    } else if (id < 0 || start.contains(-id)) {
      // The whole life of a reaped process is now part of its parent's children.
      totals[get_child_program(times.program)].cpu_time -= times.cpu_time;
    }
  }
  return totals;
}

}  // namespace tocsin::drill
