#pragma once

#include "report/outbreak.h"

namespace tocsin::report {

// Plots infected and protected hosts over time. The SVG is valid as a file and inside HTML. If the
// outbreak has a "control_timeline", the infections in it are drawn too.
[[nodiscard]] std::string render_timeline_plot(const Json& outbreak);

}  // namespace tocsin::report
