#include <CLI/CLI.hpp>

#include "guard/guard_server.h"
#include "platform/child_process.h"
#include "platform/local_socket.h"
#include "platform/proxy_confinement.h"

namespace tocsin {
namespace {

// The socket's group lets an agent that runs as another user attach.
constexpr unsigned kSocketMode = 0660;

Result<> run_guard(const Path& socket_path) {
  raise_descriptor_limit();
  OomScore oom_score;
  if (socket_path.empty()) {
    const int channel = get_inherited_descriptor(kChannelDescriptor);
    if (!set_socket_timeout(channel, {})) {
      return make_error("descriptor {} is not a channel to the agent; use --socket to run detached",
                        kChannelDescriptor);
    }
    TOCSIN_RETURN_IF_ERROR(confine_proxy_process());
    return GuardServer(std::move(oom_score)).run_as_child(FileDescriptor(channel));
  }
  TOCSIN_ASSIGN_OR_RETURN(listener, listen_local_socket(socket_path, kSocketMode));
  LocalPeerInspector peer_inspector;
  TOCSIN_RETURN_IF_ERROR(confine_proxy_process());
  return GuardServer(std::move(oom_score))
      .run_detached(std::move(listener), std::move(peer_inspector));
}

}  // namespace
}  // namespace tocsin

int main(int argc, char** argv) {
  CLI::App application("The proxy that enforces a Tocsin agent's filters.", "tocsin-guard");
  std::string socket_path;
  application.add_option("--socket", socket_path,
                         "Run detached: wait for the agent on this Unix socket");
  application.set_version_flag("--version", TOCSIN_VERSION);
  CLI11_PARSE(application, argc, argv);

  const tocsin::Result<> result = tocsin::run_guard(socket_path);
  if (!result) fmt::print(stderr, "tocsin-guard: {}\n", result.error().message);
  // Exit handlers, such as a leak checker's, need system calls that the process has given up.
  std::_Exit(result ? 0 : 1);
}
