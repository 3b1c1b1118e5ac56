#include "loader/linux/loader_client.h"

#include <fcntl.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>

#include "platform/child_process.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/io/open_file.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

constexpr Duration kStartTimeout = std::chrono::seconds(10);
constexpr Duration kReplyTimeout = std::chrono::seconds(60);

Result<FileDescriptor> connect_loader(const Path& socket_path) {
  Result<FileDescriptor> socket = connect_local_socket(socket_path);
  if (socket) return socket;
  if (get_effective_identity().user_id != 0) {
    return make_error("{}; start tocsin-loader.service, or run as root", socket.error().message);
  }
  TOCSIN_RETURN_IF_ERROR(start_background_loader(socket_path));
  return connect_local_socket(socket_path);
}

Result<FileDescriptor> send_request(const Path& socket_path, const loader_wire::Request& request) {
  TOCSIN_ASSIGN_OR_RETURN(socket, connect_loader(socket_path));
  FileDescriptor network_namespace;
  std::vector<int> descriptors;
  if (request.action() == loader_wire::Request::ATTACH) {
    network_namespace.reset(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC));
    if (!network_namespace.is_valid()) return make_system_error("cannot open /proc/self/ns/net");
    descriptors.push_back(network_namespace.get());
  }
  const Result<> sent =
      send_with_descriptors(socket.get(), request.SerializeAsString(), descriptors);
  // The loader refuses an unknown user without reading the request.
  if (!sent && !wait_until_readable(socket.get(), Duration::zero())) return forward_error(sent);
  return socket;
}

Result<LoaderReply> receive_reply(int socket) {
  Result<DescriptorMessage> message = receive_with_descriptors(socket, kMaxLoaderMessageBytes);
  if (!message) return make_error("the loader did not reply: {}", message.error().message);
  LoaderReply reply;
  // The first byte is padding, because an empty response could not be sent.
  if (!reply.response.ParseFromString(message->payload.substr(1)))
    return make_error("the loader sent an invalid reply");
  if (!reply.response.error().empty()) return make_error("{}", reply.response.error());
  if (!message->descriptors.empty()) reply.descriptor = std::move(message->descriptors.front());
  return reply;
}

}  // namespace

Result<> start_background_loader(const Path& socket_path, std::vector<std::string> options) {
  options.insert(options.begin(),
                 {get_sibling_path("tocsin-loader"), "--background", "--socket", socket_path});
  TOCSIN_ASSIGN_OR_RETURN(errors, create_memory_file(""));
  TOCSIN_ASSIGN_OR_RETURN(process, ChildProcess::spawn({options, {{2, errors.get()}}}));
  if (process.wait_for_exit(kStartTimeout) == 0) return {};
  return make_error("cannot start the loader: {}",
                    escape_bytes(read_open_file(errors.get()).value_or(""), 1024));
}

bool may_have_attachments(const Path& socket_path) {
  return read_file_metadata(socket_path).mode != 0;
}

loader_wire::Service describe_agent(const Config& config) {
  loader_wire::Service service;
  service.set_instance(config.data_directory);
  service.set_config_path(std::filesystem::absolute(config.requested_path));
  return service;
}

loader_wire::Service describe_service(loader_wire::Service agent, const ServiceConfig& config) {
  loader_wire::Service service = std::move(agent);
  service.set_name(config.name);
  service.set_unit(config.target.unit);
  service.set_cgroup_directory(config.target.cgroup);
  service.set_is_launched(!config.target.is_set());
  service.set_is_enforced(config.guard.mode == GuardMode::Enforce);
  service.set_capture_bytes(config.capture_bytes);
  for (const std::uint16_t port : list_privileged_ports(config)) service.add_privileged_ports(port);
  return service;
}

loader_wire::Request make_detachment_request(const Config& config) {
  loader_wire::Request request;
  request.set_action(loader_wire::Request::DETACH_OTHERS);
  *request.mutable_service() = describe_agent(config);
  for (const ServiceConfig& service : config.services) {
    if (service.target.is_set()) *request.add_retained_services() = describe_service({}, service);
  }
  return request;
}

Result<LoaderReply> call_loader(const Path& socket_path, const loader_wire::Request& request) {
  TOCSIN_ASSIGN_OR_RETURN(socket, send_request(socket_path, request));
  TOCSIN_RETURN_IF_ERROR(set_socket_timeout(socket.get(), kReplyTimeout));
  return receive_reply(socket.get());
}

Result<loader_wire::Response> check_unit(const Path& socket_path, const std::string& unit_name) {
  loader_wire::Request request;
  request.set_action(loader_wire::Request::CHECK);
  request.mutable_service()->set_name("adoption");
  request.mutable_service()->set_unit(complete_unit_name(unit_name));
  return call_loader(socket_path, request).map([](const LoaderReply& reply) {
    return reply.response;
  });
}

// SystemdClient::locate_unit() makes these errors.
bool is_uninstalled_unit_error(const Error& error) {
  return error.message.ends_with(" has the load state not-found") ||
         error.message.ends_with(" has the load state masked");
}

struct LoaderCall::Connection : std::enable_shared_from_this<Connection> {
  explicit Connection(asio::io_context& io_context) : socket(io_context) {}

  void call_when_readable(void (Connection::*method)()) {
    socket.async_wait(asio::posix::descriptor_base::wait_read,
                      [weak_self = weak_from_this(), method](std::error_code /*error*/) {
                        if (const auto self = weak_self.lock()) (*self.*method)();
                      });
  }

  void handle_reply() {
    if (!wait_until_readable(socket.native_handle(), Duration::zero()))
      return call_when_readable(&Connection::handle_reply);
    Result<LoaderReply> reply = receive_reply(socket.native_handle());
    if (reply && on_close) {
      call_when_readable(&Connection::handle_close);
    } else {
      socket.close();
    }
    on_reply(std::move(reply));
  }

  void handle_close() {
    if (!wait_until_readable(socket.native_handle(), Duration::zero()))
      return call_when_readable(&Connection::handle_close);
    on_close();
  }

  asio::posix::stream_descriptor socket;
  ReplyHandler on_reply;
  std::function<void()> on_close;
};

LoaderCall::LoaderCall(asio::io_context& io_context, const Path& socket_path,
                       const loader_wire::Request& request, ReplyHandler on_reply,
                       std::function<void()> on_close)
    : connection_(std::make_shared<Connection>(io_context)) {
  connection_->on_reply = std::move(on_reply);
  connection_->on_close = std::move(on_close);
  Result<FileDescriptor> socket = send_request(socket_path, request);
  if (!socket) {
    asio::post(io_context,
               [connection = std::weak_ptr(connection_), error = forward_error(socket)] {
                 if (const auto self = connection.lock()) self->on_reply(error);
               });
    return;
  }
  connection_->socket.assign(socket->release());
  connection_->call_when_readable(&Connection::handle_reply);
}

}  // namespace tocsin
