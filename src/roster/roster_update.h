#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "roster/roster.h"

// The rules for replacing one roster by another.
namespace tocsin {

// Fails unless `new_version` is greater than the version of `current_roster`.
[[nodiscard]] Result<> check_roster_version(std::uint64_t current_version,
                                            std::uint64_t new_version);

// Fails if the number of keys of `current_roster` that `new_hosts` lacks exceeds both
// `allowed_removal_count` and the default: a tenth of the hosts, or up to two of a small roster but
// never a majority.
//
// Only the operator's commands apply this rule. An agent accepts any newer signed roster, because a
// host that missed many versions sees all their removals at once.
[[nodiscard]] Result<> check_roster_removals(const Roster& current_roster,
                                             const std::vector<RosterHost>& new_hosts,
                                             std::size_t allowed_removal_count);

// Like sign_roster, for hosts of one verified roster, whose names and keys are therefore unique.
// They may share an address: DHCP can give a host that of another one that is down.
[[nodiscard]] Result<Bytes> sign_listed_hosts(std::uint64_t version,
                                              const std::vector<RosterHost>& hosts,
                                              const PrivateKey& operator_key);

}  // namespace tocsin
