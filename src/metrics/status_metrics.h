#pragma once

#include <prometheus/metric_family.h>

#include <nlohmann/json.hpp>
#include <vector>

#include "common/result.h"

namespace tocsin {

// Converts an agent's status document to metrics. An error yields only `tocsin_up 0`. A field that
// the document lacks yields no sample.
[[nodiscard]] std::vector<prometheus::MetricFamily> convert_status_to_metrics(
    const Result<nlohmann::json>& status);

}  // namespace tocsin
