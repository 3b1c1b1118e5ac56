#pragma once

#include "guard/kernel/kernel_path.h"
#include "screening/policy/screening_policy.h"

namespace tocsin {

// Copies a ScreeningPolicy's level and address classes to the kernel, so that input which would
// skip screening never reaches the guard. The kernel knows no Suspect address.
class KernelBypass {
 public:
  // A bypass by address ends this long after the last call, so it does not outlive the guard.
  static constexpr Duration kBypassDuration = std::chrono::seconds(1);

  // Call it after each change of the policy, and with each of its updates.
  void publish_policy(const ScreeningPolicy& policy, KernelPath& kernel, TimePoint current_time);

 private:
  // Of one set in the kernel.
  struct PublishedSet {
    std::uint64_t addition_count = 0;
    TimePoint time;
  };

  SkipLevel level_ = SkipLevel::None;
  PublishedSet attackers_;
  PublishedSet known_addresses_;
};

}  // namespace tocsin
