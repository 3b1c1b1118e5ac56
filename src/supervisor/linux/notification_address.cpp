#include "supervisor/linux/notification_address.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>

#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace_step.h"
#include "platform/random.h"

namespace tocsin {
namespace {

constexpr std::string_view kPrefix = "@tocsin-notify-";
constexpr std::size_t kDigitCount = 16;
constexpr std::size_t kAddressBytes =
    offsetof(sockaddr_un, sun_path) + kPrefix.size() + kDigitCount;

}  // namespace

std::string generate_notification_address() {
  return fmt::format("{}{:0{}x}", kPrefix, generate_random_uint64(), kDigitCount);
}

void add_notification_rules(SeccompPolicy& policy) {
  using Condition = ArgumentCondition::Kind;
  for (const std::uint64_t length : {kAddressBytes, kAddressBytes + 1, sizeof(sockaddr_un)}) {
    policy.add_rule(kTraceSyscall, SYS_connect, {{2, Condition::MaskedEqual, length}});
    policy.add_rule(kTraceSyscall, SYS_sendto, {{5, Condition::MaskedEqual, length}});
  }
}

void translate_notification_address(int task_id, Registers registers, const std::string& address) {
  const bool is_connect = registers.orig_rax == SYS_connect;
  const auto length = static_cast<socklen_t>(is_connect ? registers.rdx : registers.r9);
  sockaddr_un name{};
  read_task_memory(task_id, is_connect ? registers.rsi : registers.r8,
                   std::min<std::size_t>(length, kAddressBytes + 1))
      .copy(reinterpret_cast<char*>(&name), kAddressBytes + 1);
  if (name.sun_family != AF_UNIX || address.empty() || name.sun_path != address) return;
  name.sun_path[0] = '\0';
  const FileDescriptor socket = duplicate_task_descriptor(
      task_id, read_status_number(task_id, "Tgid"), static_cast<int>(registers.rdi));
  if (connect(socket.get(), reinterpret_cast<sockaddr*>(&name), kAddressBytes) != 0) return;
  if (is_connect) return skip_syscall(task_id, registers, 0);
  registers.r9 = 0;  // The task sends to the socket's peer, with its own credentials.
  write_registers(task_id, registers);
}

}  // namespace tocsin
