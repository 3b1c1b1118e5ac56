#include "sandbox/windows/replay/replica.h"

#include "platform/clock.h"
#include "platform/windows/network/winsock.h"
#include "sandbox/windows/debug/fault_analysis.h"

namespace tocsin {
namespace {

constexpr Duration kStartupPollInterval = std::chrono::milliseconds(2);
constexpr Duration kWatchedIdleTime = std::chrono::milliseconds(20);  // Above one tick of CPU time.
// After its first port, a replica may still open others, or talk to its stubs.
constexpr Duration kMaxSettleTime = std::chrono::seconds(1);
constexpr Duration kStubIdleTime = std::chrono::milliseconds(50);
constexpr std::size_t kMaxExecCallCount = 256;

}  // namespace

Replica::Replica(const ReplicaSpec& spec, const BuildFiles& files,
                 std::shared_ptr<const StagingSlot> slot, std::unique_ptr<Confinement> confinement,
                 const PortPlan& ports, const StartExtensionFactory& make_extension)
    : spec_(spec),
      slot_(std::move(slot)),
      confinement_(std::move(confinement)),
      stubs_(spec.settings.backend_stubs, ports.stub_ports),
      hooks_(debugger_.get_process(), debugger_.get_breakpoints(), ports,
             std::bind_front(&Replica::handle_exec, this)) {
  if (make_extension) extension_ = make_extension(debugger_, *this);
  debugger_.start_process([this, &files, ports](DWORD creation_flags) -> Result<LaunchedProcess> {
    TOCSIN_ASSIGN_OR_RETURN(options,
                            files.prepare_launch(*slot_, ports.listeners.front().requested_port));
    options.creation_flags |= creation_flags;
    TOCSIN_ASSIGN_OR_RETURN(
        launched, confinement_->launch_confined(
                      std::move(options),
                      {slot_->get_image_directory(), slot_->get_work_directory(),
                       ports.list_private_ports(), spec_.settings.limits.max_memory_bytes}));
    TOCSIN_RETURN_IF_ERROR(stubs_.start_serving(*confinement_));
    return launched;
  });
}

Result<> Replica::wait_until_ready() {
  const Duration timeout = spec_.settings.limits.startup_timeout;
  const TimePoint deadline = get_current_time() + timeout;
  TimePoint settle_deadline = TimePoint::max();
  for (; get_current_time() < deadline; std::this_thread::sleep_for(kStartupPollInterval)) {
    auto lock = lock_state();
    if (events_.outcome) {
      return make_error("the replica did not start: {} {}", to_string(events_.outcome->end),
                        events_.outcome->detail);
    }
    const Activity activity =
        hooks_.get_endpoint() ? scanner_.scan_threads(lock) : Activity::Running;
    if (activity == Activity::Running) continue;
    settle_deadline = std::min(settle_deadline, get_current_time() + kMaxSettleTime);
    const bool may_be_starting = stubs_.is_active(kStubIdleTime) ||
                                 (activity == Activity::Sleeping && !hooks_.has_opened_all_ports());
    if (may_be_starting && get_current_time() < settle_deadline) continue;
    scanner_.ignore_current_sleeps();
    polling_intervals_ = polling_observer_.finish_observation();
    events_ = {};
    handled_fault_.reset();
    is_ready_ = true;
    return {};
  }
  return make_error("the replica did not listen within startup_timeout={}ms",
                    to_milliseconds(timeout));
}

PrivateListener Replica::get_listener(std::size_t listener_index) const {
  if (listener_index > 0) return spec_.settings.extra_listeners.at(listener_index - 1);
  return {.protocol = spec_.protocol, .uses_tls = spec_.settings.tls.has_value()};
}

Result<FileDescriptor> Replica::connect_socket(std::size_t listener_index,
                                               std::size_t socket_index) {
  auto lock = lock_state();
  const std::optional<Endpoint> endpoint =
      hooks_.find_socket_endpoint(listener_index, socket_index);
  lock.unlock();
  if (!endpoint) return make_error("the replica has not opened listener_index={}", listener_index);
  TOCSIN_ASSIGN_OR_RETURN(address, to_socket_address(*endpoint));
  TOCSIN_ASSIGN_OR_RETURN(
      socket, confinement_->connect_socket(get_listener(listener_index).protocol, address));
  TOCSIN_RETURN_IF_ERROR(wait_until_connected(socket.get(), spec_.settings.limits.replay_timeout));
  return socket;
}

void Replica::set_conditions(const ReplayConditions& conditions, Bytes input) {
  const auto lock = lock_state();
  std::ignore = stubs_.restart_recording(conditions.fails_stubs);
  awaits_long_intervals_ = conditions.advances_clocks;
  program_skipper_.set_conditions(conditions, std::move(input));
}

void Replica::watch_slots(const SlotWatch& watch) {
  const auto lock = lock_state();
  watcher_.emplace(debugger_.get_process(), watch);
}

std::optional<ObservedWrite> Replica::get_observed_write() {
  const auto lock = lock_state();
  return watcher_ ? watcher_->get_write() : std::nullopt;
}

void Replica::add_extension(
    const std::function<std::shared_ptr<ReplicaExtension>(Debugger&)>& make_extension) {
  const auto lock = lock_state();
  extension_ = make_extension(debugger_);
}

ReplicaEvents Replica::take_events() {
  const auto lock = lock_state();
  return {std::exchange(events_.exec_calls, {}), events_.outcome};
}

Activity Replica::scan_threads() {
  const Activity activity = scan_activity();
  if (activity == Activity::Running) return activity;
  const auto lock = lock_state();
  return !events_.outcome && program_skipper_.write_pending_output() ? Activity::Running : activity;
}

Activity Replica::scan_activity() {
  auto lock = lock_state();
  if (events_.outcome) return Activity::Running;
  if (!watcher_) return scanner_.scan_threads(lock);
  // Under Wine, a thread that is suspended while it reports a watchpoint never runs again.
  const auto read_progress = [this] {
    return std::pair(watchpoint_count_, sum_cpu_times(debugger_.get_process()));
  };
  const auto initial_progress = read_progress();
  lock.unlock();
  std::this_thread::sleep_for(kWatchedIdleTime);
  lock.lock();
  return read_progress() == initial_progress ? Activity::Blocked : Activity::Running;
}

Duration Replica::read_cpu_time() {
  const auto lock = lock_state();
  return sum_cpu_times(debugger_.get_process());
}

UnreadInput Replica::scan_sockets() {
  return input_scanner_.scan_sockets(debugger_.get_process().get_handle());
}

ImagesByName Replica::get_images() {
  const auto lock = lock_state();
  return images_;
}

// A library that the service names by an absolute path is loaded from its copy too.
void Replica::redirect_library(StoppedThread& thread) {
  TargetProcess& process = debugger_.get_process();
  const std::wstring path =
      find_library_copy(*slot_, process.read_wide_string(thread.registers.Rcx)).native();
  if (path.empty()) return;
  thread.registers.Rcx = process.add_constant(
      {reinterpret_cast<const char*>(path.c_str()), (path.size() + 1) * sizeof(wchar_t)});
}

void Replica::handle_module(const LoadedModule& module) {
  images_[module.name] = module.image;
  if (module.is_system_library && module.name == "kernelbase.dll" && spec_.code_files.size() > 1) {
    std::ignore = debugger_.get_breakpoints().add_export_breakpoint(
        module, "LoadLibraryExW", this, std::bind_front(&Replica::redirect_library, this));
  }
  for (const Result<>& result :
       {hooks_.add_hooks(module), program_skipper_.add_hooks(module), dispatcher_.add_hooks(module),
        stubs_.add_hooks(module, debugger_.get_process(), debugger_.get_breakpoints())}) {
    if (!result) end_replica({ReplayEnd::Timeout, result.error().message});
  }
  polling_observer_.add_hooks(module);
  if (extension_) extension_->handle_module(module);
}

void Replica::handle_thread(const TargetThread& thread) {
  if (watcher_) watcher_->watch_thread(thread);
  if (const std::size_t max_count = spec_.settings.limits.max_task_count;
      debugger_.get_process().get_threads().size() > max_count) {
    end_replica({ReplayEnd::LimitExceeded, fmt::format("max_task_count={}", max_count)});
  }
}

bool Replica::handle_watchpoint(const StoppedThread& thread) {
  ++watchpoint_count_;
  if (watcher_) watcher_->handle_watchpoint(thread);
  return watcher_.has_value();
}

void Replica::handle_fault(const StoppedThread& thread, const EXCEPTION_RECORD& exception,
                           bool is_first_chance) {
  if (events_.outcome) return;
  ReplayOutcome outcome = analyze_fault(debugger_.get_process(), thread, exception);
  if (is_first_chance && outcome.end == ReplayEnd::Crash) {
    handled_fault_ = std::move(outcome);
  } else {
    end_replica(std::move(outcome));
  }
}

void Replica::handle_exit(const std::string& reason) {
  if (!events_.outcome) events_.outcome = handled_fault_.value_or(ReplayOutcome{.detail = reason});
}

bool Replica::handle_exec(const ObservedExec& call, StoppedThread& thread) {
  if (events_.exec_calls.size() == kMaxExecCallCount) {
    end_replica(
        {ReplayEnd::LimitExceeded, fmt::format("max_exec_call_count={}", kMaxExecCallCount)});
    return false;
  }
  ObservedExec& recorded = events_.exec_calls.emplace_back(call);
  if (const Path directory = get_original_path(*slot_, call.base_directory); !directory.empty())
    recorded.base_directory = directory.generic_string();
  recorded.has_captured_output = program_skipper_.has_output_pipe(thread);
  recorded.is_skipped = is_ready_ && program_skipper_.skip_program(call.path, thread);
  return recorded.is_skipped;
}

void Replica::end_replica(ReplayOutcome outcome) {
  if (!events_.outcome) events_.outcome = std::move(outcome);
  debugger_.get_process().kill_process();
}

}  // namespace tocsin
