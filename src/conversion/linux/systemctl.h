#pragma once

#include <set>
#include <string>
#include <vector>

#include "common/result.h"

// Calls of systemctl, which waits for the jobs that it queues.
namespace tocsin {

using UnitNames = std::set<std::string>;

// Returns the output, or an error that quotes it. unit_names follow the arguments.
[[nodiscard]] Result<std::string> run_systemctl(std::vector<std::string> arguments,
                                                const UnitNames& unit_names = {});

// Returns the words of the comma-separated properties.
[[nodiscard]] Result<std::vector<std::string>> list_property_values(const std::string& unit_name,
                                                                    const std::string& properties);

// Returns those of the units that run or start, and the ones that would stop with them.
[[nodiscard]] Result<UnitNames> list_affected_units(const UnitNames& unit_names);

}  // namespace tocsin
