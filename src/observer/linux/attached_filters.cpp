#include "observer/linux/attached_filters.h"

#include <unistd.h>

#include <algorithm>

#include "observer/linux/cgroup_processes.h"
#include "platform/clock.h"
#include "platform/linux/process/threads.h"

namespace tocsin {
namespace {

// Finds holds whose event was lost, and retries what could not be traced.
constexpr Duration kAuditInterval = std::chrono::seconds(1);
// Each scan finds the children that the processes of the previous one forked before their stop.
constexpr int kMaxScanCount = 16;

// Nearly every program maps these.
bool is_common_library(std::string_view module) {
  return module == kLibcModule || module.starts_with("libstdc++.");
}

// A critical-call check without a module applies to the service's own programs, or to every program
// while those are unknown.
std::vector<std::string> list_modules(const ExecutionCheck& check,
                                      const std::optional<BuildImages>& build) {
  if (check.location.is_known() || !build) return {check.location.module};
  std::vector<std::string> programs;
  for (const auto& [module, file] : build->get_module_files()) {
    if (module.find(".so") == std::string::npos) programs.push_back(module);
  }
  return programs;
}

// A filter's checks in a common library serve those in its other modules, if it has any. So that
// library alone does not stop a process.
std::vector<HeldModule> list_held_modules(const ExecutionFilterSet& filters,
                                          const std::optional<BuildImages>& build) {
  if (filters.filters.empty()) return {};
  std::map<std::string, bool> needs_tracer_by_module = {{std::string(kLibcModule), true}};
  for (const auto& [bug_id, filter] : filters.filters) {
    const bool has_own_module = std::ranges::any_of(filter.checks, [](const ExecutionCheck& check) {
      return !is_common_library(check.location.module);
    });
    for (const ExecutionCheck& check : filter.checks) {
      for (const std::string& module : list_modules(check, build)) {
        needs_tracer_by_module.try_emplace(module, true).first->second &=
            has_own_module && is_common_library(module);
      }
    }
  }
  std::vector<HeldModule> modules;
  for (const auto& [name, needs_tracer] : needs_tracer_by_module) {
    // The size finds a renamed file, and a library that gets a new name at each start.
    const bool has_file = build && build->get_module_files().contains(name);
    const int descriptor = has_file ? build->get_module_files().at(name)->get() : -1;
    modules.push_back({name, read_file_metadata(descriptor).size_bytes, needs_tracer});
  }
  return modules;
}

}  // namespace

Result<std::unique_ptr<AttachedFilters>> AttachedFilters::create(
    const ObserverOptions& options, LiveFilters::EventSink report_event) {
  TOCSIN_ASSIGN_OR_RETURN(holds, ModuleHolds::open(options.pin_directory, options.service_id));
  return std::make_unique<AttachedFilters>(options.cgroup_directory, std::move(holds),
                                           std::move(report_event));
}

AttachedFilters::AttachedFilters(Path cgroup_directory, ModuleHolds holds,
                                 LiveFilters::EventSink report_event)
    : cgroup_directory_(std::move(cgroup_directory)),
      holds_(std::move(holds)),
      report_event_(std::move(report_event)),
      tracer_(holds_, [this](const ServiceEvent& event) {
        if (const auto* report = std::get_if<FilterReport>(&event)) {
          enforcer_report_ = *report;
        } else {
          report_event_(event);
        }
      }) {
  tracer_.get_filters().set_build({});
}

void AttachedFilters::set_filters(FilterUpdate update) {
  if (update.keeps_other_filters && update.filters.filters.empty() && update_) return;
  // An update follows a proof, and the service is unprotected or stopped until it is complete.
  if (!update.filters.filters.empty() && !boost_) boost_.emplace(gettid());
  if (update.keeps_other_filters && update_) update.filters.filters.merge(update_->filters.filters);
  update_ = std::move(update);
  last_report_ = {};  // A new agent may repeat an update_id.
  apply_change([&](LiveFilters& filters) { filters.set_filters(*update_); });
}

void AttachedFilters::set_build(const ReplicaSpec& build) {
  build_.emplace(build);
  if (!has_filters()) return tracer_.get_filters().set_build(build);
  apply_change([&](LiveFilters& filters) { filters.set_build(build); });
}

// The kernel holds every later mapping before the scan looks for the earlier ones.
void AttachedFilters::apply_change(const std::function<void(LiveFilters&)>& change_filters) {
  held_modules_ = list_held_modules(update_.value().filters, build_);
  const Result<> result = holds_.set_modules(held_modules_);
  hold_failure_ = result ? "" : result.error().message;
  // Without a build, a filter does not fit a process until that has loaded all of its modules.
  tracer_.set_detaching(build_ || !has_filters());

  tracer_.clear_untraceable_processes();
  std::set<int> known_ids = tracer_.list_traced_processes();
  known_ids.merge(find_checked_processes(known_ids));
  is_scan_needed_ = !tracer_.update_processes(known_ids, change_filters);
  for (int count = 1; count < kMaxScanCount; ++count) {
    known_ids.merge(tracer_.list_traced_processes());
    std::set<int> new_ids = find_checked_processes(known_ids);
    if (new_ids.empty()) break;
    is_scan_needed_ |= !tracer_.update_processes(new_ids);
    known_ids.merge(new_ids);
  }
  // The list costs a walk over the holds of all services. New holds have events.
  if (!has_filters() || !std::exchange(is_free_of_holds_, false))
    update_held_processes(list_waiting_processes());
  if (!is_scan_needed_) next_audit_time_ = get_current_time() + kAuditInterval;
}

std::set<int> AttachedFilters::find_checked_processes(const std::set<int>& excluded_ids) {
  std::set<int> process_ids;
  if (!has_filters()) return process_ids;
  const auto is_checked = [&](const MemoryMapping& mapping) {
    if (!mapping.is_executable) return false;
    const std::string name = get_module_name(mapping);
    return std::ranges::any_of(held_modules_, [&](const HeldModule& module) {
      return !module.needs_tracer && (module.name.empty() || module.name == name);
    });
  };
  for (const int process_id : list_cgroup_processes(cgroup_directory_)) {
    if (excluded_ids.contains(process_id)) continue;
    const int task_id = find_live_thread(process_id);
    // The build also recognises a renamed file and a copy.
    if (std::ranges::any_of(read_memory_mappings(task_id), is_checked) ||
        (build_ && std::ranges::any_of(build_->read_modules(task_id).get_mappings(), is_checked))) {
      process_ids.insert(process_id);
    }
  }
  return process_ids;
}

void AttachedFilters::handle_event(const ProcessEvent& event) {
  if (event.type != kModuleHoldEvent) return;
  is_free_of_holds_ = false;
  // The holds of an earlier observer last until the agent says which filters apply.
  if (!update_) return;
  tracer_.process_events();  // A traced process has also stopped, which usually ends its hold.
  if (holds_.has_hold(static_cast<int>(event.process_id)))
    update_held_processes({static_cast<int>(event.process_id)});
}

std::set<int> AttachedFilters::list_waiting_processes() const {
  const std::set<int> traced_ids = tracer_.list_traced_processes();
  ModuleHolds::ProcessIds ids = holds_.list_processes();
  std::erase_if(ids.marked, [&](int process_id) { return traced_ids.contains(process_id); });
  ids.held.merge(ids.marked);
  return ids.held;
}

void AttachedFilters::update_held_processes(std::set<int> process_ids) {
  if (process_ids.empty()) return;
  const std::vector<int> member_ids = list_cgroup_processes(cgroup_directory_);
  // The ID of a process that has died in its hold may belong to any other by now.
  std::erase_if(process_ids, [&](int process_id) {
    if (std::ranges::count(member_ids, process_id) != 0) return false;
    holds_.take_hold(process_id);
    holds_.unmark_process(process_id);
    return true;
  });
  is_scan_needed_ |= !tracer_.update_processes(process_ids);
}

Duration AttachedFilters::get_poll_timeout() const {
  const Duration timeout = tracer_.get_poll_timeout();
  return has_filters() ? std::min(timeout, next_audit_time_ - get_current_time()) : timeout;
}

void AttachedFilters::process_events() {
  if (has_filters() && get_current_time() >= next_audit_time_) {
    next_audit_time_ = get_current_time() + kAuditInterval;
    std::set<int> process_ids = list_waiting_processes();
    if (std::exchange(is_scan_needed_, false) || !tracer_.get_untraceable_processes().empty()) {
      tracer_.clear_untraceable_processes();
      process_ids.merge(find_checked_processes(tracer_.list_traced_processes()));
    }
    update_held_processes(std::move(process_ids));
  }
  tracer_.process_events();
  report_progress();
}

void AttachedFilters::report_progress() {
  if (!update_ || enforcer_report_.update_id != update_->update_id ||
      tracer_.get_filters().get_enforcer().is_update_pending()) {
    return;
  }
  FilterReport report = enforcer_report_;
  const auto& untraceable = tracer_.get_untraceable_processes();
  const std::string& reason = untraceable.empty() ? hold_failure_ : untraceable.begin()->second;
  for (const auto& [bug_id, filter] : update_->filters.filters) {
    if (!reason.empty()) report.failures.try_emplace(bug_id, reason);
  }
  if (report.update_id == last_report_.update_id && report.failures == last_report_.failures)
    return;
  last_report_ = std::move(report);
  report_event_(last_report_);
  boost_.reset();
}

}  // namespace tocsin
