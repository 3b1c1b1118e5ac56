#include "effects/runtime_hooks/linux/runtime_check.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>

#include "effects/runtime_hooks/linux/hook_request.h"
#include "effects/runtime_hooks/linux/library_injection.h"
#include "platform/clock.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPolicyLifetime = std::chrono::milliseconds(hooks::kPolicyLifetimeMs);
constexpr Duration kProgressInterval = 2ms;
// A process that computes for longer gets its hooks when it next waits for input.
constexpr Duration kMaxFollowingDelay = 2s;
// Each thread that does not belong to the runtime can use some attempts.
constexpr int kMaxAttemptCount = 256;

enum class ProcessState : std::uint8_t { Followed, Injecting, Hooked, Failed, Unrelated };

struct Process {
  ProcessState state = ProcessState::Followed;
  std::optional<LibraryInjection> injection{};
  int attempt_count = 0;
  std::string failure{};
};

// An interrupted poll continues as restart_syscall. So do a sleep and a futex wait, whose second
// arguments are no small count.
bool is_restarted_poll(const Registers& registers) {
  return registers.orig_rax == SYS_restart_syscall && registers.rsi > 0 &&
         registers.rsi < FUTEX_PRIVATE_FLAG && registers.rsi != FUTEX_WAIT_BITSET;
}

bool is_input_call(int task_id, const Registers& registers) {
  switch (registers.orig_rax) {
    case SYS_accept:
    case SYS_accept4:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
    case SYS_epoll_wait:
    case SYS_listen:
    case SYS_poll:
    case SYS_ppoll:
    case SYS_pselect6:
    case SYS_recvfrom:
    case SYS_recvmmsg:
    case SYS_recvmsg:
    case SYS_select:
      return true;
    case SYS_read: {
      const std::string target = read_task_link(task_id, fmt::format("fd/{}", registers.rdi));
      return target.starts_with("socket:") || target.starts_with("pipe:");
    }
    default:
      return false;
  }
}

class RuntimeCheck final : public LiveCheck {
 public:
  RuntimeCheck(const RuntimeDescription& runtime, Handlers handlers)
      : runtime_(runtime), handlers_(std::move(handlers)) {}

  void set_filters(const EffectFilters& filters, const ReplicaSpec& build) override {
    if (runtime_.make_allowance) is_allowed_ = runtime_.make_allowance(build);
    program_name_ = Path(build.program).filename();
    if (filters == filters_) return;
    filters_ = filters;
    update_time_ = get_current_time();
    has_stale_policies_ = count_processes(ProcessState::Hooked) > 0;
    is_following_ = !filters.empty();
  }

  bool handle_event(const TaskEvent& event) override {
    const int task_id = event.task_id;
    if (event.is_termination()) {
      remove_task(task_id);
      return false;
    }
    if (event.kind == TaskEventKind::Exec) {
      remove_task(event.value);
      remove_task(task_id);
    }
    Process& process = add_task(task_id);
    if (event.is_task_creation()) add_child(event, process);
    if (event.kind == TaskEventKind::Syscall) return handle_system_call(task_id, process);
    const auto request = event.kind == TaskEventKind::Signal
                             ? HookRequest::read_request(event, runtime_.type)
                             : std::nullopt;
    if (request) answer_request(*request, task_id);
    return request.has_value();
  }

  [[nodiscard]] bool needs_system_call_stops(int task_id) const override {
    const auto task = process_ids_.find(task_id);
    if (task == process_ids_.end()) return false;
    const ProcessState state = processes_.at(task->second).state;
    return state == ProcessState::Injecting ||
           (state == ProcessState::Followed && !filters_.empty());
  }

