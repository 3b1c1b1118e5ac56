#include "sandbox/linux/confinement/notification_sink.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

#include "platform/linux/network/replica_network.h"
#include "platform/linux/process/process_control.h"

namespace tocsin {
namespace {

constexpr std::string_view kVariablePrefix = "NOTIFY_SOCKET=";
constexpr std::string_view kSinkPath = "/dev/shm/tocsin-notify";
constexpr const char* kReadinessPath = "/dev/shm/tocsin-ready";

}  // namespace

bool has_notification_variable(const std::vector<std::string>& environment) {
  return std::ranges::any_of(environment, [](const std::string& variable) {
    return variable.starts_with(kVariablePrefix);
  });
}

void redirect_notifications(std::vector<std::string>& environment) {
  if (has_notification_variable(environment))
    set_variable(environment, std::string(kVariablePrefix).append(kSinkPath));
}

FileDescriptor bind_notification_sink() {
  FileDescriptor sink(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  kSinkPath.copy(address.sun_path, kSinkPath.size());
  if (bind(sink.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) return {};
  return sink;
}

void discard_notifications(int sink) {
  if (receive_available(sink, Protocol::Udp).data.find("READY=1") != Bytes::npos)
    std::ignore = write_file(kReadinessPath, "");
}

bool has_announced_readiness(int init_process_id) {
  return read_file_metadata(Path(fmt::format("/proc/{}/root{}", init_process_id, kReadinessPath)))
             .mode != 0;
}

}  // namespace tocsin
