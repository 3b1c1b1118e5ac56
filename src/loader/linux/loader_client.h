#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>

#include "config/config.h"
#include "loader/loader.pb.h"
#include "platform/files.h"

// Requests to tocsin-loader. If none listens at socket_path and the caller is root, they start one.
namespace tocsin {

inline constexpr std::size_t kMaxLoaderMessageBytes = std::size_t{64} << 10;

struct LoaderReply {
  loader_wire::Response response;
  FileDescriptor descriptor;  // Valid if the action returns a channel.
};

// Returns once a loader serves the socket. It exits when it is unused.
[[nodiscard]] Result<> start_background_loader(const Path& socket_path,
                                               std::vector<std::string> options = {});

// False if no service is attached through that socket. A loader leaves it behind otherwise.
[[nodiscard]] bool may_have_attachments(const Path& socket_path);
// The fields that all services of an agent share.
[[nodiscard]] loader_wire::Service describe_agent(const Config& config);
[[nodiscard]] loader_wire::Service describe_service(loader_wire::Service agent,
                                                    const ServiceConfig& config);
// The request that detaches the agent's units and cgroups that `config` lacks.
[[nodiscard]] loader_wire::Request make_detachment_request(const Config& config);

// Blocks until the reply.
[[nodiscard]] Result<LoaderReply> call_loader(const Path& socket_path,
                                              const loader_wire::Request& request);

// Asks for the unit's full name and its cgroup. Blocks until the reply.
[[nodiscard]] Result<loader_wire::Response> check_unit(const Path& socket_path,
                                                       const std::string& unit_name);
// Whether that request has failed because the unit has no process, and is masked or has no file.
[[nodiscard]] bool is_uninstalled_unit_error(const Error& error);

// One request that does not block. Handlers run from the event loop only, never after destruction,
// and may destroy the object. Not thread-safe.
class LoaderCall {
 public:
  using ReplyHandler = std::function<void(Result<LoaderReply>)>;

  // on_close runs when the loader closes the connection after a successful reply.
  LoaderCall(asio::io_context& io_context, const Path& socket_path,
             const loader_wire::Request& request, ReplyHandler on_reply,
             std::function<void()> on_close = {});

 private:
  struct Connection;
  std::shared_ptr<Connection> connection_;
};

}  // namespace tocsin
