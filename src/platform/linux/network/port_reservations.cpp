#include "platform/linux/network/port_reservations.h"

#include <sys/fsuid.h>
#include <sys/prctl.h>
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

// Sets the owner of the thread's new sockets, if the unit allows it. Restores the two attributes
// that a change of user resets (prctl(2)).
class ScopedSocketOwner {
 public:
  explicit ScopedSocketOwner(uid_t user_id) {
    prctl(PR_GET_PDEATHSIG, &parent_death_signal_);
    set_owner(user_id);
  }
  ScopedSocketOwner(const ScopedSocketOwner&) = delete;
  ScopedSocketOwner& operator=(const ScopedSocketOwner&) = delete;
  ~ScopedSocketOwner() {
    set_owner(previous_user_id_);
    prctl(PR_SET_PDEATHSIG, parent_death_signal_);
    prctl(PR_SET_DUMPABLE, dumpable_mode_);
  }

 private:
  static void set_owner(uid_t user_id) {
    static const bool can_call_setfsuid = is_syscall_allowed(SYS_setfsuid);
    if (can_call_setfsuid) {
      setfsuid(user_id);
      return;
    }
    static const bool can_call_setresuid = is_syscall_allowed(SYS_setresuid);
    if (can_call_setresuid) syscall(SYS_setresuid, -1, user_id, -1);
  }

  uid_t previous_user_id_ = geteuid();
  int dumpable_mode_ = prctl(PR_GET_DUMPABLE);
  int parent_death_signal_ = 0;
};

}  // namespace

void PortReservations::add_reservation(Protocol protocol, FileDescriptor reservation) {
  const Endpoint endpoint = get_bound_endpoint(reservation.get()).value();
  sockets_[{protocol, endpoint.port, endpoint.address}] = std::move(reservation);
}

bool PortReservations::reserve_endpoint(Protocol protocol, const Endpoint& endpoint) {
  if (endpoint.address == "::") {
    return reserve_endpoint(protocol, {"127.0.0.1", endpoint.port}) &&
           reserve_endpoint(protocol, {"::1", endpoint.port});
  }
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

std::optional<std::uint16_t> PortReservations::reserve_ipv6_port(Protocol protocol,
                                                                 std::uint16_t listener_port,
                                                                 std::size_t address_index) {
  std::uint16_t& port = ipv6_ports_[{protocol, listener_port, address_index}];
  if (port != 0) return port;
  FileDescriptor reservation;
  if (open_reservation(protocol, {"::1", 0}, /*reuses_address=*/false, reservation) != 0)
    return std::nullopt;
  port = get_bound_endpoint(reservation.get()).value().port;
  add_reservation(protocol, std::move(reservation));
  return port;
}

bool PortReservations::has_listener(Protocol protocol, const Endpoint& endpoint) const {
  const auto entry =
      sockets_.find({protocol, endpoint.port, endpoint.address == "::" ? "::1" : endpoint.address});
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
  // The kernel groups sockets of one interface. In the service's group, the reservation would take
  // an index of its steering program (SO_ATTACH_REUSEPORT_CBPF).
  if (protocol == Protocol::Udp && is_port_shared) bind_to_loopback_interface(socket);
  admit_service_socket(socket, protocol, endpoint.port);
  // Another socket may have taken the endpoint while its reservation was made again.
  const int error_number =
      reserve_endpoint(protocol, endpoint) ? bind_private_endpoint(socket, endpoint) : EADDRINUSE;
  // Otherwise the kernel would divide the clients among the service's sockets.
  if (protocol == Protocol::Udp && !is_port_shared) set_option(socket, SOL_SOCKET, SO_REUSEPORT, 0);
  return error_number;
}

void PortReservations::admit_service_socket(int socket, Protocol protocol, std::uint16_t port) {
  struct stat status {};
  if (fstat(socket, &status) != 0) return;
  std::vector<std::string> outdated_addresses;
  for (const auto& [key, reservation] : sockets_) {
    if (std::get<Protocol>(key) != protocol || std::get<std::uint16_t>(key) != port) continue;
    if (!reservation.is_valid()) continue;
    set_option(socket, SOL_SOCKET, SO_REUSEPORT);
    if (!change_owner(reservation.get(), status.st_uid))
      outdated_addresses.push_back(std::get<std::string>(key));
  }
  // A unit can grant CAP_SETUID without CAP_CHOWN. The reservation is then made again as that user.
  for (const std::string& address : outdated_addresses) {
    const ScopedSocketOwner owner(status.st_uid);
    const Key key{protocol, port, address};
    sockets_.erase(key);
    reserve_endpoint(protocol, {address, port});
    // With another owner it would keep the service itself from the endpoint.
    if (sockets_.contains(key) && !change_owner(sockets_[key].get(), status.st_uid))
      sockets_[key].reset();
  }
}

}  // namespace tocsin
