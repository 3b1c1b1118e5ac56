#pragma once

#include <map>

#include "overlay/context.h"

namespace tocsin::overlay {

// Downloads the roster in chunks from peers whose Hello reports a newer version. Each peer has its
// own download, so one that trickles delays no other. Peers in the same site are asked in turn, and
// one that stalls or supplies an unacceptable roster goes to the back, with exponential backoff.
class RosterDownloader : public Component {
 public:
  using Component::Component;

  void handle_hello(const Peer& peer);
  void handle_chunk(Peer& peer, const RosterChunk& chunk);
  // Transfers continue if only the revision has changed.
  void handle_membership_change(const Membership& previous);

 private:
  struct Download {
    std::uint64_t roster_version = 0;
    TimePoint start_time;
    TimePoint deadline;
    Bytes encoding;
  };
  struct AttemptHistory {
    std::uint32_t attempt_count = 0;
    TimePoint retry_time = kDistantPast;
  };

  void run() override;
  void start_local_download();
  void request_chunk(const Peer& peer);
  void enforce_memory_limit();

  std::map<HostIndex, Download> downloads_;
  std::map<HostIndex, AttemptHistory> histories_;
  TimePoint next_download_time_ = kDistantPast;  // From a peer in the same site.
};

}  // namespace tocsin::overlay
