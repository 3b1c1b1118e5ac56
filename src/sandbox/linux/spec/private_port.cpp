#include "sandbox/linux/spec/private_port.h"

#include <sys/syscall.h>

#include "platform/linux/network/service_socket.h"
#include "sandbox/linux/replay/call_analysis.h"

namespace tocsin {

const std::string& PrivatePort::assign_address(const std::string& requested_address) {
  constexpr std::size_t kMaxAddressCount = 4096;
  if (assigned_addresses_.size() == kMaxAddressCount) return endpoint_.address;
  const std::size_t index = assigned_addresses_.size();
  const std::string address =
      index == 0 ? endpoint_.address : fmt::format("127.1.{}.{}", index / 256, index % 256);
  return assigned_addresses_.try_emplace(requested_address, address).first->second;
}

bool PrivatePort::handle_syscall(int task_id, int process_id, const Registers& registers) {
  const bool is_bind = registers.orig_rax == SYS_bind;
  if (!is_bind && registers.orig_rax != SYS_listen) return false;
  const FileDescriptor socket =
      duplicate_task_descriptor(task_id, process_id, static_cast<int>(registers.rdi));
  // Without a duplicate, a bind to the port fails with EBADF instead of exposing the service.
  if (socket.is_valid() && get_socket_protocol(socket.get()) != protocol_) return false;
  if (!is_bind) {
    is_listening_ |= get_bound_endpoint(socket.get()) == endpoint_;
    return false;
  }
  const auto requested = decode_socket_address(read_bind_address(task_id, registers));
  if (!requested || requested->port != endpoint_.port) return false;
  const Endpoint assigned{assign_address(requested->address), endpoint_.port};
  const int error_number = bind_private_endpoint(socket.get(), assigned);
  is_listening_ |= protocol_ == Protocol::Udp && error_number == 0 && assigned == endpoint_;
  skip_syscall(task_id, registers, -error_number);
  return true;
}

}  // namespace tocsin
