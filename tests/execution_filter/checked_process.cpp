#include "tests/execution_filter/checked_process.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "execution_filter/linux/code/function_code.h"
#include "platform/child_process.h"
#include "platform/linux/network/replica_network.h"
#include "platform/linux/network/service_socket.h"
#include "platform/local_socket.h"
#include "sandbox/linux/replay/fault_analysis.h"
#include "supervisor/linux/service_launcher.h"
#include "tests/support/result_matchers.h"
#include "tests/support/wait_until.h"

namespace tocsin {
namespace {

std::string find_zlib(const ReplicaSpec& build) {
  for (const auto& [path, file] : build.files) {
    if (path.find("/libz.so") != std::string::npos) return Path(path).filename();
  }
  return {};
}

}  // namespace

ExecutionCheck make_function_check(CheckKind kind, const ModuleImage& image,
                                   const std::string& module, std::string_view function) {
  std::uint64_t offset = image.find_export(function).value();
  for (const Instruction& instruction : require_value(decode_fragment(image, offset))) {
    if (kind == CheckKind::Transfer && instruction.indirect_target &&
        find_imported_callee(image, instruction).empty()) {
      offset = instruction.offset;
    }
  }
  return {kind, {module, offset}, hash_function_code(image, offset)};
}

FixtureClient::FixtureClient(const Endpoint& endpoint)
    : socket_(require_value(create_replay_client(Protocol::Tcp))) {
  fcntl(socket_.get(), F_SETFL, 0);
  require_value(connect_to_ipv4(socket_.get(), endpoint));
}

std::optional<std::int64_t> FixtureClient::run_command(std::string_view command, ByteView text) {
  return exchange_bytes(fmt::format("{} {}\n{}", command, text.size(), text));
}

std::optional<std::int64_t> FixtureClient::exchange_bytes(ByteView request) {
  if (!send_all(socket_.get(), request)) return std::nullopt;
  if (!wait_until_readable(socket_.get(), kTestTimeout)) throw std::runtime_error("reply timeout");
  const Bytes reply = receive_available(socket_.get(), Protocol::Tcp).data;
  return reply.empty() ? std::nullopt : std::optional(std::stoll(reply));
}

Path CheckedProcess::get_build_path(const std::string& build_name) {
  return get_sibling_path("sandbox-fixtures/overflow_service_" + build_name);
}

CheckedProcess::CheckedProcess(const std::string& build_name, EnforcementMode mode, HookEntry entry)
    : build_(require_value(make_replica_spec(
          {build_name.starts_with('/') ? Path(build_name) : get_build_path(build_name), "{port}"},
          Protocol::Tcp))),
      enforcer_(ExecutionFilterEnforcer::create(mode, entry)) {
  const FileDescriptor reservation = require_value(reserve_port(Protocol::Tcp, 0));
  endpoint_ = get_bound_endpoint(reservation.get()).value();
  const ProgramInvocation invocation{build_.program,
                                     substitute_port(build_.arguments, endpoint_.port)};
  process_id_ =
      require_value(launch_service({invocation, "/"}, require_value(compile_live_policy())))
          .process_id;
  task_ids_.insert(process_id_);
  while (!task_ids_.empty() &&
         read_blocked_syscall(process_id_).value_or(BlockedSyscall{}).number != SYS_accept4) {
    handle_events();
  }
}

CheckedProcess::~CheckedProcess() {
  for (const int task_id : task_ids_) signal_process(task_id, SIGKILL);
  for (const auto& [task_id, event] : unannounced_events_) signal_process(task_id, SIGKILL);
  while (const auto event = wait_for_task_event(0)) {
    if (!event->is_termination()) signal_process(event->task_id, SIGKILL);
  }
  set_dumpable(true);
}

ExecutionCheck CheckedProcess::make_check(CheckKind kind, std::string_view function) {
  for (const std::string& module : {Path(build_.program).filename().string(), find_zlib(build_)}) {
    const ModuleImage& image = *images_.find_module(module);
    if (image.find_export(function)) return make_function_check(kind, image, module, function);
  }
  throw std::runtime_error(fmt::format("function={} is not exported", function));
}

std::vector<ExecutionCheck> CheckedProcess::make_overflow_checks(const std::string& region,
                                                                 const std::string& writer) {
  using enum CheckKind;
  const std::string command = region + "_" + writer;
  const CheckKind stores = region == "heap" ? HeapStores : StackStores;
  std::vector checks = {make_check(stores, command)};
  if (region == "stack") checks.push_back(make_check(Frame, command));
  if (writer == "decoder") checks.push_back(make_check(stores, "decode_shared"));
  if (writer == "helper") checks.push_back(make_check(stores, "copy_shared"));
  if (writer != "zlib") return checks;
  const CodeAddress inflate = checks.emplace_back(make_check(stores, "inflate")).location;
  const ModuleImage& image = *images_.find_module(inflate.module);
  for (const auto& [begin, end] : list_local_callees(image, inflate.offset)) {
    checks.push_back({stores, {inflate.module, begin}, hash_function_code(image, begin)});
  }
  return checks;
}

void CheckedProcess::set_checks(const std::vector<ExecutionCheck>& checks,
                                const CallProfile& call_profile) {
  const ExecutionFilterSet filters{{{BugId(), {.checks = checks, .call_profile = call_profile}}}};
  exec_check_.set_build(build_);
  exec_check_.set_filters(filters);
  enforcer_->set_filters(filters, build_, {task_ids_.begin(), task_ids_.end()});
  while (enforcer_->is_update_pending()) handle_events();
}

void CheckedProcess::handle_events() {
  std::ignore = signals_.take_signal();
  for (const ExecQuery& query : std::exchange(queries_, {})) {
    exec_check_.apply_decision({query.query_id, query.risk == CallRisk::High
                                                    ? ExecVerdict::Refuse
                                                    : ExecVerdict::AllowCall});
  }
  if (const auto event = exec_check_.take_released_event()) return handle_event(*event);
  if (const auto event = poll_task_event(0)) return handle_event(*event);
  std::ignore = wait_until_readable(signals_.get_descriptor(), std::chrono::microseconds(200));
}

void CheckedProcess::handle_event(const TaskEvent& event) {
  if (event.is_termination()) {
    task_ids_.erase(event.task_id);
    unannounced_events_.erase(event.task_id);
  } else if (!task_ids_.contains(event.task_id)) {
    unannounced_events_[event.task_id] = event;
    return;
  }
  const ExecCheck::Outcome outcome = exec_check_.handle_event(event);
  if (outcome == ExecCheck::Outcome::Consumed) resume_task(event.task_id);
  if (outcome != ExecCheck::Outcome::Unaffected) return;
  const EnforcerResponse response = enforcer_->handle_event(event);
  if (response.hit) hits.push_back(response.hit->action);
  if (response.is_consumed) {
    ++trap_count;
    return resume_task(event.task_id);
  }
  if (const auto fault = analyze_fault(event)) {
    faults.push_back(ModuleMap(event.task_id).to_code_address(fault->instruction_address));
  }
  if (event.kind == TaskEventKind::Interrupted) restart_interrupted_syscall(event.task_id);
  if (event.kind == TaskEventKind::GroupStop) ++group_stop_count;
  resume_transparently(event);
  if (!event.is_task_creation() || !is_unreaped_task(event.value)) return;
  task_ids_.insert(event.value);
  if (const auto first = unannounced_events_.extract(event.value)) handle_event(first.mapped());
}

}  // namespace tocsin
