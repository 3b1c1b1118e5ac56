#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/token_bucket.h"
#include "overlay/checks/account.h"
#include "overlay/protocol/messages.h"
#include "overlay/types.h"

namespace tocsin::overlay {

// A record that a peer offered and that this host still needs.
struct Offer {
  Record record;
  std::uint64_t record_key = 0;
  TimePoint request_time;  // kNever once it has been requested from this peer.
};

// The replication of one kind of log over one link, in both directions.
struct SyncState {
  std::uint64_t head = 0;    // The peer's newest sequence.
  std::uint64_t cursor = 0;  // Every record of the peer up to here is handled or in `offers`.
  bool is_reply_pending = false;
  std::vector<Offer> offers;
  // Of the newest record from the peer, which need not be sent back.
  std::uint64_t received_alert_key = 0;
  std::uint64_t received_claim_key = 0;

  std::uint64_t announced_head = 0;  // The newest local sequence that the peer knows of.
  std::unique_ptr<SyncRequest> unanswered_request;
  std::vector<std::uint64_t> requested_sequences;
};

// State that ends with the connection.
struct Link {
  LinkState remote_state;
  LinkState sent_state;
  std::uint8_t max_alert_version = 0;
  bool is_extended = false;  // See Hello.
  std::uint32_t nonce = 0;
  TimePoint ping_time = kNever;                 // When the unanswered ping, if any, was sent.
  TimePoint answered_ping_time = kDistantPast;  // When the newest answered ping was sent.
  TimePoint catch_up_notice_time = kDistantPast;
  TimePoint verdict_time = kDistantPast;  // When one of its alerts last advanced catch-up.
  std::uint64_t roster_version = 0;
  std::vector<ServiceKeys> services;
  PerLog<SyncState> sync;
};

// A link is Ready once the peer's Hello has arrived.
enum class LinkPhase : std::uint8_t { Down, Dialing, Connected, Ready };

// A host that has a link with this one, or that this one needs a link to.
struct Peer {
  HostIndex index = 0;
  bool is_remote = false;  // In another site.
  LinkPhase phase = LinkPhase::Down;
  Interest interest = Interest::None;     // Chosen by the topology.
  bool is_roster_recipient = false;       // A roster upload needs the link.
  bool has_failed = false;                // An attempt or link failed after the last answered ping.
  std::uint32_t failure_count = 0;        // Consecutive failed attempts.
  Account* account = nullptr;             // Cached by the Context.
  TimePoint attempt_time = kDistantPast;  // Start of the newest attempt or inbound connection.
  Link link;

  [[nodiscard]] bool is_ready() const { return phase == LinkPhase::Ready; }
  [[nodiscard]] bool is_neighbour() const { return is_ready() && !is_remote; }
  [[nodiscard]] bool is_needed() const { return interest != Interest::None || is_roster_recipient; }
  [[nodiscard]] bool is_flooding() const {
    return is_neighbour() &&
           (interest == Interest::Flood || link.remote_state.interest == Interest::Flood);
  }
  // The age of the unanswered attempt or ping, or zero.
  [[nodiscard]] Duration get_stall_duration(TimePoint current_time) const;
  // True if the peer has failed, or has left an attempt or ping unanswered for `timeout`.
  [[nodiscard]] bool is_unresponsive(TimePoint current_time, Duration timeout) const {
    return has_failed || get_stall_duration(current_time) >= timeout;
  }
  [[nodiscard]] bool runs_build(std::uint64_t build_key) const;
  // True if the peer runs the service of `keys` in another build.
  [[nodiscard]] bool runs_other_build(const ServiceKeys& keys) const;
};

using PeerPredicate = std::function<bool(const Peer&)>;

// Peers in index order. A Peer's address is stable until remove_unused_peers(); add_peer()
// invalidates iterators.
class PeerTable {
 public:
  [[nodiscard]] Peer* find_peer(HostIndex index) const;
  // Requires that the peer is absent.
  Peer& add_peer(HostIndex index, bool is_remote);
  // Removes peers that are down and not needed.
  void remove_unused_peers();

  [[nodiscard]] auto begin() const { return peers_.begin(); }
  [[nodiscard]] auto end() const { return peers_.end(); }

  template <typename Predicate>
  [[nodiscard]] std::size_t count_peers(const Predicate& predicate) const {
    return std::count_if(begin(), end(), [&](const auto& peer) { return predicate(*peer); });
  }

  template <typename Predicate>
  [[nodiscard]] std::vector<Peer*> select_peers(const Predicate& predicate) const {
    std::vector<Peer*> selected;
    for (const auto& peer : peers_) {
      if (predicate(*peer)) selected.push_back(peer.get());
    }
    return selected;
  }

 private:
  std::vector<HostIndex> indexes_;  // Parallel to peers_, so a lookup reads no other Peer.
  std::vector<std::unique_ptr<Peer>> peers_;
};

}  // namespace tocsin::overlay
