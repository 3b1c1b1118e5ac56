#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/endpoint.h"
#include "common/session.h"
#include "sandbox/replica_settings.h"

namespace tocsin {

// How one live service is run.
struct SupervisorSettings {
  std::string name;
  Protocol protocol = Protocol::Tcp;
  // "{port}" stands for the private port. Empty for a `unit` or `cgroup`.
  std::vector<std::string> command;
  // Windows: instead of `command`, the name under which the service control manager runs it.
  std::string windows_service;
  // The service's fixed private endpoint. Without it the supervisor chooses a free port.
  std::optional<Endpoint> backend;
  // With `command`: the directory (empty: the agent's) and additional NAME=VALUE variables.
  std::string working_directory;
  std::vector<std::string> environment;
  // The files and directories that neither the service nor its replicas can reach: the agent's
  // key, configuration, roster, data directory and control socket. The agent fills this in.
  std::vector<std::string> private_paths;
  ReplicaSettings replica;
  // The time from SIGTERM to SIGKILL when Tocsin ends the service.
  Duration stop_timeout = std::chrono::seconds(60);
  // Windows: a directory that the monitor creates and locks, so that the service does not start
  // while its predecessor still saves its data or holds its port. The agent fills this in.
  std::string lock_directory;
  // If not 0, the port that the service asks for. It gets the private port, and cannot tell.
  std::uint16_t service_port = 0;
  // If not empty, the service expects a PROXY header, and this one describes a local client.
  Bytes proxy_header;
  // Linux: the agent's data directory, for InstanceLock. The agent fills this in.
  std::string instance_directory;
  // Linux: a service does not start while this is set. The monitor fills this in.
  bool has_stopping_predecessor = false;
  // Linux: the symlinks on the way to private_paths. The monitor fills this in.
  std::vector<std::string> private_links;

  bool operator==(const SupervisorSettings&) const = default;
};

}  // namespace tocsin
