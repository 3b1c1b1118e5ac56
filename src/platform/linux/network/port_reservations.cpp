#include "platform/linux/network/port_reservations.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/socket_option.h"
#include "platform/socket_queues.h"

namespace tocsin {
namespace {

bool change_owner(int socket, uid_t user_id) {
  struct stat status {};
  if (fstat(socket, &status) == 0 && status.st_uid == user_id) return true;
  static const bool can_call_fchown = is_syscall_allowed(SYS_fchown);
  return can_call_fchown && fchown(socket, user_id, static_cast<gid_t>(-1)) == 0;
}

}  // namespace

void PortReservations::add_reservation(Protocol protocol, FileDescriptor reservation) {
  const Endpoint endpoint = get_bound_endpoint(reservation.get()).value();
  sockets_[{protocol, endpoint.port, endpoint.address}] = std::move(reservation);
}

bool PortReservations::reserve_endpoint(Protocol protocol, const Endpoint& endpoint) {
  const Key key{protocol, endpoint.port, endpoint.address};
  if (!sockets_.contains(key)) {
    FileDescriptor reservation;
    int error_number = open_reservation(protocol, endpoint, /*reuses_address=*/false, reservation);
    // The connections of an earlier supervisor's service may be in TIME_WAIT.
    if (error_number == EADDRINUSE && protocol == Protocol::Tcp)
      error_number = open_reservation(protocol, endpoint, /*reuses_address=*/true, reservation);
    // After any other error, as for an address that the host lacks, the service's bind decides.
    if (error_number != 0) return error_number != EADDRINUSE;
    sockets_[key] = std::move(reservation);
  }
  set_option(sockets_[key].get(), SOL_SOCKET, SO_REUSEADDR, 0);
  set_option(sockets_[key].get(), SOL_SOCKET, SO_REUSEPORT);
  return true;
}

bool PortReservations::has_listener(Protocol protocol, const Endpoint& endpoint) const {
  const auto entry = sockets_.find({protocol, endpoint.port, endpoint.address});
  const Bytes name = entry == sockets_.end() ? Bytes() : read_socket_name(entry->second.get());
  if (name.empty()) return false;
  const auto* address = reinterpret_cast<const sockaddr*>(name.data());
  const FileDescriptor diagnostics = open_diagnostics_socket();
  if (protocol == Protocol::Tcp)
    return count_free_backlog_slots(diagnostics.get(), address).has_value();
  // No connected socket matches an unspecified source.
  const sockaddr_storage source{.ss_family = address->sa_family};
  return query_udp_receive_buffer(diagnostics.get(), reinterpret_cast<const sockaddr*>(&source),
                                  address)
      .has_value();
}

int PortReservations::bind_service_socket(int socket, Protocol protocol, const Endpoint& endpoint) {
  if (!reserve_endpoint(protocol, endpoint)) return EADDRINUSE;
  // The SO_REUSEPORT that the reservation requires must not change what a second socket does.
  const bool is_port_shared = reuses_port(socket);
  if (!is_port_shared && has_listener(protocol, endpoint)) {
    if (protocol == Protocol::Tcp || !reuses_address(socket)) return EADDRINUSE;
    // The latest socket receives. With SO_REUSEPORT the kernel lists an IPv6 socket last instead of
    // first, but it prefers one that has an interface.
    if (is_ipv6_socket(socket)) bind_to_loopback_interface(socket);
  }
  // A datagram from a loopback address reaches no other host. Over IPv4 its send fails, and over
  // IPv6 only that of a socket of the loopback interface does.
  if (protocol == Protocol::Udp && endpoint.address == "::1") bind_to_loopback_interface(socket);
  admit_service_socket(socket, protocol, endpoint.port);
  const int error_number = bind_private_endpoint(socket, endpoint);
  // Otherwise the kernel would divide the clients among the service's sockets.
  if (protocol == Protocol::Udp && !is_port_shared) set_option(socket, SOL_SOCKET, SO_REUSEPORT, 0);
  return error_number;
}

void PortReservations::admit_service_socket(int socket, Protocol protocol, std::uint16_t port) {
  struct stat status {};
  if (fstat(socket, &status) != 0) return;
  for (auto& [key, reservation] : sockets_) {
    if (std::get<Protocol>(key) != protocol || std::get<std::uint16_t>(key) != port ||
        !reservation.is_valid())
      continue;
    set_option(socket, SOL_SOCKET, SO_REUSEPORT);
    // With another owner it would keep the service itself from the endpoint.
    if (!change_owner(reservation.get(), status.st_uid)) reservation.reset();
  }
}

}  // namespace tocsin
