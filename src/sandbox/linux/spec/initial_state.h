#pragma once

#include <optional>

#include "sandbox/linux/spec/replica_spec.h"

// The empty database of a server that cannot start from an empty directory.
namespace tocsin {

struct Initialiser;

// What a package's initialiser has written.
struct InitialState {
  const Initialiser* initialiser = nullptr;
  Path directory;
  std::map<std::string, ReplicaFile> files;  // All are Seed files.
  std::map<std::string, unsigned> directory_modes;
};

// Returns the initialiser for the directory of `path`, if the spec's program keeps its database
// there. The start has looked `path` up.
[[nodiscard]] const Initialiser* find_initialiser(const ReplicaSpec& spec, const Path& path);

// Runs the initialiser in a sandbox of `spec`, so it sees none of the service's data. The caller
// meets the requirements of probe_replica_start.
[[nodiscard]] Result<InitialState> run_initialiser(const Initialiser& initialiser, ReplicaSpec spec,
                                                   const Path& directory);

// Adds the state, and the arguments and the login with which any client can use it.
void add_initial_state(const InitialState& state, ReplicaSpec& spec);

}  // namespace tocsin
