#pragma once

#include <set>

#include "overlay/checks/check_scheduler.h"
#include "overlay/flood/relay_queue.h"

namespace tocsin::overlay {

// Validates records from peers and passes each to the check scheduler, the relay queue or both.
// Appends this host's own proofs to the verified log.
class AlertRouter {
 public:
  AlertRouter(Context& context, CheckScheduler& checks, RelayQueue& relay, LogSender& sender)
      : context_(context), checks_(checks), relay_(relay), sender_(sender) {}

  // Whether the alert of an offer is worth fetching. `record_key` is compute_record_key(offer).
  [[nodiscard]] bool needs_alert(LogKind log, const Record& offer, std::uint64_t record_key);
  // Returns false if a queue is full and the record should be requested again later. An error
  // proves that the sender is at fault.
  [[nodiscard]] Result<bool> route_record(HostIndex sender, AlertSource sender_type, LogKind log,
                                          Record record);
  // `sender` is a chosen peer that is still checking the alert. An error proves that it is at
  // fault.
  [[nodiscard]] Result<> route_unchecked_alert(HostIndex sender, Record record);
  // True if this origin's copy of the alert already awaits a check.
  [[nodiscard]] bool has_queued_record(const Record& record) const {
    return checks_.get_queue().has_copy(record.alert_id, record.origin_id);
  }
  // True if a verified record of this origin would be refused, whichever kind of peer that is.
  [[nodiscard]] bool is_suspended(const Record& record) const {
    return checks_.is_suspended(record, AlertSource::ChosenPeer);
  }
  // Services for which a peer has sent an alert of an unknown version or type.
  [[nodiscard]] std::vector<std::string> list_newer_format_services() const;
  // Relays an alert that a local filter covers, if it may matter to another build.
  void relay_covered_record(const Record& record);

  // Required when earlier verdicts no longer hold.
  void resubmit_relayed_log();

  void add_stored_alert(const VerifiedAlert& alert);
  // Requires alert_id, claim and encoded_alert. Returns false if the log already has the record.
  [[nodiscard]] bool publish_record(Record record);

 private:
  // Returns false if the log already has the record.
  bool append_verified_record(Record record, std::uint64_t claim_key);
  void detect_known_bug(const Record& record);
  // Decompresses the alert at the sender's cost, and checks its ID.
  [[nodiscard]] Result<> restore_alert(HostIndex sender, Record& record);
  // An alert in a newer format is unverifiable: it holds no gate, and is no fault of its sender.
  // It is relayed like an alert for another build.
  void accept_newer_format(const Record& record);
  // True if this host or a connected peer runs the claimed build.
  [[nodiscard]] bool is_build_nearby(const Claim& claim) const;
  [[nodiscard]] bool should_relay(const Record& record) const;
  [[nodiscard]] bool has_valid_signature(const Record& record) const;

  Context& context_;
  CheckScheduler& checks_;
  RelayQueue& relay_;
  LogSender& sender_;
  std::unordered_set<std::uint64_t> verified_record_keys_;  // Of alert ID and claim.
  // Records with a valid signature that the scheduler has received, by record key and origin.
  BoundedMap<std::uint64_t, bool, 4096> submitted_statements_;
  BoundedMap<AlertId, bool, 1024> newer_format_alerts_;
  std::set<std::string> newer_format_services_;
};

}  // namespace tocsin::overlay
