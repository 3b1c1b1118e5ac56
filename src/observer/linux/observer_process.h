#pragma once

#include <cstdint>
#include <string>

#include "platform/child_process.h"
#include "platform/linux/confinement/namespaces.h"

// The loader's interface to tocsin-observer, the process that observes one attached service.
namespace tocsin {

// Everything that the observer trusts. Its agent cannot change any of it.
struct ObserverOptions {
  Path pin_directory;  // Of ProcessHooks, to which the service is attached.
  std::uint32_t service_id = 0;
  Path cgroup_directory;
  std::string unit;  // Empty if the service is no systemd unit.
  UserIdentity agent_identity;
  Path socket_path;  // In a directory that only root can enter.
};

// Needs root, and does not wait for the observer. Its socket accepts connections on return. The
// observer survives the death of the caller, but not the destruction of the result.
[[nodiscard]] Result<ChildProcess> spawn_observer(const ObserverOptions& options);

// Returns the channel for create_observer_client. It replaces the observer's previous channel.
// Fails if no observer runs.
[[nodiscard]] Result<FileDescriptor> connect_observer(const Path& socket_path);

// Removes the socket, and waits up to 5 s until the observer has removed its execution filters from
// the service and exited. It need not be a child of the caller. If a signal ends it instead, the
// processes that it has patched die with it.
void stop_observer(const Path& socket_path);

// For the observer's main function.
[[nodiscard]] Result<ObserverOptions> parse_observer_arguments(
    const std::vector<std::string>& arguments);
// Whether an upgrade has replaced the program of the observer at the other end.
[[nodiscard]] bool is_outdated_observer(int channel);

}  // namespace tocsin
