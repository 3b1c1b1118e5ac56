#include "sandbox/linux/replay/call_analysis.h"

#include <fmt/core.h>
#include <sys/ipc.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>

#include "common/text.h"
#include "platform/linux/io/borrowed_descriptor.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/network/service_socket.h"
#include "sandbox/linux/corruption/function_code.h"
#include "sandbox/linux/spec/host_paths.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxFrameCount = 32;
// A static executable does not show where libc ends, so its code location is a chain of this many
// callers.
constexpr std::size_t kStaticChainLength = 8;
// __libc_message, __fortify_fail, and __stack_chk_fail or __chk_fail.
constexpr std::size_t kReportFrameCount = 3;

constexpr std::string_view kReportFormat = "*** %s ***: ";
constexpr std::string_view kStackProtectorReason = "stack smashing detected";
constexpr std::string_view kFortifyReason = "buffer overflow detected";

std::vector<std::string> read_string_array(int task_id, std::uint64_t address) {
  std::vector<std::string> strings;
  for (std::size_t total_bytes = 0; total_bytes < kMaxExecArgumentBytes;) {
    const auto pointer = read_task_word(task_id, address + strings.size() * sizeof(address));
    if (!pointer || *pointer == 0) break;
    // The longest script that the kernel accepts stays whole behind a shell's options, or its end
    // could hide a command.
    strings.push_back(
        read_task_string(task_id, *pointer, kMaxExecArgumentBytes + PATH_MAX - total_bytes));
    total_bytes += strings.back().size() + sizeof(address);
  }
  return strings;
}

// Whether standard input is a network socket without unread bytes, as under inetd. The service can
// still write to the other end of a Unix socket.
std::string find_caller_code_location(StackUnwinder& unwinder, int task_id,
                                      const Registers& registers, const ModuleMap& modules,
                                      std::size_t static_skip_count,
                                      std::size_t static_chain_length) {
  if (modules.is_runtime_library(registers.rip)) {
    const auto frames = unwinder.list_frames(task_id, registers, modules, kMaxFrameCount,
                                             /*stop_outside_runtime=*/true);
    return modules.describe_code_location(frames.back().address);
  }
  const auto frames =
      unwinder.list_frames(task_id, registers, modules, static_skip_count + static_chain_length);
  if (frames.size() <= static_skip_count) return modules.describe_code_location(registers.rip);
  std::string code_location = modules.describe_code_location(frames[static_skip_count].address);
  for (std::size_t index = static_skip_count + 1; index < frames.size(); ++index) {
    code_location += fmt::format(
        ",{:#x}", frames[index].address - modules.find_module(frames[index].address)->start);
  }
  return code_location;
}

}  // namespace

std::optional<ObservedExec> read_exec_call(int task_id, const Registers& registers) {
  const bool is_execveat = registers.orig_rax == SYS_execveat;
  if (registers.orig_rax != SYS_execve && !is_execveat) return std::nullopt;
  const auto arguments = get_syscall_arguments(registers);
  ObservedExec call{read_task_string(task_id, arguments[is_execveat ? 1 : 0], PATH_MAX),
                    read_string_array(task_id, arguments[is_execveat ? 2 : 1])};
  if (is_execveat && call.path.empty()) {
    call.path = read_task_link(task_id, fmt::format("fd/{}", static_cast<int>(arguments[0])));
  }
  return call;
}

bool is_service_program(const ReplicaSpec& spec, int task_id, const Path& path) {
  const Path directory = fmt::format("/proc/{}", task_id);
  std::error_code error;
  return is_listed_program(spec, path) || path == "/proc/self/exe" ||
         path.filename() == "jspawnhelper" ||
         path.filename() == Path(read_task_link(task_id, "exe")).filename() ||
         equivalent(directory / (path.is_absolute() ? "root" : "cwd") / path.relative_path(),
                    directory / "exe", error);
}

