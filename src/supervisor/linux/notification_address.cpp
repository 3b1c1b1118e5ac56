#include "supervisor/linux/notification_address.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>

#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace_injection.h"
#include "platform/linux/process/ptrace_step.h"
#include "platform/random.h"

namespace tocsin {
namespace {

constexpr std::string_view kPrefix = "@tocsin-notify-";
constexpr std::size_t kDigitCount = 16;
constexpr std::size_t kAddressBytes =
    offsetof(sockaddr_un, sun_path) + kPrefix.size() + kDigitCount;
// Bounds the slowdown of a task that never uses its socket.
constexpr std::size_t kMaxSyscallStopCount = 20'000;

// Connects the task's socket to the relay if the sockaddr at name_address has `address` as its
// path.
bool connect_to_relay(int task_id, int descriptor, std::uint64_t name_address, socklen_t length,
                      const std::string& address) {
  sockaddr_un name{};
  read_task_memory(task_id, name_address, std::min<std::size_t>(length, kAddressBytes + 1))
      .copy(reinterpret_cast<char*>(&name), kAddressBytes + 1);
  if (name.sun_family != AF_UNIX || address.empty() || name.sun_path != address) return false;
  const FileDescriptor socket =
      duplicate_task_descriptor(task_id, read_status_number(task_id, "Tgid"), descriptor);
  name.sun_path[0] = '\0';
  return connect(socket.get(), reinterpret_cast<sockaddr*>(&name), kAddressBytes) == 0;
}

void write_name_length(int task_id, std::uint64_t header_address, socklen_t length) {
  std::ignore = overwrite_task_memory(task_id, header_address + offsetof(msghdr, msg_namelen),
                                      {reinterpret_cast<const char*>(&length), sizeof(length)});
}

}  // namespace

std::string generate_notification_address() {
  return fmt::format("{}{:0{}x}", kPrefix, generate_random_uint64(), kDigitCount);
}

void add_notification_rules(SeccompPolicy& policy) {
  using Condition = ArgumentCondition::Kind;
  policy.add_rule(kTraceSyscall, SYS_socket,
                  {{0, Condition::MaskedEqual, AF_UNIX}, {1, Condition::AllBitsSet, SOCK_DGRAM}});
  for (const std::uint64_t length : {kAddressBytes, kAddressBytes + 1, sizeof(sockaddr_un)}) {
    policy.add_rule(kTraceSyscall, SYS_connect, {{2, Condition::MaskedEqual, length}});
    policy.add_rule(kTraceSyscall, SYS_sendto, {{5, Condition::MaskedEqual, length}});
  }
}

void translate_notification_address(int task_id, Registers registers, const std::string& address) {
  const bool is_connect = registers.orig_rax == SYS_connect;
  const auto length = static_cast<socklen_t>(is_connect ? registers.rdx : registers.r9);
  if (!connect_to_relay(task_id, static_cast<int>(registers.rdi),
                        is_connect ? registers.rsi : registers.r8, length, address)) {
    return;
  }
  if (is_connect) return skip_syscall(task_id, registers, 0);
  registers.r9 = 0;  // The task sends to the socket's peer, with its own credentials.
  write_registers(task_id, registers);
}

void NotificationSendTranslator::observe_syscall_stop(int task_id, const Registers& registers,
                                                      const std::string& address) {
  const auto entry = tasks_.find(task_id);
  if (entry == tasks_.end()) return;
  TaskState& task = entry->second;
  const std::uint64_t number = registers.orig_rax;
  const auto descriptor = static_cast<int>(registers.rdi);
  if (!is_syscall_entry(registers)) {
    if (const auto length = std::exchange(task.saved_name_length, std::nullopt))
      write_name_length(task_id, registers.rsi, *length);
    if (number == SYS_socket && static_cast<int>(registers.rax) >= 0)
      task.unused_descriptors.insert(static_cast<int>(registers.rax));
  } else if (number == SYS_close) {
    task.unused_descriptors.erase(descriptor);
    task.translated_descriptors.erase(descriptor);
  } else if (number == SYS_connect || number == SYS_sendto || number == SYS_bind) {
    task.unused_descriptors.erase(descriptor);
  } else if (number == SYS_sendmsg && (task.unused_descriptors.erase(descriptor) != 0 ||
                                       task.translated_descriptors.contains(descriptor))) {
    const auto header = read_task_value<msghdr>(task_id, registers.rsi);
    if (header &&
        connect_to_relay(task_id, descriptor, reinterpret_cast<std::uint64_t>(header->msg_name),
                         header->msg_namelen, address)) {
      task.translated_descriptors.insert(descriptor);
      task.saved_name_length = header->msg_namelen;
      write_name_length(task_id, registers.rsi, 0);
    }
  }
  if (++task.stop_count >= kMaxSyscallStopCount) task.unused_descriptors.clear();
  if (task.unused_descriptors.empty() && task.translated_descriptors.empty()) tasks_.erase(entry);
}

}  // namespace tocsin
