#pragma once

#include "sandbox/windows/confinement/confinement.h"

namespace tocsin {

struct ConfinementCheck {
  std::string resource;  // What a replica must not reach.
  std::string failure;   // Empty if the check has passed.
};

// Runs tocsin-probe twice, confined and not, against resources that this process creates. A check
// passes if only the unconfined probe reaches its resource. Fails if either probe cannot start,
// accept a connection or write to its work directory. Traffic to other hosts is not tested.
[[nodiscard]] Result<std::vector<ConfinementCheck>> test_confinement(
    const ConfinementFactory& make_confinement, const Path& staging_directory);

// Fails unless every check passes.
[[nodiscard]] Result<> require_confinement(const ConfinementFactory& make_confinement,
                                           const Path& staging_directory);

}  // namespace tocsin
