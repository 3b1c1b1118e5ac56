#include "supervisor/windows/service_run.h"

#include <spdlog/spdlog.h>

#include "platform/clock.h"
#include "platform/private_files.h"
#include "platform/random.h"
#include "platform/service_program.h"
#include "platform/windows/io/open_file.h"
#include "platform/windows/security/access_control.h"
#include "sandbox/windows/debug/fault_analysis.h"

namespace tocsin {
namespace {

// A crash handler that takes longer has recovered.
constexpr Duration kMaxCrashHandlerTime = std::chrono::seconds(5);

// Under an agent that runs as SYSTEM, a service runs as LocalService without privileges, which the
// agent's ACLs do not admit. Otherwise the result is invalid: it runs as the agent's user.
Result<FileDescriptor> create_service_token() {
  if (get_user_sid() != kLocalSystemSid) return FileDescriptor();
  return log_on_service_account("LocalService");
}

}  // namespace

Result<ReplicaSpec> describe_command(const SupervisorSettings& settings) {
  const Path directory = std::filesystem::absolute(
      settings.working_directory.empty() ? "." : settings.working_directory);
  ReplicaSpec spec{
      .arguments = settings.command,
      .environment = get_environment(),
      .working_directory = directory.string(),
      .protocol = settings.protocol,
      .fixed_port = settings.service_port != 0 ? settings.service_port
                                               : settings.backend.value_or(Endpoint()).port,
      .staging_directory = Path(settings.lock_directory).replace_extension(".replicas").string()};
  TOCSIN_ASSIGN_OR_RETURN(
      program, find_service_program(settings.command.at(0), directory, settings.environment));
  spec.arguments.front() = get_final_path(program).string();
  set_variable(spec.environment, kNormalHeapVariable);
  for (const std::string& assignment : settings.environment)
    set_variable(spec.environment, assignment);
  if (!settings.windows_service.empty())
    set_variable(spec.environment, std::string(kServiceNameVariable) + settings.windows_service);
  apply_replica_settings(spec, settings.replica, settings.private_paths);
  return spec;
}

ServiceRun::ServiceRun(ReplicaSpec spec, PortPlan ports, std::function<void(ServiceEvent)> on_event)
    : spec_(std::move(spec)),
      on_event_(std::move(on_event)),
      hooks_(debugger_.get_process(), debugger_.get_breakpoints(), std::move(ports),
             std::bind_front(&ServiceRun::handle_exec, this),
             [this] {
               if (is_ready_) on_event_(BuildChange{});
             }),
      enforcer_(debugger_, EnforcementMode::Live,
                [this](const ExecutionFilterHit& hit) {
                  is_ending_ |= hit.action == HitAction::EndedProcess;
                  on_event_(hit);
                }),
      exec_gate_(generate_random_uint64(), on_event_) {}

void ServiceRun::start_command(const Path& lock_path, std::uint16_t private_port) {
  const LaunchOptions options{
      .arguments =
          substitute_port(spec_.arguments, spec_.fixed_port != 0 ? spec_.fixed_port : private_port),
      .environment = spec_.environment,
      .working_directory = spec_.working_directory,
      .standard_handles = {nullptr, GetStdHandle(STD_ERROR_HANDLE),
                           GetStdHandle(STD_ERROR_HANDLE)}};
  debugger_.start_process(std::bind_front(&ServiceRun::launch_service, this, lock_path, options));
}

Result<LaunchedProcess> ServiceRun::launch_service(const Path& lock_path, LaunchOptions options,
                                                   DWORD creation_flags) {
  TOCSIN_RETURN_IF_ERROR(create_private_directory(lock_path));
  Result<FileDescriptor> lock = lock_directory(lock_path);
  if (!lock) return make_error("its previous process is still stopping");
  predecessor_lock_ = std::move(*lock);
  TOCSIN_ASSIGN_OR_RETURN(token, create_service_token());
  if (token.is_valid()) {
    options.token = to_handle(token);
    options.desktop = "";  // Windows selects the window station of the new logon session.
  }
  options.creation_flags =
      creation_flags | CREATE_NEW_PROCESS_GROUP | (GetConsoleCP() == 0 ? DETACHED_PROCESS : 0);
  return launch_process(options);
}

bool ServiceRun::has_opened_port() {
  const auto lock = debugger_.lock_state();
  return hooks_.get_endpoint() && !debugger_.get_process().get_threads().empty();
}

bool ServiceRun::has_reported_stop() {
  const auto lock = debugger_.lock_state();
  return has_reported_stop_;
}

bool ServiceRun::is_idle() {
  auto lock = debugger_.lock_state();
  return scanner_.scan_threads(lock) != Activity::Running;
}

RunningService ServiceRun::describe_service() {
  const auto lock = debugger_.lock_state();
  is_ready_ = true;
  return {compute_build_id(spec_),       spec_,
          hooks_.get_endpoint().value(), debugger_.get_process().get_process_id(),
          /*build_flag=*/nullptr,        hooks_.list_routes()};
}

DatagramPorts ServiceRun::get_datagram_ports() {
  const auto lock = debugger_.lock_state();
  return hooks_.get_datagram_ports();
}

void ServiceRun::update_replica_settings(const SupervisorSettings& settings) {
  const auto lock = debugger_.lock_state();
  apply_replica_settings(spec_, settings.replica, settings.private_paths);
}

void ServiceRun::set_filters(const ExecutionFilterSet& filters) {
  const auto lock = debugger_.lock_state();
  enforcer_.set_filters(filters);
  exec_gate_.set_allowed_programs(filters.allowed_programs);
  if (std::exchange(call_filters_, list_call_filters(filters)) != call_filters_)
    exec_gate_.clear_allowlist();
}

void ServiceRun::apply_decision(const ExecDecision& decision) {
  const auto lock = debugger_.lock_state();
  exec_gate_.apply_decision(decision, get_current_time());
}

TimePoint ServiceRun::resume_released_threads() {
  const auto lock = debugger_.lock_state();
  const auto& threads = debugger_.get_process().get_threads();
  while (const std::optional<int> thread_id = exec_gate_.take_released_task(get_current_time())) {
    if (const auto thread = threads.find(*thread_id); thread != threads.end()) {
      ResumeThread(thread->second.handle);
    } else {
      exec_gate_.remove_task(*thread_id);
    }
  }
  return exec_gate_.get_next_release_time();
}

std::map<BugId, std::string> ServiceRun::get_filter_failures() {
  const auto lock = debugger_.lock_state();
  // Breakpoints cannot be set in a process that is ending, and it needs none.
  if (is_ending_ || debugger_.get_process().get_threads().empty()) return {};
  return enforcer_.get_failures();
}

void ServiceRun::request_stop(Duration timeout) {
  auto lock = debugger_.lock_state();
  const TargetProcess& process = debugger_.get_process();
  if (process.get_threads().empty()) return;
  lock.unlock();
  if (GetConsoleCP() == 0 || !GenerateConsoleCtrlEvent(CTRL_BREAK_EVENT, process.get_process_id()))
    return spdlog::warn("killing pid={}: no console carries Ctrl-Break to it",
                        process.get_process_id());
  WaitForSingleObject(process.get_handle(), to_timeout_ms(timeout));
}

void ServiceRun::kill_service() {
  const auto lock = debugger_.lock_state();
  if (!debugger_.get_process().get_threads().empty()) debugger_.get_process().kill_process();
}

void ServiceRun::read_start_parameters() {
  const TargetProcess& process = debugger_.get_process();
  spec_.arguments = split_command_line(process.read_command_line());
  spec_.arguments.resize(std::max<std::size_t>(spec_.arguments.size(), 1));
  spec_.arguments.front() = program_path_;
  spec_.environment = process.read_environment();
  spec_.working_directory = process.read_working_directory().string();
}

void ServiceRun::handle_status_report(const StoppedThread& thread) {
  const auto status = decode_value<SERVICE_STATUS>(
      debugger_.get_process().read_memory(thread.registers.Rdx, sizeof(SERVICE_STATUS)));
  has_reported_stop_ |= status && (status->dwCurrentState == SERVICE_STOP_PENDING ||
                                   status->dwCurrentState == SERVICE_STOPPED);
}

void ServiceRun::handle_module(const LoadedModule& module) {
  if (program_path_.empty()) program_path_ = module.path;
  // By now the loader has prepared the parameters, and the program has not changed them.
  if (module.is_system_library && module.name == "kernelbase.dll" && spec_.arguments.empty())
    read_start_parameters();
  if (module.is_system_library && module.name == "sechost.dll") {
    std::ignore = debugger_.get_breakpoints().add_export_breakpoint(
        module, "SetServiceStatus", this, std::bind_front(&ServiceRun::handle_status_report, this));
  }
  if (const Result<> result = hooks_.add_hooks(module); !result) {
    debugger_.get_process().kill_process();
    on_event_(ServiceEnd{result.error().message});
  }
  enforcer_.handle_module(module);
  if (module.is_system_library || !loaded_paths_.insert(module.path).second) return;
  // The file of a requested library may have been replaced since the request.
  const ByteView content = module.image->get_file_content();
  const BuildFile file{compute_sha256(content), std::make_shared<const Bytes>(content),
                       read_file_metadata(Path(module.path))};
  if (std::exchange(spec_.code_files[module.path], file) != file && is_ready_)
    on_event_(BuildChange{});
}

void ServiceRun::handle_fault(const StoppedThread& thread, const EXCEPTION_RECORD& exception,
                              bool is_first_chance) {
  if (is_ending_) return;
  const ReplayOutcome fault = analyze_fault(debugger_.get_process(), thread, exception);
  const ServiceCrash crash{get_current_time(), debugger_.get_process().get_process_id(),
                           fault.signal_number, fault.transfer};
  // A catch-all handler must not hide a hijack, so that is reported at the first chance.
  const bool is_hijack = fault.end == ReplayEnd::BadControlTransfer || fault.end == ReplayEnd::Trap;
  is_ending_ = !is_first_chance;
  handled_fault_.reset();
  if (is_hijack == is_first_chance) {
    on_event_(crash);
  } else if (is_first_chance) {
    handled_fault_ = crash;
  }
}

void ServiceRun::handle_exit(const std::string& reason) {
  if (handled_fault_ && !is_ending_ &&
      get_current_time() - handled_fault_->time < kMaxCrashHandlerTime)
    on_event_(*handled_fault_);
  predecessor_lock_.reset();
  on_event_(ServiceEnd{reason});
}

bool ServiceRun::handle_exec(const ObservedExec& call, StoppedThread& thread) {
  if (!is_ready_) return true;
  const int process_id = debugger_.get_process().get_process_id();
  const auto thread_id = static_cast<int>(thread.id);
  const ExecCall checked_call{call.path, call.arguments};
  const std::optional<CallAssessment> assessment =
      enforcer_.assess_exec(call, exec_gate_.get_allowlist().extends_cleared_call(checked_call));
  const ExecAction action = assessment ? exec_gate_.admit_call(thread_id, checked_call,
                                                               assessment->risk, get_current_time())
                                       : ExecAction::Run;
  if (action == ExecAction::Pause) debugger_.get_breakpoints().suspend_before_hit(thread);
  if (action == ExecAction::Run) on_event_(ServiceExec{get_current_time(), process_id, call});
  if (action == ExecAction::Fail)
    on_event_(ExecutionFilterHit{assessment->bug_id, HitAction::FailedCall, process_id, thread_id});
  return action != ExecAction::Fail;
}

}  // namespace tocsin
