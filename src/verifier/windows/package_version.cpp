#include "verifier/package_version.h"

namespace tocsin {

// Windows has no database of the packages' files.
std::string find_package_version(const OpaqueReplicaSpec& /*spec*/,
                                 const std::string& /*code_location*/,
                                 const Path& /*database_directory*/) {
  return {};
}

}  // namespace tocsin
