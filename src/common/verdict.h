#pragma once

#include <cstddef>
#include <cstdint>

namespace tocsin {

// The result of checking an alert. It claims no more than the replay showed.
enum class Verdict : std::uint8_t {
  Verified,  // The violation occurred.
  // The replay had all that it asked for, ended by itself, and showed no violation. This is the
  // only verdict that counts against a sender.
  Refuted,
  // The replica lacked a resource or reached a limit. A retry is futile until the replicas change.
  Unverifiable,
  Inconclusive,  // The host was overloaded, or a replica failed. The check is retried.
};
inline constexpr std::size_t kVerdictCount = 4;

}  // namespace tocsin
