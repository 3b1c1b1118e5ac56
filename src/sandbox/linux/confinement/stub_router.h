#pragma once

#include <optional>
#include <set>
#include <string>

#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/confinement/sandbox_init.h"
#include "sandbox/replica_gap.h"

namespace tocsin {

// The address argument of bind, connect or a send call.
struct SocketDestination {
  int family = 0;
  std::string name;  // ADDRESS:PORT, an absolute path, or @NAME for an abstract socket.
  std::optional<Endpoint> endpoint{};  // Set for an IP address.
};
[[nodiscard]] std::optional<SocketDestination> read_socket_destination(int task_id,
                                                                       const Registers& registers);
// Whether a UDP socket of the task's network, such as the replay's client, has that local endpoint.
[[nodiscard]] bool has_udp_receiver(int task_id, const Endpoint& endpoint);
// The system log and nscd. A service decides nothing by their presence.
[[nodiscard]] bool is_optional_server(const std::string& path);
// DNS and D-Bus. Their stubs answer as the real ones commonly do, so they contain no bug.
[[nodiscard]] bool is_system_server(const std::string& name);
[[nodiscard]] bool is_configured_stub(const ReplicaSpec& spec, const std::string& name);

// Connects a replica's sockets to the automatic stubs of its init process (see stub_dialects.h)
// whenever nothing in the replica listens at their destination.
class StubRouter {
 public:
  // What gets a stub until finish_start. A starting service connects to its own addresses to test
  // whether it runs already. So a listener's port never does, and a Unix socket only if the service
  // cannot start otherwise.
  enum class StartStubbing : std::uint8_t { SystemServers, Network, All };

  // `spec` and `descriptors` must outlive the router.
  StubRouter(const ReplicaSpec& spec, const ReplayDescriptors& descriptors, StartStubbing stubbing)
      : spec_(spec), descriptors_(descriptors), start_stubbing_(stubbing) {}

  // Call at each Seccomp stop.
  void observe_syscall(int task_id, int process_id, const Registers& registers);
  // Call once every task is blocked. Ends the connections on which the service would wait for ever,
  // and refuses their destinations for the rest of the run. Returns whether a task may continue.
  [[nodiscard]] bool end_silent_connections();

  // Adds the back ends of the start to `audit`.
  [[nodiscard]] Result<> finish_start(ReplayAudit& audit);
  [[nodiscard]] Result<> begin_run(bool fails_stubs);
  // Returns the destination of a stub that the run has used, or an empty string.
  [[nodiscard]] Result<std::string> finish_run();

  // Whether the init process takes part in the service's work.
  [[nodiscard]] bool has_stubs() const {
    return is_active_ || !spec_.settings.backend_stubs.empty();
  }
  [[nodiscard]] bool has_open_streams() const { return !open_streams_.empty(); }
  [[nodiscard]] bool has_refused_unix_socket() const { return !refused_unix_sockets_.empty(); }

 private:
  static constexpr std::size_t kMaxNameCount = 256;

  [[nodiscard]] bool has_own_server(int task_id, const SocketDestination& destination,
                                    int socket_type) const;
  void route_connection(int task_id, int socket, const Registers& registers,
                        const SocketDestination& destination);
  void connect_to_stub(int task_id, int socket, const Registers& registers, const Bytes& address);

  const ReplicaSpec& spec_;
  const ReplayDescriptors& descriptors_;
  StartStubbing start_stubbing_;
  bool is_starting_ = true;
  bool is_active_ = false;
  std::set<std::string> bound_names_;  // The file names and abstract names of its Unix sockets.
  std::set<std::string> refused_unix_sockets_;
  std::set<std::string> open_streams_;
  std::set<std::string> silent_destinations_;
  std::string stream_destination_;    // The latest in this run.
  std::string datagram_destination_;  // The latest in this replica, whose socket can stay open.
};

}  // namespace tocsin
