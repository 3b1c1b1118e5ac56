#pragma once

#include <deque>
#include <string>
#include <vector>

#include "observer/linux/process_scan.h"
#include "platform/linux/process/process_control.h"
#include "process_hooks/linux/kernel_abi.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// How a server was started, and so how its replicas are.
struct Launch {
  ProgramInvocation command;  // Without the variables that differ for each run of a unit.
  std::string working_directory;
  std::uint32_t user_id = 0;  // At the execve. The process can forge them, so they grant nothing.
  std::uint32_t group_id = 0;
  std::vector<ActivatedSocket> activated_sockets{};

  bool operator==(const Launch&) const = default;
};

[[nodiscard]] std::vector<std::string> get_exec_arguments(const ExecEvent& event);
// systemd gives each run of a unit its own. Empty if the environment has none.
[[nodiscard]] std::string get_invocation_id(const ExecEvent& event);

// Finds the launch of a running process. Servers such as Redis and nginx overwrite their arguments
// and environment with a title, so the first of these sources that is complete counts:
// 1. the execve, if it was observed;
// 2. /proc/ID/cmdline, if the pointers of argv still match it;
// 3. the unit's ExecStart=, if it names the process's program;
// 4. the copies to which argv points;
// 5. the unit's ExecStart=, which is then a wrapper;
// 6. the command that the title repeats.
class LaunchHistory {
 public:
  // `unit` may be empty.
  explicit LaunchHistory(std::string unit) : unit_(std::move(unit)) {}

  // Keeps the latest kMaxExecCount.
  void record_exec(const ExecEvent& event);
  [[nodiscard]] Result<Launch> find_launch(const ServiceProcess& process) const;

 private:
  static constexpr std::size_t kMaxExecCount = 64;

  [[nodiscard]] Launch recover_launch(const ServiceProcess& process,
                                      const std::string& executable) const;

  std::string unit_;
  std::deque<std::pair<std::uint64_t, Launch>> launches_;  // By arguments_address, latest first.
};

}  // namespace tocsin
