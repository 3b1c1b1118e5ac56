#include "execution_filter/linux/enforcer.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "execution_filter/linux/module_versions.h"
#include "execution_filter/linux/patching/memory_lock.h"
#include "execution_filter/linux/patching/runtime_state.h"
#include "execution_filter/linux/signal_state_restorer.h"
#include "execution_filter/linux/stop_analysis.h"
#include "platform/clock.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/process_control.h"

namespace tocsin {
namespace {

// An interrupted task usually stops sooner, which saves reading its state.
constexpr Duration kStateCheckDelay = std::chrono::milliseconds(5);

struct AddressSpace {
  PatchedProcess patches;
  bool is_outdated = false;
  bool is_uncertain = false;       // It was copied while its parent was being changed.
  bool is_adopted = false;         // The tracer has not seen its start.
  bool has_refused_plans = false;  // With kInjectionRefusal.
  std::uint64_t update_count = 0;
  ModuleVersions versions;
  std::shared_ptr<const FilterPlans> own_plans;  // Null if it runs only the build's files.
};

struct Task {
  int process_id = 0;
  std::shared_ptr<AddressSpace> space;
  std::uint64_t seen_update_count = 0;  // AddressSpace::update_count at the task's last stop.
  bool is_loading_module = false;
  bool is_group_stopped = false;
  std::optional<Registers> vfork_registers;
  std::optional<ModuleVersion> loading_version;  // If that module is not the build's file.
  bool has_skipped_write = false;
  bool is_locking_memory = false;

  [[nodiscard]] bool needs_update() const { return space->is_outdated || is_loading_module; }
  [[nodiscard]] bool needs_stop() const { return needs_update() || is_locking_memory; }
};

std::set<std::string> list_checked_modules(const ExecutionFilterSet& filters) {
  std::set<std::string> modules;
  for (const auto& [bug_id, filter] : filters.filters) {
    for (const ExecutionCheck& check : filter.checks) modules.insert(check.location.module);
  }
  return modules;
}

// A function that keeps its plan keeps its patch.
void add_known_plans(const FilterPlans& source, FilterPlans& known_plans) {
  const std::set known(known_plans.functions.begin(), known_plans.functions.end());
  std::ranges::copy_if(source.functions, std::back_inserter(known_plans.functions),
                       [&](const auto& plan) { return !known.contains(plan); });
}

class Enforcer final : public ExecutionFilterEnforcer {
 public:
  explicit Enforcer(PlanOptions options) : options_(options) {}

  void set_filters(const ExecutionFilterSet& filters, const std::shared_ptr<BuildImages>& images,
                   const std::vector<int>& task_ids) override {
    if (!plans_.images && filters.filters.empty()) return;
    images->forget_changed_modules();
    FilterPlans known_plans = plans_;
    bool has_other_code = false;
    for (const auto& [task_id, task] : tasks_) {
      if (task.space->own_plans) add_known_plans(*task.space->own_plans, known_plans);
      has_other_code |= !task.space->versions.is_empty();
    }
    if (plans_.images && plans_.images != images) has_other_code |= keep_replaced_modules(*images);
    FilterPlans plans = plan_filters(filters, images, options_, known_plans);
    const bool is_changed =
        has_other_code || plans.functions != plans_.functions || plans.failures != plans_.failures;
    plans_ = std::move(plans);
    filters_ = filters;
    checked_modules_ = list_checked_modules(filters);
    for (const int task_id : task_ids) get_task(task_id);
    if (!is_changed) return;
    update_time_ = get_current_time();
    for (const auto& [task_id, task] : tasks_) task.space->is_outdated = true;
    std::ranges::for_each(task_ids, interrupt_task);
  }

  EnforcerResponse handle_event(const TaskEvent& event) override {
    confinement_.observe_event(event);
    const EnforcerResponse response = dispatch_event(event);
    if (!response.is_consumed) {
      signal_states_.observe_event(event);
    } else if (event.kind == TaskEventKind::Signal && !response.hit) {
      const Task& task = get_task(event.task_id);
      run_unconfined(event.task_id, [&] {
        signal_states_.restore_state(event, task.process_id,
                                     task.space->patches.get_runtime_address());
      });
    }
    // Any stop cancels an interrupt. A group-stop ends with an Interrupted event by itself.
    const auto task = tasks_.find(event.task_id);
    if (task != tasks_.end() && task->second.needs_stop() && !task->second.is_group_stopped)
      interrupt_task(event.task_id);
    return response;
  }

