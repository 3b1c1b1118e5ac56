#include "platform/local_peer.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "platform/files.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/service_cgroup_name.h"

namespace tocsin {
namespace {

FileDescriptor open_process(int process_id) {
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
}

// Before Linux 6.5 an unrelated process may have the peer's ID by now.
FileDescriptor open_peer_process(int socket, int process_id) {
  int descriptor = -1;
  socklen_t length = sizeof(descriptor);
  if (getsockopt(socket, SOL_SOCKET, kPeerPidfdOption, &descriptor, &length) == 0)
    return FileDescriptor(descriptor);
  return errno == ENOPROTOOPT ? open_process(process_id) : FileDescriptor();
}

bool is_in_service_cgroup(int process_id) {
  const Result<Bytes> groups = read_file(fmt::format("/proc/{}/cgroup", process_id));
  return !groups || groups->find(fmt::format("/{}", kServiceCgroupPrefix)) != Bytes::npos;
}

}  // namespace

LocalPeerInspector::LocalPeerInspector() : inspected_(open_process(getpid())) {
  const std::string path = fmt::format("/proc/self/fdinfo/{}", inspected_.get());
  description_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  own_namespace_count_ = count_namespaces(open_process(getpid()).get());
}

std::size_t LocalPeerInspector::count_namespaces(int process_descriptor) const {
  std::array<char, 1024> buffer{};
  if (dup3(process_descriptor, inspected_.get(), O_CLOEXEC) < 0 ||
      pread(description_.get(), buffer.data(), buffer.size() - 1, 0) < 0) {
    return 0;
  }
  std::string_view text(buffer.data());
  text.remove_prefix(std::min(text.find("NSpid:"), text.size()));
  text = text.substr(0, text.find('\n'));
  return text.ends_with("-1") ? 0 : std::ranges::count(text, '\t');
}

bool LocalPeerInspector::is_isolated_service(int socket) const {
  if (own_namespace_count_ == 0) return false;  // Without /proc no service can be supervised.
  const Result<PeerCredentials> peer = read_peer_credentials(socket);
  if (!peer) return true;
  if (peer->process_id == 0) return false;  // It is outside the caller's PID namespace.
  const std::size_t count = count_namespaces(open_peer_process(socket, peer->process_id).get());
  return count == 0 || (count > own_namespace_count_ && (!is_untraced_process(peer->process_id) ||
                                                         is_in_service_cgroup(peer->process_id)));
}

}  // namespace tocsin
