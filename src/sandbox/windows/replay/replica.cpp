#include "sandbox/windows/replay/replica.h"

#include "platform/clock.h"
#include "platform/windows/network/winsock.h"
#include "sandbox/windows/debug/fault_analysis.h"

namespace tocsin {
namespace {

constexpr Duration kStartupPollInterval = std::chrono::milliseconds(2);
constexpr Duration kWatchedIdleTime = std::chrono::milliseconds(20);  // Above one tick of CPU time.
constexpr std::size_t kMaxExecCallCount = 256;

}  // namespace

Replica::Replica(const ReplicaSpec& spec, const BuildFiles& files,
                 std::shared_ptr<const StagingSlot> slot, std::unique_ptr<Confinement> confinement,
                 std::uint16_t port)
    : spec_(spec),
      slot_(std::move(slot)),
      confinement_(std::move(confinement)),
      hooks_(debugger_.get_process(), debugger_.get_breakpoints(),
             {spec.protocol, spec.fixed_port != 0 ? spec.fixed_port : port, port},
             std::bind_front(&Replica::handle_exec, this)) {
  debugger_.start_process([this, &files, port](DWORD creation_flags) -> Result<LaunchedProcess> {
    TOCSIN_ASSIGN_OR_RETURN(
        options, files.prepare_launch(*slot_, spec_.fixed_port != 0 ? spec_.fixed_port : port));
    options.creation_flags |= creation_flags;
    return confinement_->launch_confined(
        std::move(options), {slot_->get_image_directory(), slot_->get_work_directory(), port,
                             spec_.settings.limits.max_memory_bytes});
  });
}

Result<> Replica::wait_until_ready() {
  const Duration timeout = spec_.settings.limits.startup_timeout;
  const TimePoint deadline = get_current_time() + timeout;
  for (; get_current_time() < deadline; std::this_thread::sleep_for(kStartupPollInterval)) {
    auto lock = lock_state();
    if (events_.outcome) {
      return make_error("the replica did not start: {} {}", to_string(events_.outcome->end),
                        events_.outcome->detail);
    }
    if (!hooks_.get_endpoint() || scanner_.scan_threads(lock) == Activity::Running) continue;
    scanner_.ignore_current_sleeps();
    events_ = {};
    handled_fault_.reset();
    return to_socket_address(*hooks_.get_endpoint()).map([this](const SocketAddress& address) {
      address_ = address;
    });
  }
  return make_error("the replica did not listen within startup_timeout={}ms",
                    to_milliseconds(timeout));
}

Result<FileDescriptor> Replica::connect_socket() {
  TOCSIN_ASSIGN_OR_RETURN(socket, confinement_->connect_socket(spec_.protocol, address_.value()));
  TOCSIN_RETURN_IF_ERROR(wait_until_connected(socket.get(), spec_.settings.limits.replay_timeout));
  return socket;
}

void Replica::set_conditions(const ReplayConditions& conditions, Bytes input) {
  const auto lock = lock_state();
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
  if (activity != Activity::Blocked) return activity;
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
  for (const Result<>& result : {hooks_.add_hooks(module), program_skipper_.add_hooks(module)}) {
    if (!result) end_replica({ReplayEnd::Timeout, result.error().message});
  }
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
  if (extension_ && !extension_->check_exec(call, thread)) return false;
  if (events_.exec_calls.size() == kMaxExecCallCount) {
    end_replica(
        {ReplayEnd::LimitExceeded, fmt::format("max_exec_call_count={}", kMaxExecCallCount)});
    return false;
  }
  ObservedExec& recorded = events_.exec_calls.emplace_back(call);
  if (const Path directory = get_original_path(*slot_, call.base_directory); !directory.empty())
    recorded.base_directory = directory.generic_string();
  recorded.is_skipped = address_ && program_skipper_.skip_program(call.path, thread);
  return recorded.is_skipped;
}

void Replica::end_replica(ReplayOutcome outcome) {
  if (!events_.outcome) events_.outcome = std::move(outcome);
  debugger_.get_process().kill_process();
}

}  // namespace tocsin
