#pragma once

#include <functional>
#include <set>

#include "platform/files.h"
#include "platform/inet_socket.h"
#include "platform/windows/process/process_launch.h"
#include "sandbox/windows/broker/broker_protocol.h"

namespace tocsin {

// All that a confined process may use, apart from the system's libraries and settings.
struct ConfinementPolicy {
  Path image_directory;           // Readable. No other running replica has the same one.
  Path work_directory;            // Writable.
  std::set<std::uint16_t> ports;  // On loopback, for the sockets that Confinement opens.
  std::uint64_t max_memory_bytes = 0;
};

// Isolates one process. It outlives the process.
class Confinement {
 public:
  virtual ~Confinement() = default;

  // The process starts suspended. On failure it has run no instruction.
  [[nodiscard]] virtual Result<LaunchedProcess> launch_confined(
      LaunchOptions options, const ConfinementPolicy& policy) = 0;
  // Like start_connect, from inside the confinement.
  [[nodiscard]] virtual Result<FileDescriptor> connect_socket(Protocol protocol,
                                                              const SocketAddress& address) = 0;
  // Opens a TCP listener that the process can reach.
  [[nodiscard]] virtual Result<FileDescriptor> open_tcp_listener(const SocketAddress& address) = 0;
};

using ConfinementFactory = std::function<std::unique_ptr<Confinement>()>;

// A less privileged AppContainer in a job, on its own desktop, behind network filters.
[[nodiscard]] std::unique_ptr<Confinement> make_app_container(std::shared_ptr<BrokerClient> broker);
// Deletes that of this process's user, if there is one.
void delete_container_profile(const std::string& package_name);
// An AppContainer needs access both as its user and as its package.
[[nodiscard]] std::string make_shared_sddl(const std::string& account_sid,
                                           const std::string& package_sid, bool is_writable);

// Enforces nothing. It is the control of the self-test.
[[nodiscard]] std::unique_ptr<Confinement> make_null_confinement();

}  // namespace tocsin
