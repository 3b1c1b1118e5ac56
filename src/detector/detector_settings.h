#pragma once

namespace tocsin {

struct DetectorSettings {
  // The share of one core that shadow replay may use. Samples beyond it are skipped.
  double shadow_cpu_share = 0.01;

  bool operator==(const DetectorSettings&) const = default;
};

}  // namespace tocsin
