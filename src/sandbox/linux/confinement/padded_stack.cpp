#include "sandbox/linux/confinement/padded_stack.h"

#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>

namespace tocsin {
namespace {

constexpr std::uint64_t kPaddingBytes = 96 << 10;  // The kernel has mapped 128 KiB.

}  // namespace

void pad_initial_stack(int task_id) {
  std::optional<Registers> registers = read_registers(task_id);
  if (!registers) return;
  const Bytes content = read_task_memory(task_id, registers->rsp, kPaddingBytes);
  registers->rsp -= kPaddingBytes;
  if (content.size() < kPaddingBytes && write_task_memory(task_id, registers->rsp, content))
    write_registers(task_id, *registers);
}

void pad_stack_limit(int task_id, const Registers& registers) {
  const bool is_prlimit = registers.orig_rax == SYS_prlimit64;
  if (!is_prlimit && registers.orig_rax != SYS_setrlimit) return;
  if (static_cast<int>(is_prlimit ? registers.rsi : registers.rdi) != RLIMIT_STACK) return;
  rlimit limit{};
  rlimit old_limit{};
  const Bytes content =
      read_task_memory(task_id, is_prlimit ? registers.rdx : registers.rsi, sizeof(limit));
  // The kernel answers a query, and rejects an invalid limit.
  if (content.copy(reinterpret_cast<char*>(&limit), sizeof(limit)) != sizeof(limit) ||
      prlimit(task_id, RLIMIT_STACK, nullptr, &old_limit) != 0 || limit.rlim_cur > limit.rlim_max ||
      limit.rlim_max > old_limit.rlim_max)
    return;
  for (rlim_t* value : {&limit.rlim_cur, &limit.rlim_max})
    *value += std::min(kPaddingBytes, old_limit.rlim_max - *value);
  if (is_prlimit && registers.r10 != 0 &&
      !write_task_memory(task_id, registers.r10,
                         Bytes(reinterpret_cast<const char*>(&old_limit), sizeof(old_limit))))
    return;
  if (prlimit(task_id, RLIMIT_STACK, &limit, nullptr) == 0) skip_syscall(task_id, registers, 0);
}

}  // namespace tocsin
