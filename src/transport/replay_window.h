#pragma once

#include <cstdint>
#include <vector>

namespace tocsin {

// Detects repeated nonces of one sender. A nonce is a stream, which changes with the sender's
// process, and a counter that skips the values used for other hosts.
//
// It keeps the 32 highest counters of each of the 8 streams that were last accepted. A datagram
// that 32 later ones have overtaken counts as a replay.
class ReplayWindow {
 public:
  // Requires an authentic datagram. Returns false for a replay.
  [[nodiscard]] bool try_add_nonce(std::uint64_t stream_id, std::uint32_t counter);

 private:
  struct Stream {
    std::uint64_t id = 0;
    std::vector<std::uint32_t> counters;  // Ascending.
  };

  std::vector<Stream> streams_;  // The most recently accepted is last.
};

}  // namespace tocsin
