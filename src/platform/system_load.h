#pragma once

#include <cstddef>

namespace tocsin {

// Whether more than two tasks are runnable for each core on which this process may run, and those
// cores have little time to spare. False if unknown. Calls within 2 s of each other are more exact.
[[nodiscard]] bool is_cpu_saturated();
// The cores on which this process may run; at least 1.
[[nodiscard]] std::size_t count_usable_cores();

}  // namespace tocsin
