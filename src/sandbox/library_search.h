#pragma once

#include <functional>
#include <string>
#include <vector>

#include "platform/files.h"

namespace tocsin {

// Returns, for each root that `may_search` accepts, the libraries at the smallest depth that has
// any. A service that scans its plug-in directory, or resolves a path by components, never looks up
// the library in a replica. `find_library` returns a file's path as a library, or an empty one.
[[nodiscard]] std::vector<std::string> find_nearest_libraries(
    const std::vector<std::string>& roots, const std::function<bool(const Path&)>& may_search,
    const std::function<Path(const Path&)>& find_library);

}  // namespace tocsin
