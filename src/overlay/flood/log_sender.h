#pragma once

#include <unordered_map>

#include "overlay/context.h"

namespace tocsin::overlay {

// Sends this host's logs to peers in its site: pushes new records over flood links, offers a proof
// over repair links 20 ms later, and offers every peer the rest about a second later. It answers
// sync and fetch requests. A request is delayed by the peer's budgets and by a full link, and is
// never dropped.
//
// Both ends of a link that has carried an alert unchecked are checking it, so neither pushes its
// proof. An end that is not, or whose check has no result, requests the proof with a batch of its
// verified log.
class LogSender : public Component {
 public:
  using Component::Component;

  // Floods the newest record of a log, with its alert where the link allows.
  void push_newest_record(LogKind log, const Bytes& encoded_alert, bool is_in_origin_site = false);
  // Sends flood peers that run the claimed build, except `sender`, an alert without a verdict.
  // Among many such peers, each link carries it in only one direction.
  void push_unchecked_alert(const Record& record, HostIndex sender);
  void request_proof(Peer& peer);
  void request_proofs();  // From all flood peers.
  void record_peer_check(const Peer& peer, const Record& record);
  // Must follow LogReceiver::handle_record_batch.
  void handle_verified_batch(Peer& peer);
  // Offers flood peers every record that they have not been told of.
  void announce_records(LogKind log);
  // Makes the next repair include the peers that run another build of `service`, which the peers
  // with the same build may never reach because their filters already cover the alert.
  void include_other_builds(const ServiceKeys& service);
  // Must precede the pong that answers the first Hello.
  void handle_link_ready(Peer& peer);
  // Must precede the pong. Offers in the same packet save the peer a sync request.
  void handle_ping(Peer& peer);
  // Tells a peer whose interest rose the current heads.
  void announce_heads(Peer& peer);

  void handle_sync_request(Peer& peer, SyncRequest request);
  [[nodiscard]] Result<> handle_fetch_request(Peer& peer, const FetchRequest& request);

 private:
  void run() override;
  [[nodiscard]] bool try_omit_proof(const Peer& peer, const Record& record,
                                    std::uint64_t claim_key);
  void schedule_repair_link_offers(const AlertId& alert_id);
  void schedule_repair();
  void send_repair_offers();
  void offer_proofs_over_repair_links();
  void send_offers(Peer& peer, LogKind log);
  void answer_requests(Peer& peer, LogKind log);
  [[nodiscard]] RecordBatch load_requested_records(const Peer& peer, LogKind log,
                                                   std::vector<std::uint64_t>& sequences);

  // The newest alert that each link has carried unchecked.
  struct PeerCheck {
    AlertId alert_id;
    std::uint64_t claim_key = 0;
    std::optional<std::uint64_t> omitted_claim_key;  // Of this host's proof of that alert.
  };

  std::unordered_map<HostId, PeerCheck> peer_checks_;
  // The newest alert that this host has passed on unchecked.
  AlertId unchecked_alert_id_;
  TimePoint unchecked_push_time_;
  TimePoint repair_time_ = kNever;
  TimePoint repair_link_time_ = kNever;
  // Of the newest verified alert of this site that was too large to push.
  std::uint64_t origin_site_sequence_ = 0;
  std::vector<ServiceKeys> bridged_services_;
};

}  // namespace tocsin::overlay
