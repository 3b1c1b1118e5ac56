#pragma once

#include "sandbox/windows/broker/broker_protocol.h"

// A program that handles replicas runs twice. The first process keeps its rights and is the broker
// of the second, the worker, which has none.
namespace tocsin {

struct BrokerOptions {
  Path staging_directory;  // Private. The worker gets an empty directory below it.
  std::vector<std::string> secret_paths;
  Bytes payload;
  std::map<int, int> descriptors;  // As in SpawnOptions.
};

// Starts this program as a worker, and serves it. Returns its exit code.
[[nodiscard]] Result<int> run_broker(BrokerOptions options);

// Returns a worker's channel to its broker, and -1 in any other process.
[[nodiscard]] int get_broker_channel();

}  // namespace tocsin
