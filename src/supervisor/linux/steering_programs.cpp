#include "supervisor/linux/steering_programs.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>

#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace_step.h"
#include "platform/socket_option.h"

namespace tocsin {
namespace {

// Bounds the entries of sockets that are closed without a bind.
constexpr std::size_t kMaxProgramCount = 64;

FileDescriptor duplicate_descriptor(int task_id, std::uint64_t descriptor) {
  return duplicate_task_descriptor(task_id, read_status_number(task_id, "Tgid"),
                                   static_cast<int>(descriptor));
}

ino_t get_socket_inode(int socket) {
  struct stat status {};
  fstat(socket, &status);
  return status.st_ino;
}

}  // namespace

bool SteeringPrograms::Program::attach_to_socket(int socket) {
  if (descriptor.is_valid())
    return set_option(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_EBPF, descriptor.get());
  return set_option(
      socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
      sock_fprog{static_cast<std::uint16_t>(instructions.size()), instructions.data()});
}

// After an early return the kernel performs the call, and reports any error.
void SteeringPrograms::defer_program(int task_id, const Registers& registers) {
  const FileDescriptor target = duplicate_descriptor(task_id, registers.rdi);
  const std::optional<Endpoint> bound = get_bound_endpoint(target.get());
  if (!bound || bound->port != 0 || get_socket_protocol(target.get()) != Protocol::Udp ||
      !reuses_port(target.get()))
    return;
  Program program{get_socket_inode(target.get())};
  const auto option_bytes = static_cast<socklen_t>(registers.r8);
  if (static_cast<int>(registers.rdx) == SO_ATTACH_REUSEPORT_EBPF) {
    const auto descriptor = read_task_value<int>(task_id, registers.r10);
    if (!descriptor || option_bytes != sizeof(int)) return;
    program.descriptor = duplicate_descriptor(task_id, *descriptor);
  } else {
    const auto header = read_task_value<sock_fprog>(task_id, registers.r10);
    if (!header || option_bytes != sizeof(sock_fprog)) return;
    const std::size_t length = header->len * sizeof(sock_filter);
    const Bytes code =
        read_task_memory(task_id, reinterpret_cast<std::uint64_t>(header->filter), length);
    program.instructions.resize(header->len);
    if (code.copy(reinterpret_cast<char*>(program.instructions.data()), length) != length) return;
  }
  const FileDescriptor probe(
      socket(is_ipv6_socket(target.get()) ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!set_option(probe.get(), SOL_SOCKET, SO_REUSEPORT) || !program.attach_to_socket(probe.get()))
    return;
  std::erase_if(programs_,
                [&](const Program& other) { return other.socket_inode == program.socket_inode; });
  if (programs_.size() == kMaxProgramCount) programs_.pop_front();
  programs_.push_back(std::move(program));
  skip_syscall(task_id, registers, 0);
}

void SteeringPrograms::attach_deferred_program(int task_id, const Registers& registers) {
  if (programs_.empty()) return;
  const FileDescriptor target = duplicate_descriptor(task_id, registers.rdi);
  const auto program =
      std::ranges::find(programs_, get_socket_inode(target.get()), &Program::socket_inode);
  if (program == programs_.end()) return;
  program->attach_to_socket(target.get());
  programs_.erase(program);
}

}  // namespace tocsin
