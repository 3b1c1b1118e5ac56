#include "sandbox/linux/spec/start_probe.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "platform/clock.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/process/procfs.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/confinement/sandbox.h"
#include "sandbox/linux/confinement/syscall_policy.h"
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

std::optional<PathAccess> read_path_access(int task_id, const Registers& registers) {
  const std::optional<Path> path = read_path_argument(task_id, registers);
  if (!path || is_kernel_path(path->lexically_normal())) return std::nullopt;
  const auto result = static_cast<std::int64_t>(registers.rax);
  return PathAccess{*path, get_access_kind(registers), result < 0 ? static_cast<int>(-result) : 0,
                    registers.orig_rax == SYS_openat && (registers.rdx & O_PATH) != 0};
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
    if (sandbox->get_state() != Sandbox::State::Starting) return start;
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

}  // namespace tocsin
