#pragma once

#include <mutex>
#include <thread>

#include "sandbox/stub_sockets.h"
#include "sandbox/windows/confinement/confinement.h"
#include "sandbox/windows/debug/breakpoints.h"

namespace tocsin {

// Serves one replica's back-end stubs on private loopback ports, from a thread. Breakpoints send
// the replica's connections there.
class StubServer {
 public:
  // `stubs` must outlive the server. `ports` has one entry for each.
  StubServer(const std::vector<BackendStub>& stubs, std::vector<std::uint16_t> ports)
      : stubs_(stubs), ports_(std::move(ports)) {}
  StubServer(const StubServer&) = delete;
  StubServer& operator=(const StubServer&) = delete;
  ~StubServer();

  // Call it between the launch of the process and its first instruction.
  [[nodiscard]] Result<> start_serving(Confinement& confinement);
  [[nodiscard]] Result<> add_hooks(const LoadedModule& module, TargetProcess& process,
                                   Breakpoints& breakpoints);

  // Whether a stub has work to do, or has done any within `period`.
  [[nodiscard]] bool is_active(Duration period);
  // The first destination without a stub since restart_recording, or an empty string.
  [[nodiscard]] std::string get_unreachable_endpoint();
  // See StubSockets.
  [[nodiscard]] std::string restart_recording(bool is_failing);

 private:
  void redirect_connection(TargetProcess& process, StoppedThread& thread);
  [[nodiscard]] std::vector<pollfd> list_poll_entries() const;
  void serve_until_readable(const FileDescriptor& socket);

  const std::vector<BackendStub>& stubs_;
  std::vector<std::uint16_t> ports_;
  FileDescriptor stop_socket_;
  std::thread thread_;
  std::mutex mutex_;  // Protects the rest.
  StubSockets sockets_;
  TimePoint activity_time_;
  std::string unreachable_endpoint_;
};

}  // namespace tocsin
