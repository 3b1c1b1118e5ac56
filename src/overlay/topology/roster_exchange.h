#pragma once

#include <map>
#include <optional>

#include "overlay/context.h"

namespace tocsin::overlay {

// Downloads the roster from a peer whose Hello reports a newer version, in chunks and from one peer
// at a time. Peers in the same site come first; a remote one is used only after a random delay that
// grows with the site, so few copies cross the WAN. A peer that stalls or supplies an unacceptable
// roster goes to the back, with exponential backoff.
class RosterExchange : public Component {
 public:
  using Component::Component;

  void handle_hello(const Peer& peer);
  void handle_request(const Peer& peer, const RosterRequest& request);
  void handle_chunk(const Peer& peer, const RosterChunk& chunk);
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
  std::optional<TimePoint> remote_start_time_;
  TimePoint next_download_time_ = kDistantPast;
};

}  // namespace tocsin::overlay
