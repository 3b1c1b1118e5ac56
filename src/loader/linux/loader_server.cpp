#include "loader/linux/loader_server.h"

#include <sys/socket.h>

#include <algorithm>

#include "loader/linux/control_group.h"
#include "platform/clock.h"
#include "platform/linux/io/open_file.h"

namespace tocsin {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::seconds(1);
// Programs that a CHECK has loaded stay for this long, because an ATTACH usually follows.
constexpr Duration kIdleTimeout = std::chrono::seconds(2);
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

void send_reply(int socket, Result<LoaderReply> result) {
  LoaderReply reply;
  if (result) {
    reply = std::move(*result);
  } else {
    reply.response.set_error(result.error().message.substr(0, kMaxLoaderMessageBytes / 2));
  }
  std::vector<int> descriptors;
  if (reply.descriptor.is_valid()) descriptors.push_back(reply.descriptor.get());
  std::ignore =
      send_with_descriptors(socket, ' ' + reply.response.SerializeAsString(), descriptors);
}

}  // namespace

LoaderServer::LoaderServer(asio::io_context& io_context, FileDescriptor listener,
                           AttachmentTable& table, const Grants& grants, bool exits_when_idle)
    : io_context_(io_context),
      listener_(io_context, listener.release()),
      table_(table),
      grants_(grants),
      exits_when_idle_(exits_when_idle),
      last_request_time_(get_current_time()) {
  listener_.native_non_blocking(true);
  accept_clients();
  schedule_maintenance();
}

void LoaderServer::accept_clients() {
  const auto resume_accepting = [this](std::error_code /*error*/) { accept_clients(); };
  // Each accepted client returns to the event loop, so that a flood of them delays no request.
  FileDescriptor socket(
      accept4(listener_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!socket.is_valid() && errno == EAGAIN)
    return listener_.async_wait(asio::posix::descriptor_base::wait_read, resume_accepting);
  // Descriptor exhaustion would otherwise be a busy loop.
  accept_timer_.expires_after(socket.is_valid() ? Duration::zero() : kAcceptRetryDelay);
  accept_timer_.async_wait(resume_accepting);
  if (!socket.is_valid()) return;
  const Result<UserIdentity> client = authenticate_client(socket.get());
  if (!client) return send_reply(socket.get(), forward_error(client));
  connections_.push_front({{io_context_, socket.release()}, *client});
  call_when_readable(connections_.begin(), &LoaderServer::serve_request);
}

Result<UserIdentity> LoaderServer::authenticate_client(int socket) const {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &length) != 0)
    return make_system_error("the loader cannot identify its client");
  TOCSIN_RETURN_IF_ERROR(grants_.check_user(credentials.uid));
  if (peer_inspector_.is_isolated_service(socket))
    return make_error("the loader does not serve a protected service");
  return UserIdentity{credentials.uid, credentials.gid};
}

void LoaderServer::call_when_readable(ConnectionIterator connection,
                                      void (LoaderServer::*method)(ConnectionIterator)) {
  connection->socket.async_wait(
      asio::posix::descriptor_base::wait_read, [this, connection, method](std::error_code error) {
        if (!error && !wait_until_readable(connection->socket.native_handle(), Duration::zero()))
          return call_when_readable(connection, method);
        (this->*method)(connection);
      });
}

void LoaderServer::serve_request(ConnectionIterator connection) {
  const int socket = connection->socket.native_handle();
  const Result<DescriptorMessage> message =
      receive_with_descriptors(socket, kMaxLoaderMessageBytes);
  loader_wire::Request request;
  if (!message || !request.ParseFromString(message->payload)) {
    send_reply(socket, make_error("the loader cannot decode the request"));
    return close_connection(connection);
  }
  const int network_namespace = message->descriptors.empty() ? -1 : message->descriptors[0].get();
  send_reply(socket, handle_loader_request(table_, grants_, connection->client, request,
                                           network_namespace, connection->token));
  last_request_time_ = get_current_time();
  call_when_readable(connection, &LoaderServer::close_connection);
}

void LoaderServer::schedule_maintenance() {
  maintenance_timer_.expires_after(kMaintenanceInterval);
  maintenance_timer_.async_wait([this](std::error_code /*error*/) {
    const bool is_idle = get_current_time() > last_request_time_ + kIdleTimeout;
    if (is_idle || !table_.get_records().empty()) table_.collect_garbage();
    table_.repair_attachments();
    // The queue of an enforced service's held input would end with this process.
    const bool is_needed = std::ranges::any_of(table_.get_records(), [](const auto& entry) {
      const loader_wire::Attachment& record = entry.second;
      return record.service().is_launched() ||
             (record.service().is_enforced() && has_cgroup_processes(record.cgroup_directory()));
    });
    if (exits_when_idle_ && is_idle && connections_.empty() && !is_needed)
      return io_context_.stop();
    schedule_maintenance();
  });
}

}  // namespace tocsin
