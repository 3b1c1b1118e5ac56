#include "sandbox/linux/confinement/stub_router.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "platform/inet_socket.h"
#include "platform/linux/io/open_file.h"
#include "platform/linux/network/service_socket.h"
#include "platform/socket_option.h"
#include "platform/socket_queues.h"
#include "sandbox/linux/confinement/replica_root.h"
#include "sandbox/linux/confinement/stub_server.h"
#include "sandbox/linux/spec/path_arguments.h"
#include "sandbox/replay_conditions.h"

namespace tocsin {
namespace {

constexpr std::array kOptionalServers = {"/dev/log", "/run/systemd/journal", "/run/nscd",
                                         "/var/run/nscd"};

Bytes read_address_argument(int task_id, const Registers& registers) {
  const auto read_address = [&](std::uint64_t address, socklen_t length) {
    const auto size_bytes = std::min<std::size_t>(length, sizeof(sockaddr_storage));
    return address == 0 ? Bytes() : read_task_memory(task_id, address, size_bytes);
  };
  switch (registers.orig_rax) {
    case SYS_bind:
    case SYS_connect:
      return read_address(registers.rsi, registers.rdx);
    case SYS_sendto:
      return read_address(registers.r8, registers.r9);
    case SYS_sendmsg:
    case SYS_sendmmsg: {
      const msghdr header = read_task_value<msghdr>(task_id, registers.rsi).value_or(msghdr{});
      return read_address(reinterpret_cast<std::uint64_t>(header.msg_name), header.msg_namelen);
    }
    default:
      return {};
  }
}

int read_socket_option(int socket, int option) {
  int value = 0;
  socklen_t value_bytes = sizeof(value);
  getsockopt(socket, SOL_SOCKET, option, &value, &value_bytes);
  return value;
}

bool is_local_address(const Endpoint& endpoint) {
  return is_loopback(endpoint) || endpoint.address == "0.0.0.0" || endpoint.address == "::" ||
         endpoint.address == kRemoteClientAddress;
}

// Unlike its path, this is the same behind a symbolic link and in a chroot.
std::string get_socket_name(const std::string& name) {
  return name.starts_with('@') ? name : Path(name).filename().native();
}

}  // namespace

std::optional<SocketDestination> read_socket_destination(int task_id, const Registers& registers) {
  constexpr std::size_t kPathOffset = offsetof(sockaddr_un, sun_path);
  const Bytes argument = read_address_argument(task_id, registers);
  sa_family_t family = AF_UNSPEC;
  argument.copy(reinterpret_cast<char*>(&family), sizeof(family));
  if (family == AF_UNIX && argument.size() > kPathOffset) {
    const char* const path = argument.c_str() + kPathOffset;
    return SocketDestination{family, *path == '\0' ? "@" + std::string(path + 1)
                                                   : make_absolute(task_id, path).native()};
  }
  const auto endpoint = family == AF_UNSPEC ? std::nullopt : decode_socket_address(argument);
  if (!endpoint) return std::nullopt;
  return SocketDestination{family, to_string(*endpoint), endpoint};
}

bool has_udp_receiver(int task_id, const Endpoint& endpoint) {
  if (!is_local_address(endpoint)) return false;
  const std::string port_suffix = fmt::format(":{:04X}", endpoint.port);
  for (const char* table : {"udp", "udp6"}) {
    std::istringstream lines(
        read_file(fmt::format("/proc/{}/net/{}", task_id, table)).value_or(""));
    for (std::string index, local, rest; lines >> index >> local && std::getline(lines, rest);) {
      if (local.ends_with(port_suffix)) return true;
    }
  }
  return false;
}

bool is_optional_server(const std::string& path) {
  return is_within_any_directory(path, kOptionalServers);
}

bool is_system_server(const std::string& name) {
  return name.ends_with(":53") || name.ends_with("/system_bus_socket");
}

bool is_configured_stub(const ReplicaSpec& spec, const std::string& name) {
  return std::ranges::any_of(spec.settings.backend_stubs, [&](const BackendStub& stub) {
    return to_string(stub.endpoint) == name;
  });
}

void StubRouter::observe_syscall(int task_id, int process_id, const Registers& registers) {
  if (registers.orig_rax != SYS_connect && registers.orig_rax != SYS_bind) return;
  const std::optional<SocketDestination> destination = read_socket_destination(task_id, registers);
  if (!destination) return;
  if (registers.orig_rax == SYS_connect) {
    const FileDescriptor socket =
        duplicate_task_descriptor(task_id, process_id, static_cast<int>(registers.rdi));
    if (socket.is_valid()) route_connection(task_id, socket.get(), registers, *destination);
  } else if (!destination->endpoint && bound_names_.size() < kMaxNameCount) {
    const std::string name = get_socket_name(destination->name);
    bound_names_.insert(name);
    std::erase_if(refused_unix_sockets_,
                  [&](const std::string& other) { return get_socket_name(other) == name; });
  }
}

bool StubRouter::has_own_server(int task_id, const SocketDestination& destination,
                                int socket_type) const {
  if (!destination.endpoint) {
    const Path path = fmt::format("/proc/{}/root{}", task_id, destination.name);
    return bound_names_.contains(get_socket_name(destination.name)) ||
           (S_ISSOCK(read_file_metadata(path).mode) && is_on_writable_mount(path));
  }
  const Endpoint& endpoint = *destination.endpoint;
  if (socket_type == SOCK_STREAM && is_configured_stub(spec_, destination.name)) return true;
  if (!is_local_address(endpoint)) return false;
  if (is_starting_ &&
      std::ranges::count(list_replica_listeners(spec_), endpoint.port, &PrivateListener::port) > 0)
    return true;
  if (socket_type == SOCK_DGRAM) return has_udp_receiver(task_id, endpoint);
  const bool is_ipv6 = endpoint.address.find(':') != std::string::npos;
  const Endpoint local{is_loopback(endpoint) ? endpoint.address
                       : is_ipv6             ? "::1"
                                             : "127.0.0.1",
                       endpoint.port};
  const Result<SocketAddress> address = to_socket_address(local);
  return address &&
         count_free_backlog_slots(descriptors_.diagnostics.get(), address->data()).has_value();
}

void StubRouter::route_connection(int task_id, int socket, const Registers& registers,
                                  const SocketDestination& destination) {
  const int type = read_socket_option(socket, SO_TYPE);
  const std::string& name = destination.name;
  const bool is_refused =
      is_starting_ && start_stubbing_ == StartStubbing::SystemServers && !is_system_server(name);
  if (is_refused && is_configured_stub(spec_, name))
    return skip_syscall(task_id, registers, -ECONNREFUSED);
  if (read_socket_option(socket, SO_DOMAIN) != destination.family ||
      has_own_server(task_id, destination, type) || silent_destinations_.contains(name))
    return;
  if (is_optional_server(name)) {
    if (type == SOCK_DGRAM)
      connect_to_stub(task_id, socket, registers, make_stub_address(AF_UNIX, kLogStubName));
    return;
  }
  if (is_starting_ && !destination.endpoint && start_stubbing_ != StartStubbing::All) {
    if (refused_unix_sockets_.size() < kMaxNameCount) refused_unix_sockets_.insert(name);
    return;
  }
  if (is_refused) return;
  (type == SOCK_DGRAM ? datagram_destination_ : stream_destination_) = name;
  if (type != SOCK_DGRAM && open_streams_.size() < kMaxNameCount) open_streams_.insert(name);
  if (destination.family == AF_INET6) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  connect_to_stub(task_id, socket, registers, make_stub_address(destination.family));
}

// The tracer must not block. A blocking socket's next call waits for the handshake instead.
void StubRouter::connect_to_stub(int task_id, int socket, const Registers& registers,
                                 const Bytes& address) {
  is_active_ = true;
  const int flags = fcntl(socket, F_GETFL);
  fcntl(socket, F_SETFL, flags | O_NONBLOCK);
  int error_number =
      connect(socket, reinterpret_cast<const sockaddr*>(address.data()), address.size()) == 0
          ? 0
          : errno;
  fcntl(socket, F_SETFL, flags);
  if (error_number == EINPROGRESS && (flags & O_NONBLOCK) == 0) error_number = 0;
  skip_syscall(task_id, registers, -error_number);
}

bool StubRouter::end_silent_connections() {
  if (open_streams_.empty()) return false;
  std::set<std::string> destinations = std::exchange(open_streams_, {});
  if (!request_end_of_silent_stubs(descriptors_).value_or(false)) return false;
  silent_destinations_.merge(destinations);
  return true;
}

Result<> StubRouter::finish_start(ReplayAudit& audit) {
  is_starting_ = false;
  TOCSIN_ASSIGN_OR_RETURN(used_stub, finish_run());
  if (!audit.gap && !used_stub.empty()) audit.gap = {ResourceKind::BackEnd, std::move(used_stub)};
  for (const std::string& name : refused_unix_sockets_) {
    if (!name.starts_with('@')) {
      audit.unknown_paths.push_back(name);
    } else if (!audit.gap) {
      audit.gap = {ResourceKind::BackEnd, name};
    }
  }
  return {};
}

Result<> StubRouter::begin_run(bool fails_stubs) {
  open_streams_.clear();
  silent_destinations_.clear();
  stream_destination_.clear();
  if (has_stubs() || fails_stubs)
    TOCSIN_RETURN_IF_ERROR(exchange_stub_recording(descriptors_, fails_stubs));
  return {};
}

Result<std::string> StubRouter::finish_run() {
  silent_destinations_.clear();
  if (!has_stubs()) return std::string();
  TOCSIN_ASSIGN_OR_RETURN(endpoint, exchange_stub_recording(descriptors_, false));
  if (endpoint != kAutomaticStubMarker) return endpoint;
  if (!stream_destination_.empty()) return stream_destination_;
  return datagram_destination_.empty() ? "a server of its start" : datagram_destination_;
}

}  // namespace tocsin
