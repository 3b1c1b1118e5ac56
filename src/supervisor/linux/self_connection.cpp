#include "supervisor/linux/self_connection.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>

#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace_step.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

// A handshake on the loopback interface takes longer only if the accept queue is full.
constexpr Duration kHandshakeTimeout = std::chrono::milliseconds(100);
constexpr std::size_t kMaxDatagramBytes = 65535;

struct Redirection {
  FileDescriptor socket;
  Bytes backend;  // A socket address of the socket's family.

  [[nodiscard]] const sockaddr* get_backend() const {
    return reinterpret_cast<const sockaddr*>(backend.data());
  }
};

std::optional<Redirection> find_redirection(int task_id, const Registers& registers,
                                            std::uint64_t address, socklen_t address_bytes,
                                            const LivePorts& ports) {
  std::optional<Endpoint> destination = decode_socket_address(read_task_memory(
      task_id, address, std::min<std::size_t>(address_bytes, sizeof(sockaddr_in6))));
  if (!destination) return std::nullopt;
  // The kernel treats a wildcard destination as the loopback address.
  if (destination->address == "0.0.0.0") destination->address = "127.0.0.1";
  if (destination->address == "::") destination->address = "::1";
  FileDescriptor socket = duplicate_task_descriptor(task_id, read_status_number(task_id, "Tgid"),
                                                    static_cast<int>(registers.rdi));
  const std::optional<Protocol> protocol = get_socket_protocol(socket.get());
  const auto backend = protocol ? ports.find_backend(*protocol, *destination) : std::nullopt;
  if (!backend) return std::nullopt;
  Bytes name = encode_socket_address(*backend, is_ipv6_socket(socket.get()));
  if (name.empty()) return std::nullopt;
  return Redirection{std::move(socket), std::move(name)};
}

}  // namespace

void add_self_connection_rules(SeccompPolicy& policy) {
  for (const std::uint64_t length :
       {sizeof(sockaddr_in), sizeof(sockaddr_in6), sizeof(sockaddr_storage)}) {
    policy.add_rule(kTraceSyscall, SYS_connect,
                    {{2, ArgumentCondition::Kind::MaskedEqual, length}});
  }
}

void redirect_self_connection(int task_id, const Registers& registers, const LivePorts& ports) {
  const auto target = find_redirection(task_id, registers, registers.rsi,
                                       static_cast<socklen_t>(registers.rdx), ports);
  if (!target) return;
  const int socket = target->socket.get();
  // A full accept queue must not block the supervisor.
  const int flags = fcntl(socket, F_GETFL);
  if (flags < 0 || fcntl(socket, F_SETFL, flags | O_NONBLOCK) != 0) return;
  const int error_number =
      connect(socket, target->get_backend(), target->backend.size()) == 0 ? 0 : errno;
  if (error_number == EINPROGRESS && !ports.get_proxy_header().empty()) {
    pollfd writable{socket, POLLOUT, 0};
    if (poll_descriptors({&writable, 1}, kHandshakeTimeout))
      std::ignore = send_all(socket, ports.get_proxy_header());
  }
  fcntl(socket, F_SETFL, flags);
  // A blocking connect continues: it ignores its address, and waits for the pending handshake.
  if (error_number == 0 || (error_number == EINPROGRESS && (flags & O_NONBLOCK) != 0))
    skip_syscall(task_id, registers, -error_number);
}

void redirect_self_datagram(int task_id, const Registers& registers, const LivePorts& ports) {
  const auto target = find_redirection(task_id, registers, registers.r8,
                                       static_cast<socklen_t>(registers.r9), ports);
  if (!target || get_socket_protocol(target->socket.get()) != Protocol::Udp ||
      registers.rdx > kMaxDatagramBytes)
    return;
  const Bytes data = read_task_memory(task_id, registers.rsi, registers.rdx);
  if (data.size() != registers.rdx) return;
  const ssize_t length = sendto(target->socket.get(), data.data(), data.size(), MSG_DONTWAIT,
                                target->get_backend(), target->backend.size());
  skip_syscall(task_id, registers, length < 0 ? -errno : length);
}

}  // namespace tocsin
