#pragma once

#include <memory>

#include "execution_filter/linux/code/module_image.h"
#include "observer/linux/observer_process.h"
#include "observer/linux/service_tracer.h"
#include "process_hooks/linux/kernel_abi.h"
#include "resources/priority_boost.h"

namespace tocsin {

// Keeps the execution filters applied to a service that Tocsin did not start.
//
// Invariant: once an update is reported, each process of the cgroup that maps a checked module is
// traced and patched, or held by the kernel, or named in a failure. That stays true without this
// process: after its exit, the patched processes and their successors are held until the next
// observer has filters. Without a filter nothing stops, traces or changes the service.
class AttachedFilters {
 public:
  // report_event receives each FilterReport and ExecutionFilterHit.
  [[nodiscard]] static Result<std::unique_ptr<AttachedFilters>> create(
      const ObserverOptions& options, LiveFilters::EventSink report_event);
  AttachedFilters(Path cgroup_directory, ModuleHolds holds, LiveFilters::EventSink report_event);

  void set_filters(FilterUpdate update);
  // Removes every filter, for a service that is no longer protected. See is_tracing.
  void release() { set_filters({update_ ? update_->update_id : 0}); }
  // Until the first call, the checks are planned from each process's own files.
  void set_build(const ReplicaSpec& build);
  [[nodiscard]] ExecCheck& get_exec_check() { return tracer_.get_filters().get_exec_check(); }
  void handle_event(const ProcessEvent& event);

  // Call process_events after any other call, and when the descriptor is readable or the timeout
  // has passed.
  [[nodiscard]] int get_descriptor() const { return tracer_.get_descriptor(); }
  [[nodiscard]] Duration get_poll_timeout() const;
  void process_events();

  // While this is true, processes of the service depend on the calling process.
  [[nodiscard]] bool is_tracing() const { return tracer_.is_tracing(); }

 private:
  [[nodiscard]] bool has_filters() const { return update_ && !update_->filters.filters.empty(); }
  void apply_change(const std::function<void(LiveFilters&)>& change_filters);
  // Returns those that map a checked module, and are not in excluded_ids.
  [[nodiscard]] std::set<int> find_checked_processes(const std::set<int>& excluded_ids);
  // Includes the processes that an earlier observer has traced.
  [[nodiscard]] std::set<int> list_waiting_processes() const;
  void update_held_processes(std::set<int> process_ids);
  void report_progress();

  Path cgroup_directory_;
  ModuleHolds holds_;
  LiveFilters::EventSink report_event_;
  ServiceTracer tracer_;
  std::optional<FilterUpdate> update_;  // Null until the agent has sent one.
  std::optional<BuildImages> build_;
  std::vector<HeldModule> held_modules_;
  std::string hold_failure_;
  FilterReport enforcer_report_;
  FilterReport last_report_;
  std::optional<PriorityBoost> boost_;  // Until the latest update has been reported.
  bool is_scan_needed_ = false;
  // No earlier observer has left a hold or a mark, and this one has had no filter.
  bool is_free_of_holds_ = list_waiting_processes().empty();
  TimePoint next_audit_time_;
};

}  // namespace tocsin
