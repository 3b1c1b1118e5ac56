#include "observer/linux/exec_breakpoints.h"

#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "platform/files.h"
#include "platform/linux/process/ptrace_injection.h"
#include "sandbox/linux/binary/module_map.h"

namespace tocsin {
namespace {

constexpr std::array<std::uint32_t, 2> kExecNumbers = {SYS_execve, SYS_execveat};
constexpr char kMoveOpcode = '\xb8';
constexpr char kTrapOpcode = '\xcc';
constexpr std::int64_t kRestartResult = -513;  // ERESTARTNOINTR

// The bytes after the opcode.
Bytes encode_call(std::uint32_t number) {
  return Bytes(reinterpret_cast<const char*>(&number), sizeof(number)).append(kSyscallInstruction);
}

bool is_c_library(const MemoryMapping& mapping) {
  const std::string name = get_module_name(mapping);
  return name.starts_with("libc.") || name.starts_with("libc-") || name.starts_with("ld-musl-");
}

}  // namespace

bool makes_exec_calls(int task_id, const std::vector<MemoryMapping>& mappings,
                      const MemoryMapping& code) {
  constexpr std::size_t kHeaderBytes = 4096;
  constexpr ByteView kGoNote{"\4\0\0\0Go\0\0", 8};  // The type and name of its build ID.
  if (!code.is_executable || is_c_library(code)) return code.is_executable;
  if (code.inode != read_file_metadata(fmt::format("/proc/{}/exe", task_id)).inode) return false;
  const std::uint64_t base = std::ranges::find(mappings, code.inode, &MemoryMapping::inode)->start;
  return std::ranges::none_of(mappings, is_c_library) ||
         read_task_memory(task_id, base, kHeaderBytes).find(kGoNote) != Bytes::npos;
}

void set_exec_breakpoints(int task_id, bool is_enabled) {
  const std::vector<MemoryMapping> mappings = read_memory_mappings(task_id);
  for (const MemoryMapping& mapping : mappings) {
    if (!makes_exec_calls(task_id, mappings, mapping)) continue;
    const Bytes code = read_task_memory(task_id, mapping.start, mapping.end - mapping.start);
    for (const std::uint32_t number : kExecNumbers) {
      const Bytes call = (is_enabled ? kMoveOpcode : kTrapOpcode) + encode_call(number);
      const Bytes opcode(1, is_enabled ? kTrapOpcode : kMoveOpcode);
      for (auto index = code.find(call); index != Bytes::npos; index = code.find(call, index + 1))
        std::ignore = overwrite_task_memory(task_id, mapping.start + index, opcode);
    }
  }
}

std::optional<Registers> read_breakpoint_registers(const TaskEvent& event) {
  if (event.kind != TaskEventKind::Signal || event.value != SIGTRAP ||
      read_signal_info(event.task_id).code != SI_KERNEL) {
    return std::nullopt;
  }
  return read_registers(event.task_id);
}

void enter_call(int task_id, Registers registers, std::uint64_t number, std::uint64_t end_address) {
  registers.rip = end_address;
  registers.orig_rax = number;
  registers.rax = static_cast<std::uint64_t>(kRestartResult);
  write_registers(task_id, registers);
}

bool enter_exec_call(const TaskEvent& event) {
  const std::optional<Registers> registers = read_breakpoint_registers(event);
  for (const std::uint32_t number : kExecNumbers) {
    const Bytes call = encode_call(number);
    if (!registers || read_task_memory(event.task_id, registers->rip, call.size()) != call)
      continue;
    enter_call(event.task_id, *registers, number, registers->rip + call.size());
    return true;
  }
  return false;
}

bool may_bypass_exec_breakpoints(int task_id) {
  const ModuleMap modules(task_id);
  const MemoryMapping* const caller =
      modules.find_mapping(read_registers(task_id).value_or(Registers{}).rip);
  return caller == nullptr || !is_c_library(*caller);
}

}  // namespace tocsin
