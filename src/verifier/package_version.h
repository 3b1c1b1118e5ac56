#pragma once

#include <string>

#include "platform/files.h"
#include "sandbox/opaque_replica_spec.h"

namespace tocsin {

// Returns the name and version of the package that installed the spec's program, such as
// "apache2-bin 2.4.62-1". Returns an empty string if no package did, or if an update has replaced
// the running file. It reads the whole package database, so do not call it from an event loop.
[[nodiscard]] std::string find_package_version(const OpaqueReplicaSpec& spec,
                                               const Path& database_directory = "/var/lib/dpkg");

}  // namespace tocsin
