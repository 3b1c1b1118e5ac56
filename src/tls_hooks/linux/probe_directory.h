#pragma once

namespace tocsin {

// If the loader has this variable, only the files below the directory that it names are probed.
inline constexpr const char* kProbeDirectoryVariable = "TOCSIN_PROBE_DIRECTORY";

}  // namespace tocsin
