#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "common/time.h"

namespace tocsin::scenario {

// What honest hosts have sent out of one site and into it, at the IP layer.
struct WanTraffic {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
};

// Turns samples of every site's totals into the WAN keys of a report. Times share any one epoch.
class WanMeter {
 public:
  void add_sample(Duration time, std::vector<WanTraffic> sites) {
    samples_[time] = std::move(sites);
  }

  // Rates are those of the busiest site and direction. Without samples the object is empty.
  [[nodiscard]] nlohmann::json describe_traffic(Duration release_time, Duration trigger_time) const;

 private:
  using Samples = std::map<Duration, std::vector<WanTraffic>>;

  // The newest sample up to `time`, or else the first.
  [[nodiscard]] const Samples::value_type& find_sample(Duration time) const;
  [[nodiscard]] double compute_rate_mbit(Duration start_time, Duration end_time) const;

  Samples samples_;
};

}  // namespace tocsin::scenario
