#pragma once

#include <set>
#include <string>

// Alerts name a service, so hosts must choose the same name independently. No I/O.
namespace tocsin {

// The name of a service unit without its instance, or else the program's: the name of a scope or a
// plain cgroup differs between hosts. A container's template gives its instance instead. If that
// is in used_names, the instance or a number is added. The result is a valid service name.
[[nodiscard]] std::string choose_service_name(const std::string& unit_name,
                                              const std::string& program_name,
                                              const std::set<std::string>& used_names);

}  // namespace tocsin