  bool adopt_process(int task_id) override {
    const std::vector<MemoryMapping> mappings = read_memory_mappings(task_id);
    if (!plans_.images || mappings.empty()) return false;
    follow_changed_files();
    AddressSpace& space = *get_task(task_id).space;
    space.is_outdated = space.is_adopted = true;
    update_time_ = get_current_time();
    for (const MemoryMapping& mapping : mappings) {
      if (!mapping.is_executable || mapping.inode == 0) continue;
      const std::string module = get_module_name({.path = plans_.images->add_alias(mapping.path)});
      if (module != kLibcModule && !is_checked_module(module)) continue;
      const std::string link_name = fmt::format("map_files/{:x}-{:x}", mapping.start, mapping.end);
      if (const auto version = find_other_version(task_id, module, link_name))
        space.versions.add_version(*version);
    }
    return true;
  }

  void share_memory(int task_id, int other_task_id) override {
    if (plans_.images) get_task(task_id).space = get_task(other_task_id).space;
  }

  [[nodiscard]] bool allows_call(int task_id, const SystemCall& call,
                                 std::uint64_t syscall_address) const override {
    return confinement_.allows_call(task_id, call, syscall_address);
  }

  [[nodiscard]] bool has_patches(int task_id) const override {
    return tasks_.contains(task_id) && tasks_.at(task_id).space->patches.has_active_patch();
  }

  [[nodiscard]] bool has_refused_plans(int task_id) const override {
    return tasks_.contains(task_id) && tasks_.at(task_id).space->has_refused_plans;
  }

  [[nodiscard]] bool checks_calls(int task_id) const override {
    return tasks_.contains(task_id) && !get_plans(*tasks_.at(task_id).space).critical_calls.empty();
  }

  [[nodiscard]] bool is_running_check(int task_id) const override {
    const std::optional<Registers> registers = read_registers(task_id);
    return registers && tasks_.contains(task_id) &&
           tasks_.at(task_id).space->patches.is_runtime_code(registers->rip);
  }

  bool has_call_checks(const BugId& bug_id, int task_id) override {
    return get_plans(*get_task(task_id).space).critical_calls.contains(bug_id);
  }

  bool is_in_proven_function(const BugId& bug_id, int task_id,
                             const Registers& registers) override {
    const Task& task = get_task(task_id);
    const FilterPlans& plans = get_plans(*task.space);
    return has_active_functions(*plans.images, task_id, task.vfork_registers.value_or(registers),
                                plans.critical_calls.at(bug_id));
  }

  void end_skipped_writes() override {
    for (auto& [task_id, task] : tasks_) {
      // A task that is not asleep may still be inside the overflowing loop.
      if (!task.has_skipped_write || read_task_state(task_id) != 'S') continue;
      task.has_skipped_write = false;
      RuntimeState(task_id, task.space->patches.get_runtime_address()).end_skipped_writes();
    }
  }

  [[nodiscard]] std::uint64_t get_update_count() const override { return update_count_; }

  [[nodiscard]] bool is_update_pending() const override {
    const bool is_recent = get_current_time() < update_time_ + kStateCheckDelay;
    return std::ranges::any_of(tasks_, [&](const auto& entry) {
      const auto& [task_id, task] = entry;
      // The parent of a vfork, or a task in disk I/O, stops before it runs again.
      return task.space->is_outdated && !task.is_group_stopped &&
             (is_recent || read_task_state(task_id) != 'D');
    });
  }

  [[nodiscard]] const std::map<BugId, std::string>& get_failures() const override {
    return plans_.failures;
  }

 private:
  void run_unconfined(int task_id, const std::function<void()>& inject_calls) {
    confinement_.has_unknown_filters = !suspend_seccomp(task_id, true);
    inject_calls();
    confinement_.has_unknown_filters = false;
    suspend_seccomp(task_id, false);
  }

  // Plans again if a module has been overwritten in place. Replicas are replaced instead.
  void follow_changed_files() {
    if (options_.mode != EnforcementMode::Live || !plans_.images->forget_changed_modules()) return;
    std::vector<int> task_ids;
    task_ids.reserve(tasks_.size());
    for (const auto& [task_id, task] : tasks_) task_ids.push_back(task_id);
    set_filters(ExecutionFilterSet(filters_), std::shared_ptr(plans_.images), task_ids);
  }

