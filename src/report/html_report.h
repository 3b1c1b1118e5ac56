#pragma once

#include "platform/files.h"
#include "report/outbreak.h"

namespace tocsin::report {

// Returns a page that has no script and refers to no other resource.
[[nodiscard]] std::string render_html_report(const Json& outbreak);

// Writes that page, or only its plot if the path ends in ".svg". The page contains the exploit's
// bytes, so a new one has mode 0600. An invalid outbreak is an error, and nothing is written.
[[nodiscard]] Result<> write_report(const Json& outbreak, const Path& output_path);

}  // namespace tocsin::report
