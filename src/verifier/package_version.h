#pragma once

#include <string>

#include "platform/files.h"
#include "sandbox/opaque_replica_spec.h"

namespace tocsin {

// Returns the name and version of the package that installed the file of code_location, such as
// "apache2-bin 2.4.62-1". Without a location it is that of the spec's program. Returns an empty
// string if no package did, or if an update has replaced the running file. It reads the whole
// package database, so do not call it from an event loop.
[[nodiscard]] std::string find_package_version(const OpaqueReplicaSpec& spec,
                                               const std::string& code_location,
                                               const Path& database_directory = "/var/lib/dpkg");

}  // namespace tocsin