  EnforcerResponse dispatch_event(const TaskEvent& event) {
    if (!plans_.images) return {};
    if (event.is_termination()) {
      tasks_.erase(event.task_id);
      if (!plans_.failures.empty()) clear_outdated_refusals();
      return {};
    }
    Task& task = get_task(event.task_id);
    EnforcerResponse response;
    if (event.kind == TaskEventKind::Interrupted) complete_memory_lock(event.task_id, task);
    if (event.kind == TaskEventKind::Interrupted && task.needs_update()) {
      update_process(event.task_id, task);
    } else if (event.is_task_creation()) {
      add_child(event, task);
    } else if (event.kind == TaskEventKind::Exec) {
      if (event.value != event.task_id) tasks_.erase(event.value);
      task = {task.process_id, std::make_shared<AddressSpace>()};
      observe_module(event.task_id, task, "exe");
    } else if (event.kind == TaskEventKind::Seccomp) {
      observe_syscall(event.task_id, task);
    } else if (event.kind == TaskEventKind::Signal) {
      response = handle_signal(event, task);
    }
    task.seen_update_count = task.space->update_count;
    task.is_group_stopped = event.kind == TaskEventKind::GroupStop;
    return response;
  }

  void complete_memory_lock(int task_id, Task& task) {
    task.is_locking_memory = false;
    const PatchedProcess& patches = task.space->patches;
    if (patches.get_runtime_address() == 0 || !has_memory_lock_failed(task_id)) return;
    run_unconfined(task_id,
                   [&] { repeat_memory_lock(task_id, patches.get_runtime_range(), confinement_); });
  }

  Task& get_task(int task_id) {
    if (const auto known = tasks_.find(task_id); known != tasks_.end()) return known->second;
    // Threads usually have neighbouring IDs, which saves reading /proc for each of them.
    auto sibling = tasks_.lower_bound(task_id);
    if (sibling == tasks_.begin() ||
        !is_thread_of_process(task_id, (--sibling)->second.process_id)) {
      const int process_id =
          is_thread_of_process(task_id, task_id) ? task_id : read_status_number(task_id, "Tgid");
      sibling = std::ranges::find_if(
          tasks_, [&](const auto& entry) { return entry.second.process_id == process_id; });
      if (sibling == tasks_.end()) {
        const AddressSpace space{.is_outdated = !plans_.functions.empty()};
        return tasks_[task_id] = {process_id, std::make_shared<AddressSpace>(space)};
      }
    }
    return tasks_[task_id] = {sibling->second.process_id, sibling->second.space};
  }

  void add_child(const TaskEvent& event, const Task& parent) {
    // A child that is older than the first filter may have run already.
    if (tasks_.contains(event.value) || !is_unreaped_task(event.value)) return;
    Task child{parent.process_id, parent.space};
    if (event.kind == TaskEventKind::NewVforkTask) {
      child.process_id = event.value;
      child.vfork_registers = read_registers(event.task_id);
    } else if (!is_thread_of_process(event.value, parent.process_id)) {
      child = {event.value, std::make_shared<AddressSpace>(*parent.space)};
      child.space->is_uncertain |= parent.seen_update_count != parent.space->update_count;
      child.space->is_outdated |= child.space->is_uncertain;
    }
    tasks_[event.value] = std::move(child);
  }

  [[nodiscard]] const FilterPlans& get_plans(const AddressSpace& space) const {
    return space.own_plans ? *space.own_plans : plans_;
  }

  // Returns true if `images` replaces a file, which processes may still run.
  bool keep_replaced_modules(const BuildImages& images) {
    const std::vector<ModuleVersion> versions = list_replaced_modules(*plans_.images, images);
    for (const auto& [task_id, task] : tasks_) {
      for (const ModuleVersion& version : versions) task.space->versions.add_version(version);
    }
    return !versions.empty();
  }

