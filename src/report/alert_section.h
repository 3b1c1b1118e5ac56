#pragma once

#include "report/outbreak.h"

namespace tocsin::report {

// Returns the HTML for an outbreak's "alert": its fields, the filter's condition, and a hex dump of
// at most 8 messages and 512 bytes each, around the bytes that give control.
[[nodiscard]] std::string render_alert(const Json& description);

}  // namespace tocsin::report
