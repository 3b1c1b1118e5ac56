#include "execution_filter/linux/patching/memory_lock.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstdlib>

#include "platform/files.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/ptrace_injection.h"

namespace tocsin {
namespace {

// Unlike prlimit, the file is readable for a task of another user. Returns 0 for "unlimited".
std::uint64_t read_lock_limit(int task_id) {
  constexpr std::string_view kLabel = "Max locked memory";
  const Bytes limits = read_file(fmt::format("/proc/{}/limits", task_id)).value_or("");
  const std::size_t offset = limits.find(kLabel);
  return offset == Bytes::npos ? 0 : std::strtoull(&limits[offset + kLabel.size()], nullptr, 10);
}

}  // namespace

bool has_memory_lock_failed(int task_id) {
  const std::optional<Registers> registers = read_registers(task_id);
  return registers && registers->orig_rax == SYS_mlockall &&
         static_cast<std::int64_t>(registers->rax) == -ENOMEM;
}

void repeat_memory_lock(int task_id, AddressRange runtime, const ServiceConfinement& confinement) {
  std::optional<Registers> registers = read_registers(task_id);
  if (!registers) return;
  const std::uint64_t flags = registers->rdi;
  const std::uint64_t number = (flags & MCL_ONFAULT) != 0 ? SYS_mlock2 : SYS_mlock;
  const std::vector<MemoryMapping> mappings = read_memory_mappings(task_id);
  std::vector<SystemCall> calls;
  std::uint64_t locked_bytes = 0;
  for (const MemoryMapping& mapping : mappings) {
    // The kernel may have merged the runtime's mapping with a neighbour.
    for (const AddressRange range :
         {AddressRange{mapping.start, std::min(mapping.end, runtime.start)},
          AddressRange{std::max(mapping.start, runtime.end), mapping.end}}) {
      if (range.start >= range.end || mapping.path == "[vsyscall]") continue;
      calls.push_back({number, {range.start, range.end - range.start, MLOCK_ONFAULT}});
      locked_bytes += range.end - range.start;
    }
  }
  // First, so that it covers what another thread maps during the other calls.
  if ((flags & MCL_FUTURE) != 0)
    calls.insert(calls.begin(), {SYS_mlockall, {flags & (MCL_FUTURE | MCL_ONFAULT)}});
  const std::uint64_t syscall_address = find_syscall_instruction(task_id, mappings);
  const auto is_allowed = [&](const SystemCall& call) {
    return confinement.allows_call(task_id, call, syscall_address);
  };
  if (mappings.empty() || locked_bytes > read_lock_limit(task_id) ||
      !std::ranges::all_of(calls, is_allowed) || !is_syscall_allowed(static_cast<long>(number))) {
    return;
  }
  registers->rax = 0;
  write_registers(task_id, *registers);
  SyscallInjector injector(task_id, syscall_address);
  // Like mlockall, this ignores pages that cannot be populated.
  for (const SystemCall& call : calls) std::ignore = injector.run_syscall(call);
}

}  // namespace tocsin