std::string read_base_directory(int task_id, const Registers& registers, bool has_descriptor) {
  const auto descriptor = static_cast<int>(registers.rdi);
  return read_task_link(
      task_id, has_descriptor && descriptor >= 0 ? fmt::format("fd/{}", descriptor) : "cwd");
}

Bytes read_bind_address(int task_id, const Registers& registers) {
  const auto length = static_cast<socklen_t>(registers.rdx);
  return read_task_memory(task_id, registers.rsi,
                          std::min<std::size_t>(length, sizeof(sockaddr_storage)));
}

std::uint64_t read_shared_allocation_bytes(int task_id, const Registers& registers) {
  if (registers.orig_rax == SYS_shmget) {
    const bool may_create =
        static_cast<key_t>(registers.rdi) == IPC_PRIVATE || (registers.rdx & IPC_CREAT) != 0;
    return may_create ? registers.rsi : 0;
  }
  if (registers.orig_rax != SYS_mmap || (registers.r10 & MAP_SHARED) == 0) return 0;
  if ((registers.r10 & MAP_ANONYMOUS) != 0) return registers.rsi;
  // A mapping of /dev/zero is anonymous too. max_scratch_bytes bounds regular files.
  const Path path = fmt::format("/proc/{}/fd/{}", task_id, static_cast<int>(registers.r8));
  return S_ISREG(read_file_metadata(path).mode) ? 0 : registers.rsi;
}

void locate_call(StackUnwinder& unwinder, int task_id, const Registers& registers,
                 ObservedExec& call) {
  const ModuleMap modules(task_id);
  call.code_location =
      find_caller_code_location(unwinder, task_id, registers, modules, 0, kStaticChainLength);
  call.call_stack = unwinder.describe_frames(
      task_id, unwinder.list_frames(task_id, registers, modules, kMaxCallStackDepth), modules);
}

std::optional<FailedCheck> find_silent_check(StackUnwinder& unwinder, int task_id,
                                             const Registers& registers) {
  constexpr ByteView kHaltInstruction = "\xf4";
  if (read_task_memory(task_id, registers.rip, 1) != kHaltInstruction) return std::nullopt;
  const ModuleMap modules(task_id);
  const auto frames = unwinder.list_frames(task_id, registers, modules, 2);
  const CallFrames described = unwinder.describe_frames(task_id, frames, modules);
  if (described.size() < 2 || frames[1].stack_pointer != registers.rsp + sizeof(std::uint64_t) ||
      !is_canary_failure_call(task_id, frames[1], described[1]))
    return std::nullopt;
  return FailedCheck{to_string(described[1].address), /*is_stack_protector=*/true};
}

std::optional<FailedCheck> find_failed_check(StackUnwinder& unwinder, int task_id,
                                             const Registers& registers) {
  if (registers.orig_rax != SYS_writev) return std::nullopt;
  // The first part points into the format string, and the second to the reason.
  const auto parts = read_task_value<std::array<std::uint64_t, 4>>(task_id, registers.rsi);
  if (!parts) return std::nullopt;
  const std::uint64_t format_address = (*parts)[0];
  const std::uint64_t reason_address = (*parts)[2];
  if (read_task_memory(task_id, format_address, kReportFormat.size()) != kReportFormat) {
    return std::nullopt;
  }
  const std::string reason = read_task_string(task_id, reason_address, 64);
  if (reason != kStackProtectorReason && reason != kFortifyReason) return std::nullopt;

  const ModuleMap modules(task_id);
  const MemoryMapping* libc = modules.find_module(registers.rip);
  for (const std::uint64_t address : {format_address, reason_address}) {
    if (libc == nullptr || modules.find_module(address) != libc ||
        modules.find_mapping(address)->is_writable) {
      return std::nullopt;
    }
  }
  // The frames above a smashed one hold input.
  const std::size_t chain_length = reason == kStackProtectorReason ? 1 : kStaticChainLength;
  return FailedCheck{find_caller_code_location(unwinder, task_id, registers, modules,
                                               kReportFrameCount, chain_length),
                     reason == kStackProtectorReason};
}

}  // namespace tocsin
