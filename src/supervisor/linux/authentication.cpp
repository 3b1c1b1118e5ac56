#include "supervisor/linux/authentication.h"

#include "platform/linux/confinement/namespaces.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/procfs.h"
#include "platform/local_peer.h"

namespace tocsin {
namespace {

// The kernel truncates the name to 15 characters.
bool has_supervisor_name(int process_id) {
  return read_status_field(process_id, "Name") == "tocsin-supervis";
}

}  // namespace

Result<> authenticate_supervisor(int socket, std::optional<std::uint32_t> service_user_id) {
  TOCSIN_ASSIGN_OR_RETURN(peer, read_peer_credentials(socket));
  if (peer.user_id != 0 && peer.user_id != get_effective_identity().user_id &&
      peer.user_id != service_user_id) {
    return make_error("uid={} is not root, the agent's user or the service's `user`", peer.user_id);
  }
  const std::string tracer_id = read_status_field(peer.process_id, "TracerPid");
  if (tracer_id.empty()) {
    return make_error("the agent cannot read /proc/{}/status (see ProtectProc= of its unit)",
                      peer.process_id);
  }
  if (tracer_id != "0") return make_error("pid={} is traced by pid={}", peer.process_id, tracer_id);
  // The process that connected may have exited, and an unrelated one may now have its ID.
  if (!has_supervisor_name(peer.process_id) ||
      !read_status_field(peer.process_id, "Uid").starts_with(fmt::format("{}\t", peer.user_id))) {
    return make_error("pid={} is not a tocsin-supervisor of uid={}", peer.process_id, peer.user_id);
  }
  if (!is_untraced_process(peer.process_id) || LocalPeerInspector().is_isolated_service(socket))
    return make_error("pid={} has ended, or belongs to a supervised service", peer.process_id);
  return {};
}

int find_proxy_id(int socket) {
  const auto peer = read_peer_credentials(socket);
  const int parent_id = peer ? read_status_number(peer->process_id, "PPid") : 0;
  return has_supervisor_name(parent_id) ? parent_id : 0;
}

}  // namespace tocsin
