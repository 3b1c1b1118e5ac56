#pragma once

#include <map>
#include <optional>

#include "overlay/topology/link_manager.h"

namespace tocsin::overlay {

// Downloads the roster from a peer whose Hello reports a newer version, in chunks and from one peer
// at a time. Peers in the same site come first; a remote one is dialled only after a random delay
// that grows with the site, so few copies cross the WAN. A peer that stalls or supplies an
// unacceptable roster goes to the back, with exponential backoff.
class RosterExchange : public Component {
 public:
  RosterExchange(Context& context, LinkManager& links) : Component(context), links_(links) {}

  // A host without a link reports a newer version.
  void handle_remote_version(HostIndex host, bool is_partner);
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
  void manage_remote_link();
  void request_chunk(const Peer& peer);

  LinkManager& links_;
  std::optional<Download> download_;
  std::map<HostIndex, AttemptHistory> histories_;
  HostIndex remote_host_ = 0;
  // Reporters are ranked by a salted hash, so repeating a report gains nothing. Partners go first.
  std::uint64_t remote_salt_ = 0;
  std::pair<bool, std::uint64_t> remote_rank_;
  TimePoint remote_dial_time_ = kNever;
  TimePoint remote_release_time_ = kNever;
  TimePoint next_download_time_ = kDistantPast;
};

}  // namespace tocsin::overlay
