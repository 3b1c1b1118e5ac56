#pragma once

namespace tocsin {

// Whether more than two tasks for each core are runnable at this instant. False if unknown.
[[nodiscard]] bool is_cpu_saturated();

}  // namespace tocsin
