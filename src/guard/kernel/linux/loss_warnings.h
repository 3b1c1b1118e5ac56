#pragma once

#include <fmt/format.h>

#include <array>
#include <string>
#include <vector>

#include "platform/clock.h"

namespace tocsin {

// The limit at which input that had to wait was dropped.
enum class LossCause : std::uint8_t { HoldTimeout, MemoryLimit, KernelQueue, DiscardedInput };

// Makes status warn for a minute after such a loss.
class LossWarnings {
 public:
  void record_loss(LossCause cause) {
    expiry_times_.at(static_cast<std::size_t>(cause)) =
        get_current_time() + std::chrono::minutes(1);
  }

  void append_warnings(std::string_view service, std::vector<std::string>& warnings) const {
    for (std::size_t index = 0; index < kTexts.size(); ++index) {
      if (get_current_time() < expiry_times_.at(index))
        warnings.push_back(fmt::format("service={} has lost {}", service, kTexts.at(index)));
    }
  }

 private:
  // Indexed by LossCause.
  static constexpr std::array kTexts = {
      "datagrams: they waited for hold_timeout; see dropped_datagram_count",
      "datagrams: its waiting input has reached the memory limit; see dropped_datagram_count",
      "packets: the kernel's queue overflowed before the guard read it; see queue_overflow_count",
      "connections: segments that TCP discarded have reached the memory limit; see shed_count",
  };

  std::array<TimePoint, kTexts.size()> expiry_times_{};
};

}  // namespace tocsin
