#include "sandbox/linux/replay/virtual_clock.h"

#include <elf.h>

#include <algorithm>

#include "platform/linux/process/ptrace_injection.h"
#include "platform/linux/process/vdso.h"

namespace tocsin {
namespace {

using namespace std::string_literals;

// Keeps a time in nanoseconds within 63 bits.
constexpr std::int64_t kMaxOffsetSeconds = std::int64_t{1} << 30;
constexpr std::size_t kJumpBytes = 5;
constexpr std::size_t kMaxPatchBytes = 256;

Bytes encode_immediate(std::uint32_t value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// Returns code that makes the function's system call and adds offset_seconds to the result.
Bytes make_clock_function(VdsoFunction function, std::uint32_t offset_seconds) {
  const Bytes offset = encode_immediate(offset_seconds);
  switch (function) {
    case VdsoFunction::ClockGetTime:
      return "\xb8\xe4\0\0\0\x0f\x05"  // mov eax, SYS_clock_gettime; syscall
             "\x85\xc0\x75\x11"        // test eax, eax; jnz end
             "\x83\xe7\xfe\x78\x0c"    // and edi, ~1; js end
             "\x83\xff\x02\x74\x07"    // cmp edi, CLOCK_PROCESS_CPUTIME_ID; je end
             "\x48\x81\x06"s +         // add qword [rsi], offset
             offset +
             "\xc3";  // end: ret
    case VdsoFunction::GetTimeOfDay:
      return "\xb8\x60\0\0\0\x0f\x05"  // mov eax, SYS_gettimeofday; syscall
             "\x48\x85\xff\x74\x07"    // test rdi, rdi; jz end
             "\x48\x81\x07"s +         // add qword [rdi], offset
             offset +
             "\xc3";  // end: ret
    case VdsoFunction::Time:
      break;
  }
  return "\xb8\xc9\0\0\0\x0f\x05"  // mov eax, SYS_time; syscall
         "\x48\x05"s +             // add rax, offset
         offset +
         "\x48\x85\xff\x74\x03"  // test rdi, rdi; jz end
         "\x48\x89\x07\xc3";     // mov [rdi], rax; end: ret
}

}  // namespace

// The offset and the functions replace the vDSO's section headers, which no running program reads.
// The first header consists of zeros, so the initial offset is 0.
void advance_process_clocks(Sandbox& sandbox, int task_id, Duration duration) {
  const ModuleMap modules = sandbox.read_modules(task_id);
  const auto vdso = std::ranges::find(modules.get_mappings(), "[vdso]", &MemoryMapping::path);
  if (vdso == modules.get_mappings().end()) return;
  const auto header = read_task_value<Elf64_Ehdr>(task_id, vdso->start);
  if (!header || header->e_shnum * sizeof(Elf64_Shdr) < kMaxPatchBytes ||
      header->e_shoff > vdso->end - vdso->start - kMaxPatchBytes)
    return;
  const auto write_code = [&](std::uint64_t address, ByteView code) {
    if (Checkpoint* const checkpoint = sandbox.get_checkpoint())
      checkpoint->save_code(task_id, address, code.size());
    return overwrite_task_memory(task_id, address, code);
  };
  std::uint64_t address = vdso->start + header->e_shoff;
  const auto offset_seconds = static_cast<std::uint32_t>(
      std::min(kMaxOffsetSeconds, read_task_value<std::uint32_t>(task_id, address).value_or(0) +
                                      std::chrono::ceil<std::chrono::seconds>(duration).count()));
  if (!write_code(address, encode_immediate(offset_seconds))) return;
  address += sizeof(offset_seconds);
  for (const auto& [entry_offset, function] : get_vdso_functions()) {
    const Bytes code = make_clock_function(function, offset_seconds);
    const std::uint64_t entry_address = vdso->start + entry_offset;
    if (!write_code(address, code) ||
        !write_code(entry_address, "\xe9" + encode_immediate(address - entry_address - kJumpBytes)))
      return;
    address += code.size();
  }
}

}  // namespace tocsin
