#include "sandbox/linux/spec/private_port.h"

#include <sys/syscall.h>

#include <algorithm>

#include "platform/linux/network/service_socket.h"
#include "sandbox/linux/replay/call_analysis.h"

namespace tocsin {

PrivatePort::PrivatePort(Protocol protocol, const Endpoint& endpoint,
                         const std::vector<PrivateListener>& extra_listeners)
    : listeners_{{protocol, endpoint}} {
  for (const auto& extra : extra_listeners) {
    listeners_.push_back({extra.protocol, {endpoint.address, extra.port != 0 ? extra.port : endpoint.port}});
  }
}

const std::string& PrivatePort::Listener::assign_address(const std::string& requested_address,
                                               bool is_ipv6_socket) {
  constexpr std::size_t kMaxAddressCount = 4096;
  const std::size_t index = assigned_addresses.size();
  if (index == kMaxAddressCount) return endpoint.address;
  const auto [entry, is_new] = assigned_addresses.try_emplace(
      requested_address, fmt::format("127.1.{}.{}", index / 256, index % 256));
  if (is_new && !is_endpoint_assigned && (is_ipv6_socket || endpoint.address != "::1")) {
    is_endpoint_assigned = true;
    entry->second = endpoint.address;
  }
  return entry->second;
}

const PrivatePort::Listener* PrivatePort::find_missing_listener() const {
  const auto listener = std::ranges::find(listeners_, false, &Listener::is_listening);
  return listener == listeners_.end() ? nullptr : &*listener;
}

PrivatePort::Listener* PrivatePort::find_bound_listener(int socket) {
  for (Listener& listener : listeners_) {
    if (get_socket_protocol(socket) == listener.protocol && get_bound_endpoint(socket) == listener.endpoint)
      return &listener;
  }
  return nullptr;
}

bool PrivatePort::has_only_ipv4_sockets() const {
  const Listener* const listener = find_missing_listener();
  return listener && !listener->is_endpoint_assigned && !listener->assigned_addresses.empty();
}

std::string PrivatePort::describe_missing_listener() const {
  const Listener& listener = *find_missing_listener();
  if (has_only_ipv4_sockets()) {
    return fmt::format(R"(has no IPv6 socket for backend="{}"; use backend="127.0.0.1:{}")",
                       to_string(listener.endpoint), get_endpoint().port);
  }
  return fmt::format("does not listen on {} port={} yet", to_string(listener.protocol), listener.endpoint.port);
}

bool PrivatePort::handle_syscall(int task_id, int process_id, const Registers& registers) {
  const bool is_bind = registers.orig_rax == SYS_bind;
  if (!is_bind && registers.orig_rax != SYS_listen) return false;
  const FileDescriptor socket =
      duplicate_task_descriptor(task_id, process_id, static_cast<int>(registers.rdi));
  if (!is_bind) {
    if (Listener* const listener = find_bound_listener(socket.get())) listener->is_listening = true;
    return false;
  }
  const auto requested = decode_socket_address(read_bind_address(task_id, registers));
  if (!requested) return false;
  // Without a duplicate, a bind to the port fails with EBADF instead of exposing the service.
  const auto listener = std::ranges::find_if(listeners_, [&](const Listener& candidate) {
    return candidate.endpoint.port == requested->port &&
           (!socket.is_valid() || get_socket_protocol(socket.get()) == candidate.protocol);
  });
  if (listener == listeners_.end()) return false;
  const Endpoint assigned{listener->assign_address(requested->address, is_ipv6_socket(socket.get())), requested->port};
  const int error_number = bind_private_endpoint(socket.get(), assigned);
  listener->is_listening |= listener->protocol == Protocol::Udp && error_number == 0 && assigned == listener->endpoint;
  skip_syscall(task_id, registers, -error_number);
  return true;
}

}  // namespace tocsin