  // Plans the filters for the files that the process maps.
  void select_plans(int task_id, Task& task) {
    AddressSpace& space = *task.space;
    if (const auto version = std::exchange(task.loading_version, std::nullopt))
      space.versions.add_version(*version);
    const auto previous_plans = std::exchange(space.own_plans, nullptr);
    auto images = space.versions.select_images(task_id, plans_.images, filters_);
    if (images != plans_.images) {
      FilterPlans known_plans = plans_;
      if (previous_plans) add_known_plans(*previous_plans, known_plans);
      space.own_plans = std::make_shared<const FilterPlans>(
          plan_filters(filters_, std::move(images), options_, known_plans));
      plans_.next_function_id = space.own_plans->next_function_id;
      for (const auto& [bug_id, reason] : space.own_plans->failures)
        plans_.failures.try_emplace(bug_id, fmt::format("task_id={} runs other code", task_id));
    }
    // The filters of a new module can also have checks in code that other threads are running.
    if (space.is_outdated || (!previous_plans && !space.own_plans)) return;
    for (const auto& [other_id, other] : tasks_) {
      if (other_id != task_id && other.space == task.space) interrupt_task(other_id);
    }
  }

  void update_process(int task_id, Task& task) {
    AddressSpace& space = *task.space;
    if (std::exchange(space.is_uncertain, false))
      space.patches.remove_everything(task_id, *get_plans(space).images);
    select_plans(task_id, task);
    space.has_refused_plans = false;
    const auto handle_failure = [&](const FunctionPlan& plan, const Error& error) {
      if (!read_registers(task_id)) return;
      const bool is_refused = error.message == kInjectionRefusal;
      space.has_refused_plans |= is_refused;
      for (const BugCheck& entry : plan.checks) {
        // A refusal ends with its process, so it must not replace a lasting failure.
        if (!is_refused || !plans_.failures.contains(entry.bug_id))
          plans_.failures[entry.bug_id] = error.message;
      }
    };
    const FilterPlans& plans = get_plans(space);
    run_unconfined(task_id, [&] {
      space.patches.apply_plans(task_id, plans.functions, *plans.images, confinement_,
                                handle_failure);
      if (options_.mode == EnforcementMode::Live) space.patches.save_undo_log(task_id);
      if (space.is_adopted && space.patches.has_active_patch())
        signal_states_.read_actions(task_id, task.process_id, space.patches.get_runtime_address());
    });
    ++space.update_count;
    ++update_count_;
    space.is_outdated = task.is_loading_module = false;
  }

  void clear_outdated_refusals() {
    if (std::ranges::none_of(
            tasks_, [](const auto& entry) { return entry.second.space->has_refused_plans; }))
      std::erase_if(plans_.failures,
                    [](const auto& entry) { return entry.second == kInjectionRefusal; });
  }

  // The task is about to run the file that /proc/TASK/link_name leads to.
  void observe_module(int task_id, Task& task, std::string_view link_name) {
    follow_changed_files();
    const std::string module =
        get_module_name({.path = plans_.images->add_alias(read_task_link(task_id, link_name))});
    // A renamed file or a copy is recognised by its content.
    const std::string original =
        plans_.functions.empty() || plans_.images->get_module_files().contains(module)
            ? module
            : plans_.images->identify_file(fmt::format("/proc/{}/{}", task_id, link_name));
    const auto has_module = [&](const auto& plan) { return plan->get_module() == original; };
    task.is_loading_module |=
        (module == kLibcModule && task.space->patches.get_runtime_address() != 0) ||
        std::ranges::any_of(plans_.functions, has_module);
    if (!is_checked_module(module)) return;
    if (auto version = find_other_version(task_id, module, link_name))
      task.loading_version = std::move(version);
    task.is_loading_module |= task.loading_version || !task.space->versions.is_empty();
  }

  [[nodiscard]] bool is_checked_module(const std::string& module) const {
    return checked_modules_.contains(plans_.images->remove_alias(module));
  }

  // Returns the file that /proc/TASK/link_name leads to, unless it is the build's `module`.
  [[nodiscard]] std::optional<ModuleVersion> find_other_version(int task_id,
                                                                const std::string& module,
                                                                std::string_view link_name) const {
    auto file = open_regular_file(fmt::format("/proc/{}/{}", task_id, link_name));
    if (!file) return std::nullopt;
    ModuleVersion version{module, std::make_shared<const FileDescriptor>(std::move(*file))};
    if (has_module_version(*plans_.images, version)) return std::nullopt;
    return version;
  }

