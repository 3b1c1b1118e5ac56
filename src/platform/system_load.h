#pragma once

#include <cstddef>

namespace tocsin {

// Whether more than two tasks for each core are runnable at this instant. False if unknown.
[[nodiscard]] bool is_cpu_saturated();
// The cores on which this process may run; at least 1.
[[nodiscard]] std::size_t count_usable_cores();

}  // namespace tocsin
