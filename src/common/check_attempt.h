#pragma once

#include <cstdint>

#include "common/time.h"

namespace tocsin {

// One attempt to check an alert from a peer.
struct CheckAttempt {
  std::uint32_t index = 0;  // The number of inconclusive attempts before it.
  // A retry of an alert that many peers sent. Any other retry is probably a forgery that hangs, and
  // yields the CPU to other work.
  bool has_many_senders = false;
  Duration queue_duration{};    // Of the alert's oldest queued copy.
  std::uint64_t sender_id = 0;  // The HostId of that copy's origin.
};

}  // namespace tocsin