  void observe_syscall(int task_id, Task& task) {
    const std::optional<Registers> registers = read_registers(task_id);
    if (!registers) return;
    task.is_locking_memory =
        registers->orig_rax == SYS_mlockall && task.space->patches.get_runtime_address() != 0;
    if (registers->orig_rax == SYS_mmap && (registers->rdx & PROT_EXEC) != 0)
      observe_module(task_id, task, fmt::format("fd/{}", static_cast<int>(registers->r8)));
  }

  EnforcerResponse handle_signal(const TaskEvent& event, Task& task) {
    const PatchedProcess& patches = task.space->patches;
    const int number = event.value;
    // A callee's stack protector aborts once an overflow has reached the thread's reference canary.
    const bool is_crash = number == SIGSEGV || number == SIGBUS || number == SIGABRT;
    if (patches.get_runtime_address() == 0 ||
        (!is_crash && number != SIGTRAP && number != SIGILL && number != SIGFPE)) {
      return {};
    }
    const int code = read_signal_info(event.task_id).code;
    std::optional<Registers> registers = read_registers(event.task_id);
    if (!registers || (number == SIGABRT ? code != SI_TKILL : code <= 0) ||
        (number == SIGTRAP && code != SI_KERNEL))
      return {};
    follow_changed_files();
    const auto continue_at = [&](std::uint64_t address) {
      registers->rip = address;
      write_registers(event.task_id, *registers);
      return EnforcerResponse{true};
    };
    const std::uint64_t address = registers->rip - (number == SIGTRAP ? 1 : 0);
    if (patches.is_runtime_code(address)) {
      if (number == SIGTRAP) return handle_request(event.task_id, task, *registers);
      return continue_at(patches.get_runtime_address() + runtime::kRecoveryOffset);
    }
    if (const auto moved_address = patches.find_trampoline_address(address)) {
      return continue_at(*moved_address);
    }
    // The service's handler and the crash monitor see the fault where it would have happened.
    if (const auto original = patches.find_original_address(address)) {
      continue_at(*original + registers->rip - address);
    }
    const auto bug_id =
        is_crash ? classify_fault(get_plans(*task.space), patches, event.task_id, *registers)
                 : std::nullopt;
    return bug_id ? end_process(*bug_id, event.task_id, task) : EnforcerResponse{};
  }

  EnforcerResponse handle_request(int task_id, Task& task, Registers registers) {
    if (static_cast<runtime::Request>(registers.rdi) == runtime::Request::ReportEdge) {
      const FunctionPlan* const plan = get_plans(*task.space).find_function(registers.rsi);
      if (plan != nullptr && on_edge) on_edge({plan->get_module(), registers.rdx}, registers.rcx);
      return {true};
    }
    const auto hit =
        answer_runtime_request(get_plans(*task.space), task.space->patches, task_id, registers);
    if (!hit) return {true};
    if (options_.mode == EnforcementMode::Live || !hit->can_skip) {
      return end_process(hit->bug_id, task_id, task);
    }
    task.has_skipped_write = true;
    registers.rax = 1;
    write_registers(task_id, registers);
    return {true, {{hit->bug_id, HitAction::Skipped, task.process_id, task_id}}};
  }

  // No handler of the service runs on its corrupted state.
  EnforcerResponse end_process(const BugId& bug_id, int task_id, const Task& task) {
    if (on_fatal_hit) on_fatal_hit(task_id);
    if (!leaves_hit_process_stopped) signal_process(task_id, SIGKILL);
    return {true, {{bug_id, HitAction::EndedProcess, task.process_id, task_id}}};
  }

  PlanOptions options_;
  ExecutionFilterSet filters_;
  std::set<std::string> checked_modules_;
  FilterPlans plans_;  // It has no images until there has been a filter.
  std::map<int, Task> tasks_;
  TimePoint update_time_;
  std::uint64_t update_count_ = 0;
  ServiceConfinement confinement_;
  SignalStateRestorer signal_states_{confinement_};
};

}  // namespace

std::unique_ptr<ExecutionFilterEnforcer> ExecutionFilterEnforcer::create(EnforcementMode mode,
                                                                         HookEntry entry) {
  return std::make_unique<Enforcer>(PlanOptions{mode, entry});
}

void ExecutionFilterEnforcer::set_filters(const ExecutionFilterSet& filters,
                                          const ReplicaSpec& build,
                                          const std::vector<int>& task_ids) {
  set_filters(filters, std::make_shared<BuildImages>(build), task_ids);
}

}  // namespace tocsin
