#include "observer/linux/observer_process.h"

#include <unistd.h>

#include <charconv>
#include <csignal>

#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/local_socket.h"
#include "supervisor/linux/protocol.h"

namespace tocsin {
namespace {

Result<std::uint32_t> parse_number(const std::string& text) {
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size())
    return make_error("argument={} is not a number", text);
  return number;
}

}  // namespace

Result<ChildProcess> spawn_observer(const ObserverOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(listener, listen_local_socket(options.socket_path));
  return ChildProcess::spawn(
      {.arguments = {get_sibling_path("tocsin-observer"), options.pin_directory,
                     std::to_string(options.service_id), options.cgroup_directory, options.unit,
                     std::to_string(options.agent_identity.user_id),
                     std::to_string(options.agent_identity.group_id)},
       .descriptors = {{kChannelDescriptor, listener.get()}},
       .parent_death_signal = 0});
}

Result<ObserverOptions> parse_observer_arguments(const std::vector<std::string>& arguments) {
  if (arguments.size() != 6) return make_error("this program is started by the loader");
  TOCSIN_ASSIGN_OR_RETURN(service_id, parse_number(arguments[1]));
  TOCSIN_ASSIGN_OR_RETURN(user_id, parse_number(arguments[4]));
  TOCSIN_ASSIGN_OR_RETURN(group_id, parse_number(arguments[5]));
  return ObserverOptions{arguments[0], service_id, arguments[2], arguments[3], {user_id, group_id}};
}

Result<FileDescriptor> connect_observer(const Path& socket_path) {
  return connect_local_socket(socket_path);
}

bool is_outdated_observer(int channel) {
  const auto peer = read_peer_credentials(channel);
  // Until the observer has called listen, the peer is its loader. That of version 0.6.0 never does.
  if (!peer || peer->process_id <= 0 || peer->process_id == getpid()) return false;
  const FileMetadata installed = read_file_metadata(get_sibling_path("tocsin-observer"));
  return installed.mode != 0 &&
         !installed.is_same_file(read_file_metadata(fmt::format("/proc/{}/exe", peer->process_id)));
}

void stop_observer(const Path& socket_path) {
  constexpr Duration kExitTimeout = std::chrono::seconds(5);
  const auto channel = connect_local_socket(socket_path);
  std::error_code error;
  std::filesystem::remove(socket_path, error);
  if (!channel) return;
  // A stopped observer would keep the service's processes traced.
  if (const auto peer = read_peer_credentials(channel->get()); peer && peer->process_id > 0)
    signal_process(peer->process_id, SIGCONT);
  if (send_agent_request(channel->get(), SupervisorRefusal{"the service is detached"}))
    std::ignore = wait_until_readable(channel->get(), kExitTimeout);
}

}  // namespace tocsin
