#include "supervisor/linux/service_manager.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "platform/file_descriptor.h"

namespace tocsin {

bool is_started_by_service_manager() { return std::getenv("INVOCATION_ID") != nullptr; }

void notify_readiness() {
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  const std::string_view path = variable != nullptr ? variable : "";
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() > sizeof(address.sun_path)) return;
  path.copy(address.sun_path, path.size());
  if (path.front() == '@') address.sun_path[0] = '\0';
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  constexpr std::string_view kMessage = "READY=1";
  sendto(socket.get(), kMessage.data(), kMessage.size(), 0, reinterpret_cast<sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + path.size());
}

std::vector<std::string> readdress_variables(std::vector<std::string> environment,
                                             int supervisor_id) {
  for (const char* name : {"WATCHDOG_PID", "SYSTEMD_EXEC_PID", "LISTEN_PID"}) {
    std::ranges::replace(environment, fmt::format("{}={}", name, supervisor_id),
                         fmt::format("{}={}", name, getpid()));
  }
  if (std::erase(environment, "TOCSIN_HIDE_NOTIFY_SOCKET=1") != 0) {
    std::erase_if(environment,
                  [](const std::string& entry) { return entry.starts_with("NOTIFY_SOCKET="); });
  }
  return environment;
}

void print_diagnostic(const std::string& line) { std::fputs((line + "\n").c_str(), stderr); }

}  // namespace tocsin
