#include "sandbox/linux/spec/start_probe.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "platform/clock.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/procfs.h"
#include "sandbox/linux/confinement/notification_sink.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/confinement/sandbox.h"
#include "sandbox/linux/confinement/syscall_policy.h"
#include "sandbox/linux/replay/replay.h"
#include "sandbox/linux/spec/host_paths.h"
#include "sandbox/linux/spec/start_gaps.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxExtractedLibraryCount = 256;
constexpr std::size_t kMaxAccessCount = 4 * kMaxReplicaFileCount;

Result<FileDescriptor> open_extracted_library(const ReplicaSpec& spec, int task_id,
                                              const Registers& registers) {
  const std::string link_name = fmt::format("fd/{}", static_cast<int>(registers.r8));
  const std::string path = read_task_link(task_id, link_name);
  if (spec.files.contains(path) || !is_within_any_directory(path, spec.scratch_directories) ||
      is_within_any_directory(path, spec.runtime_directories)) {
    return make_error("path={} is installed", path);
  }
  return open_regular_file(fmt::format("/proc/{}/{}", task_id, link_name));
}

bool has_instance_per_client(const ReplicaSpec& spec) {
  return spec.program == kActivatorPath && spec.arguments.size() > 1 &&
         spec.arguments[1] == kAcceptOption;
}

// Only a connection makes the activator start the service's program. This one sends nothing.
Result<> start_instance(Sandbox& sandbox) {
  struct Observer final : StopHandler {
    explicit Observer(const SandboxContext& context) : context(context) {}
    StopAction handle_event(const TaskEvent& event) override {
      if (event.kind == TaskEventKind::Syscall) context.on_startup_syscall(event.task_id);
      return StopAction::Default;
    }
    const SandboxContext& context;
  } observer(sandbox.get_context());
  pollfd no_descriptor{-1, 0, 0};
  while (sandbox.get_state() != Sandbox::State::Warm) {
    sandbox.get_context().wait_for_activity(no_descriptor, sandbox.get_advance_timeout());
    TOCSIN_RETURN_IF_ERROR(sandbox.advance_state());
  }
  sandbox.mark_in_use();
  const Duration timeout = sandbox.get_context().spec.settings.limits.replay_timeout;
  TOCSIN_RETURN_IF_ERROR(run_replay(
      sandbox, {}, {.half_close = false, .cpu_limit = timeout, .stop_handler = &observer}));
  return {};
}

}  // namespace

Result<ProbedStart> probe_replica_start(const ReplicaSpec& spec, Duration stall_timeout) {
  TOCSIN_ASSIGN_OR_RETURN(policy, compile_replica_policy(spec.user_id == 0));
  SandboxContext context{spec, std::move(policy), {}, SignalReceiver({SIGCHLD}), {}};
  ProbedStart start;
  auto& accesses = start.accesses;
  std::set<PathAccess> known_accesses;
  TimePoint access_time = TimePoint::max() - stall_timeout;
  context.on_startup_syscall = [&](int task_id) {
    const auto registers = read_registers(task_id);
    if (!registers || !is_at_syscall_exit(task_id)) return;
    if (registers->orig_rax == SYS_mmap && (registers->rdx & PROT_EXEC) != 0 &&
        start.extracted_libraries.size() < kMaxExtractedLibraryCount) {
      if (auto file = open_extracted_library(spec, task_id, *registers);
          file && is_elf_file(file->get()))
        start.extracted_libraries.push_back(std::move(*file));
    }
    if (auto gap = read_start_gap(spec, task_id, *registers);
        gap && start.gaps.size() < kMaxAccessCount && std::ranges::count(start.gaps, *gap) == 0)
      start.gaps.push_back(std::move(*gap));
    const std::optional<PathAccess> access = read_path_access(task_id, *registers);
    if (access && accesses.size() < kMaxAccessCount && known_accesses.insert(*access).second) {
      accesses.push_back(*access);
      access_time = get_current_time();
    }
  };
  TOCSIN_ASSIGN_OR_RETURN(sandbox, Sandbox::create(context));
  TOCSIN_RETURN_IF_ERROR(sandbox->start_replica());
  pollfd no_descriptor{-1, 0, 0};
  while (sandbox->advance_state() && get_current_time() < access_time + stall_timeout) {
    start.is_ready = sandbox->get_state() != Sandbox::State::Starting;
    start.has_announced_readiness =
        has_announced_readiness(sandbox->get_tasks().get_init_process_id());
    if (start.is_ready && has_instance_per_client(spec)) std::ignore = start_instance(*sandbox);
    if (start.is_ready) return start;
    context.wait_for_activity(no_descriptor,
                              std::min(sandbox->get_advance_timeout(), stall_timeout));
  }
  start.has_stalled =
      sandbox->get_state() == Sandbox::State::Starting && !sandbox->get_tasks().get_tasks().empty();
  if (!start.has_stalled || !sandbox->scan_tasks()) return start;
  for (const PrivateListener& listener : list_replica_listeners(spec)) {
    if (sandbox->get_private_port().is_listening(listener.protocol, listener.port))
      start.open_listeners.push_back(listener);
  }
  return start;
}

Result<> run_confined_command(const ReplicaSpec& spec,
                              const std::function<Result<>(const Path& root)>& read_result) {
  TOCSIN_ASSIGN_OR_RETURN(policy, compile_replica_policy(spec.user_id == 0));
  SandboxContext context{spec, std::move(policy), {}, SignalReceiver({SIGCHLD}), {}};
  TOCSIN_ASSIGN_OR_RETURN(sandbox, Sandbox::create(context));
  TOCSIN_RETURN_IF_ERROR(sandbox->start_replica());
  pollfd no_descriptor{-1, 0, 0};
  Result<> status;
  while ((status = sandbox->advance_state())) {
    if (sandbox->get_state() != Sandbox::State::Starting)
      return make_error("program={} waits for input", spec.program);
    context.wait_for_activity(no_descriptor, sandbox->get_advance_timeout());
  }
  const TaskEvent& termination = sandbox->get_last_termination();
  const TaskTable& tasks = sandbox->get_tasks();
  if (!tasks.get_tasks().empty() || termination.task_id == 0 || get_exit_status(termination) != 0)
    return status;
  return read_result(fmt::format("/proc/{}/root", tasks.get_init_process_id()));
}

}  // namespace tocsin
