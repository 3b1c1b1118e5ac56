#pragma once

#include "sandbox/linux/spec/spec_builder.h"

namespace tocsin {

enum class SpecPurpose : std::uint8_t {
  Result,  // Libraries are omitted. A replay requests them, which makes them part of the build.
  Trial,   // For a start without input, which opens only the plug-ins that it sees.
};

// Adds the files that requests may need although the start does not: those at and below
// `start_paths` and the paths in the service's configuration, the public files of /etc, and the
// service's own packages. Code and configuration get their content, and no effect on the build's
// identity. Data gets its name, mode and size. State gets only its directories. The number of
// entries is bounded, and those nearest to such a path come first.
void add_nearby_files(ReplicaSpecBuilder& builder, const std::set<Path>& start_paths,
                      SpecPurpose purpose);

}  // namespace tocsin
