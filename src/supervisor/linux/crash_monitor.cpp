#include "supervisor/linux/crash_monitor.h"

#include <sys/syscall.h>

#include <csignal>

#include "platform/clock.h"
#include "platform/linux/process/procfs.h"
#include "sandbox/linux/replay/fault_analysis.h"

namespace tocsin {
namespace {

// A crash handler may fault again, or raise the signal again.
constexpr Duration kMinReportInterval = std::chrono::seconds(1);
// A handler that leaves with siglongjmp never calls rt_sigreturn.
constexpr int kMaxHandlerSyscallStopCount = 64;

}  // namespace

std::optional<ServiceCrash> CrashMonitor::observe_signal(const TaskEvent& event) {
  const auto fault = analyze_fault(event);
  if (!fault) return std::nullopt;
  const ServiceCrash crash{get_current_time(), read_status_number(event.task_id, "Tgid"),
                           fault->signal_number, fault->transfer};
  if (crash.transfer || crash.signal_number == SIGABRT ||
      !has_signal_handler(event.task_id, crash.signal_number)) {
    return record_crash(crash);
  }
  handled_faults_by_task_[event.task_id] = {crash};
  return std::nullopt;
}

std::optional<ServiceCrash> CrashMonitor::observe_termination(int task_id) {
  std::optional<ServiceCrash> crash;
  std::erase_if(handled_faults_by_task_, [&](const auto& entry) {
    const ServiceCrash& candidate = entry.second.crash;
    if (get_current_time() - candidate.time > kMaxHandlerTime) return true;
    if (candidate.process_id == task_id) crash = candidate;
    return candidate.process_id == task_id;
  });
  return crash && !crash_times_by_process_.contains(task_id) ? record_crash(*crash) : std::nullopt;
}

void CrashMonitor::observe_syscall_stop(int task_id, const Registers& registers) {
  const auto entry = handled_faults_by_task_.find(task_id);
  if (entry == handled_faults_by_task_.end()) return;
  ++entry->second.syscall_stop_count;
  if (registers.orig_rax == SYS_rt_sigreturn) handled_faults_by_task_.erase(entry);
}

bool CrashMonitor::is_following(int task_id) const {
  const auto entry = handled_faults_by_task_.find(task_id);
  return entry != handled_faults_by_task_.end() &&
         entry->second.syscall_stop_count < kMaxHandlerSyscallStopCount;
}

std::optional<ServiceCrash> CrashMonitor::record_crash(const ServiceCrash& crash) {
  const auto [previous, is_first] =
      crash_times_by_process_.try_emplace(crash.process_id, crash.time);
  if (!is_first && !crash.transfer && crash.time - previous->second < kMinReportInterval)
    return std::nullopt;
  previous->second = crash.time;
  return crash;
}

}  // namespace tocsin
