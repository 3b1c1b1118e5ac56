#include "sandbox/linux/spec/private_port.h"

#include <sys/syscall.h>

#include <algorithm>

#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/ptrace_step.h"
#include "sandbox/linux/replay/call_analysis.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxAddressCount = 4096;

}  // namespace

std::vector<PortMapping> list_port_mappings(const PortMapping& first,
                                            const std::vector<PrivateListener>& extra_listeners) {
  std::vector<PortMapping> mappings{first};
  for (const PrivateListener& extra : extra_listeners) {
    PortMapping mapping{extra.protocol, first.endpoint, first.service_port};
    if (extra.port != 0) {
      mapping.endpoint.port = extra.port;
      mapping.service_port = extra.service_port != 0 ? extra.service_port : extra.port;
    }
    // Several public addresses can lead to one private port.
    const auto is_same = [&](const PortMapping& other) {
      return other.protocol == mapping.protocol && other.endpoint == mapping.endpoint;
    };
    if (std::ranges::none_of(mappings, is_same)) mappings.push_back(std::move(mapping));
  }
  return mappings;
}

std::string make_further_address(std::size_t index, bool uses_ipv6_range) {
  if (uses_ipv6_range) index += kMaxAddressCount;
  return fmt::format("127.1.{}.{}", index / 256, index % 256);
}

PrivatePort::PrivatePort(Protocol protocol, const Endpoint& endpoint,
                         const std::vector<PrivateListener>& extra_listeners) {
  for (const PortMapping& mapping :
       list_port_mappings({protocol, endpoint, endpoint.port}, extra_listeners))
    listeners_.push_back({mapping});
}

Endpoint PrivatePort::Listener::assign_endpoint(const std::string& requested_address, int socket) {
  // Sockets that were closed before any listen have only tested the port.
  if (bound_sockets && !bound_sockets->has_open_socket()) assigned_addresses.clear();
  const std::size_t index = assigned_addresses.size();
  if (index == kMaxAddressCount) return endpoint;
  const bool is_ipv6_only = is_ipv6_only_bind(requested_address, socket);
  if (index == 0) {
    is_first_socket_ipv6_only = is_ipv6_only;
    if (protocol == Protocol::Tcp) bound_sockets = std::make_shared<ListenerWatch>();
  }
  if (bound_sockets) bound_sockets->add_socket(socket);
  const auto entry = assigned_addresses.try_emplace(
      requested_address, index == 0 ? endpoint.address : make_further_address(index, is_ipv6_only));
  return {entry.first->second, endpoint.port};
}

PrivatePort::Listener* PrivatePort::find_bound_listener(int socket) {
  const std::optional<Endpoint> bound = get_bound_endpoint(socket);
  if (!bound) return nullptr;
  const auto listener = std::ranges::find_if(listeners_, [&](const Listener& candidate) {
    return bound->port == candidate.endpoint.port &&
           get_socket_protocol(socket) == candidate.protocol;
  });
  return listener == listeners_.end() ? nullptr : &*listener;
}

bool PrivatePort::is_listening() const {
  return std::ranges::all_of(listeners_, &Listener::is_listening);
}

bool PrivatePort::is_listening(Protocol protocol, std::uint16_t port) const {
  return std::ranges::any_of(listeners_, [&](const Listener& listener) {
    return listener.protocol == protocol && listener.endpoint.port == port && listener.is_listening;
  });
}

bool PrivatePort::has_leading_ipv6_socket() const {
  return std::ranges::any_of(listeners_, [](const Listener& listener) {
    return listener.is_first_socket_ipv6_only && listener.assigned_addresses.size() > 1;
  });
}

void PrivatePort::handle_syscall(int task_id, int process_id, const Registers& registers) {
  if (registers.orig_rax != SYS_bind && registers.orig_rax != SYS_listen) return;
  const FileDescriptor socket =
      duplicate_task_descriptor(task_id, process_id, static_cast<int>(registers.rdi));
  if (registers.orig_rax == SYS_bind) return redirect_bind(task_id, registers, socket.get());
  if (Listener* const listener = find_bound_listener(socket.get())) {
    listener->bound_sockets.reset();
    listener->is_listening |= get_bound_endpoint(socket.get()) == listener->endpoint;
  }
}

void PrivatePort::redirect_bind(int task_id, const Registers& registers, int socket) {
  const auto requested = decode_socket_address(read_bind_address(task_id, registers));
  if (!requested) return;
  const auto listener = std::ranges::find_if(listeners_, [&](const Listener& candidate) {
    return candidate.service_port == requested->port &&
           (socket < 0 || get_socket_protocol(socket) == candidate.protocol);
  });
  if (listener == listeners_.end()) return;
  const int error_number =
      bind_private_endpoint(socket, listener->assign_endpoint(requested->address, socket));
  listener->is_listening |= listener->protocol == Protocol::Udp && error_number == 0;
  skip_syscall(task_id, registers, -error_number);
}

}  // namespace tocsin
