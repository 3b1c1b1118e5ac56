#pragma once

#include <string>
#include <vector>

#include "config/config.h"

// The value of `allow` for the option --allow, whose arguments are `networks`.
namespace tocsin {

// Returns the line of a service table, or an empty string. The host itself is always allowed.
[[nodiscard]] std::string format_allow_setting(const std::vector<std::string>& networks);
// Fails if the option is given, and would admit other clients than the table's `allow` does.
[[nodiscard]] Result<> check_allow_setting(const std::vector<std::string>& networks,
                                           const std::vector<IpNetwork>& allow);

}  // namespace tocsin
