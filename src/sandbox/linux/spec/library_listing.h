#pragma once

#include <vector>

#include "common/time.h"
#include "platform/files.h"

namespace tocsin {

// Returns the libraries that `loader` would load for the ELF file at `path`. Both files can make
// the loader run code, so it runs under a seccomp filter that lets it only read.
[[nodiscard]] Result<std::vector<Path>> list_libraries(const Path& path, const std::string& loader,
                                                       Duration timeout);

}  // namespace tocsin
