// tocsin-launcher runs one `command` service on the kernel path. The agent starts it, with a
// channel, an InstanceLock and the service's cgroup as descriptors.

#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>

#include "launcher/linux/init_process.h"
#include "platform/child_process.h"
#include "platform/linux/confinement/namespaces.h"
#include "platform/local_socket.h"
#include "supervisor/linux/instance_lock.h"
#include "supervisor/linux/protocol.h"

namespace tocsin {
namespace {

// Returns in both the launcher and its init process.
Result<> launch_service() {
  for (const int descriptor : {kChannelDescriptor, kInstanceLockDescriptor, kCgroupDescriptor})
    set_close_on_exec(descriptor);
  // Only the end of the channel stops the service, so that it gets its stop_timeout.
  const SignalReceiver signals({SIGCHLD, SIGCONT, SIGHUP, SIGINT, SIGTERM});
  TOCSIN_ASSIGN_OR_RETURN(request, receive_agent_request(kChannelDescriptor));
  const auto* settings = std::get_if<SupervisorSettings>(&request);
  if (settings == nullptr) return make_error("the agent's first message has no settings");
  TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
  TOCSIN_ASSIGN_OR_RETURN(init_id, fork_into_namespaces(NamespaceSet::UserMountPid));
  if (init_id == 0) {
    set_parent_death_signal();
    sockets.first.reset();
    TOCSIN_RETURN_IF_ERROR(receive_exactly(sockets.second.get(), 1));
    set_dumpable(false);  // The service has the same user, and must not take the descriptors.
    return InitProcess(*settings, kChannelDescriptor).run_service();
  }
  TOCSIN_RETURN_IF_ERROR(map_identities_unchanged(init_id));
  TOCSIN_RETURN_IF_ERROR(send_all(sockets.first.get(), "+"));
  // The agent's death sends SIGCONT. A paused init process needs it too, to stop the service.
  while (waitpid(init_id, nullptr, WNOHANG | __WALL) == 0) {
    std::ignore = wait_until_readable(signals.get_descriptor(), std::chrono::hours(1));
    if (signals.take_signal() == SIGCONT) signal_process(init_id, SIGCONT);
  }
  return {};
}

}  // namespace
}  // namespace tocsin

int main() {
  using tocsin::kChannelDescriptor;
  if (!S_ISSOCK(tocsin::read_file_metadata(kChannelDescriptor).mode)) {
    fmt::print(stderr, "tocsin-launcher: this program is started by `tocsin agent`\n");
    return 1;
  }
  const tocsin::Result<> result = tocsin::launch_service();
  if (result) return 0;
  std::ignore =
      tocsin::send_service_event(kChannelDescriptor, tocsin::ServiceStop{result.error().message});
  return 1;
}