  void advance_state(const std::set<int>& task_ids) override {
    if (task_ids.size() != process_ids_.size() || is_following_) {
      for (const auto& [task_id, process_id] : std::map(process_ids_)) {
        if (!task_ids.contains(task_id)) remove_task(task_id);
      }
      for (const int task_id : task_ids) {
        const bool is_new = !process_ids_.contains(task_id);
        if (add_task(task_id).state == ProcessState::Followed && is_new) interrupt_task(task_id);
      }
    }
    const Duration elapsed = get_current_time() - update_time_;
    has_stale_policies_ &= elapsed < kPolicyLifetime;
    // A followed task that sleeps is in no input call, and stops before its next one.
    is_following_ = is_following_ && elapsed < kMaxFollowingDelay &&
                    std::ranges::any_of(task_ids, [&](int task_id) {
                      return needs_system_call_stops(task_id) && read_task_state(task_id) != 'S';
                    });
  }

  [[nodiscard]] Duration get_poll_timeout() const override {
    return is_following_ || has_stale_policies_ ? kProgressInterval : Duration::max();
  }

  [[nodiscard]] bool is_pending() const override {
    return is_following_ || has_stale_policies_ || count_processes(ProcessState::Injecting) > 0;
  }

  [[nodiscard]] std::map<BugId, std::string> list_failures() const override {
    std::map<BugId, std::string> failures;
    for (const auto& [process_id, process] : processes_) {
      if (process.state != ProcessState::Failed) continue;
      for (const auto& [bug_id, profile] : filters_) failures.emplace(bug_id, process.failure);
    }
    return failures;
  }

 private:
  [[nodiscard]] std::ptrdiff_t count_processes(ProcessState state) const {
    return std::ranges::count_if(processes_,
                                 [&](const auto& entry) { return entry.second.state == state; });
  }

  [[nodiscard]] bool maps_runtime(int task_id) const {
    return std::ranges::any_of(read_memory_mappings(task_id), [&](const MemoryMapping& mapping) {
      return mapping.is_executable && runtime_.is_runtime_module(mapping.path);
    });
  }

  Process& add_task(int task_id) {
    const auto [task, is_new_task] = process_ids_.try_emplace(task_id);
    if (is_new_task) task->second = read_status_number(task_id, "Tgid");
    const auto [entry, is_new_process] = processes_.try_emplace(task->second);
    // The service's own program may have yet to load an embedded runtime.
    if (is_new_process && !maps_runtime(task_id) &&
        Path(read_task_link(task_id, "exe")).filename() != program_name_)
      entry->second.state = ProcessState::Unrelated;
    return entry->second;
  }

  void add_child(const TaskEvent& event, const Process& parent) {
    const int child_id = event.value;
    const int parent_id = process_ids_.at(event.task_id);
    if (process_ids_.contains(child_id) || !is_unreaped_task(child_id)) return;
    const bool is_thread = is_thread_of_process(child_id, parent_id);
    process_ids_[child_id] = is_thread ? parent_id : child_id;
    if (is_thread) return;
    Process& child = processes_[child_id] = {.state = parent.state, .failure = parent.failure};
    if (parent.state == ProcessState::Injecting) child.state = ProcessState::Followed;
    if (event.kind == TaskEventKind::NewVforkTask) child.state = ProcessState::Unrelated;
  }

  void remove_task(int task_id) {
    const auto task = process_ids_.extract(task_id);
    if (!task) return;
    Process& process = processes_.at(task.mapped());
    if (process.injection && process.injection->get_task_id() == task_id) process = {};
    if (std::ranges::none_of(process_ids_,
                             [&](const auto& entry) { return entry.second == task.mapped(); }))
      processes_.erase(task.mapped());
  }

