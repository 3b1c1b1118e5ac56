// The members of TcpConnection that recognise a connection of the unit's own ExecStop=.
#include "guard/proxy/tcp_connection.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kStopCommandPollInterval = std::chrono::milliseconds(100);

}  // namespace

void TcpConnection::handle_wait_start() {
  if (client_inode_ != 0U && !proxied_server_)
    stop_command_timer_.start_if_idle(kStopCommandPollInterval);
}

void TcpConnection::poll_stop_command() {
  const LoggedSession& session = inspector_.get_session();
  if (!has_wait_reason() || session.has_rejected_input) return;
  if (is_expired_stop_command() && !backend_.is_open()) return abort_session();
  if (!client_inode_) {
    client_inode_ = query_tcp_socket_inode(service_.diagnostics_socket.get(), session.client.data(),
                                           get_local_address(client_.get_descriptor()).data());
  }
  if (!inspector_.is_stop_command() && service_.gate.is_stop_command_socket(*client_inode_)) {
    inspector_.exempt_stop_command(get_current_time());
    resume_timer_.start();
  }
  if (client_inode_ != 0U) stop_command_timer_.start(kStopCommandPollInterval);
}

bool TcpConnection::is_expired_stop_command() const {
  return inspector_.is_stop_command() &&
         !service_.gate.is_stop_command_socket(client_inode_.value_or(0));
}

}  // namespace tocsin
