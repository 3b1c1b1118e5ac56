#pragma once

#include <map>
#include <optional>

#include "overlay/context.h"

namespace tocsin::overlay {

// Downloads the roster from a peer whose Hello reports a newer version, in chunks and from one peer
// at a time. Peers in the same site come first. A peer that stalls or supplies an
// unacceptable roster goes to the back, with exponential backoff.
class RosterDownloader : public Component {
 public:
  using Component::Component;

  void handle_hello(const Peer& peer);
  void handle_chunk(Peer& peer, const RosterChunk& chunk);
  void handle_membership_change();

 private:
  struct Download {
    HostIndex peer = 0;
    std::uint64_t roster_version = 0;
    TimePoint deadline;
    Bytes encoding;
  };
  struct AttemptHistory {
    std::uint32_t attempt_count = 0;
    TimePoint retry_time = kDistantPast;
  };

  void run() override;
  void request_chunk(const Peer& peer);

  std::optional<Download> download_;
  std::map<HostIndex, AttemptHistory> histories_;
  TimePoint next_download_time_ = kDistantPast;
};

}  // namespace tocsin::overlay