  bool handle_system_call(int task_id, Process& process) {
    if (process.state == ProcessState::Followed && !filters_.empty()) {
      if (!try_start_injection(task_id, process)) return false;
    } else if (!process.injection || process.injection->get_task_id() != task_id ||
               !process.injection->handle_stop()) {
      return false;
    }
    const auto result = process.injection.value().get_result();
    if (!result) return true;
    process.injection.reset();
    handlers_.suspend_seccomp(task_id, false);
    if (!*result) {
      fail_process(process, result->error().message);
    } else if (**result == hooks::InstallResult::Installed) {
      process.state = ProcessState::Hooked;
    } else if (**result == hooks::InstallResult::NotReady &&
               ++process.attempt_count < kMaxAttemptCount) {
      process.state = ProcessState::Followed;
    } else {
      fail_process(process, "the runtime hooks do not support this version of the runtime");
    }
    return false;  // The task is at the entry of its own system call again.
  }

  bool try_start_injection(int task_id, Process& process) {
    std::optional<Registers> registers = read_registers(task_id);
    if (!registers || is_at_syscall_exit(task_id)) return false;
    if (is_restarted_poll(*registers)) registers->orig_rax = SYS_poll;
    const int process_id = process_ids_.at(task_id);
    // A further thread of Node has no context, or that of a worker.
    if (!is_input_call(task_id, *registers) || (task_id != process_id && is_node(task_id)))
      return false;
    if (!maps_runtime(task_id)) {
      if (registers->orig_rax == SYS_accept || registers->orig_rax == SYS_accept4)
        process.state = ProcessState::Unrelated;
      return false;
    }
    auto injection = LibraryInjection::start_injection(task_id, process_id, *registers,
                                                       static_cast<hooks::HookType>(runtime_.type));
    if (!injection) {
      fail_process(process, injection.error().message);
      return false;
    }
    handlers_.suspend_seccomp(task_id, true);
    process.state = ProcessState::Injecting;
    process.injection = std::move(*injection);
    return true;
  }

  static bool is_node(int task_id) {
    return Path(read_task_link(task_id, "exe")).filename().string().starts_with("node");
  }

  static void fail_process(Process& process, std::string reason) {
    process.state = ProcessState::Failed;
    process.failure = std::move(reason);
  }

  void answer_request(const HookRequest& request, int task_id) const {
    const bool has_detector =
        std::ranges::any_of(filters_, [](const auto& entry) { return entry.second.is_detector; });
    hooks::Fields reply;
    if (request.get_kind() == hooks::RequestKind::GetPolicy) {
      for (const auto& [bug_id, profile] : filters_) reply.push_back(profile.site);
      if (has_detector) reply = {std::string(hooks::kEverySite)};
    } else if (request.get_kind() == hooks::RequestKind::ReportViolation) {
      const std::vector<Effect> effects = request.list_effects();
      if (const BugId* const bug_id = find_refusing_filter(effects, task_id)) {
        handlers_.report_hit(*bug_id, process_ids_.at(task_id));
        reply.emplace_back();
      } else if (has_detector && !effects.empty()) {
        handlers_.report_effect(effects.front());
      }
    }
    request.send_reply(reply);
  }

  [[nodiscard]] const BugId* find_refusing_filter(const std::vector<Effect>& effects,
                                                  int task_id) const {
    for (const auto& [bug_id, profile] : filters_) {
      for (const Effect& effect : effects) {
        if (!profile.is_detector && effect.site == profile.site &&
            !(is_allowed_ && is_allowed_(effect, profile, task_id)))
          return &bug_id;
      }
    }
    return nullptr;
  }

  const RuntimeDescription& runtime_;
  Handlers handlers_;
  EffectFilters filters_;
  EffectAllowance is_allowed_;
  Path program_name_;
  std::map<int, int> process_ids_;    // By task.
  std::map<int, Process> processes_;  // Those of process_ids_.
  TimePoint update_time_;
  bool has_stale_policies_ = false;  // A hooked process may still use the earlier filters.
  bool is_following_ = false;        // A process may read input before it stops.
};

}  // namespace

std::unique_ptr<LiveCheck> make_runtime_check(const RuntimeDescription& runtime,
                                              LiveCheck::Handlers handlers) {
  return std::make_unique<RuntimeCheck>(runtime, std::move(handlers));
}

}  // namespace tocsin
