#pragma once

#include "overlay/wan/claim_index.h"
#include "overlay/wan/partner_table.h"
#include "overlay/wan/request_queue.h"

namespace tocsin::overlay::wan {

// A ClaimRequest for a larger alert is answered only now and then.
inline constexpr std::size_t kSmallAlertBytes = 4096;

// Turns a record of a log and its alert into their compressed form, if that is smaller.
bool try_compress_record(Record& offer, Bytes& encoded_alert);

// Sends alerts and index nodes, and bounds what other hosts can make this site send.
//
// Requests for chunks are answered from a credit, which this host grants for one alert and one
// host. A partner gets other replies only just after this host has allowed them, which the site
// does 8 times per second. Other sites' hosts get nothing, except 20 kB/s from all witnesses of a
// site together. Requests beyond that wait in a RequestQueue.
class Uploader {
 public:
  Uploader(Context& context, PartnerTable& partners, ClaimIndex& index)
      : context_(context), partners_(partners), index_(index) {}

  // This host has put its digest into a statement, so any host may need what it covers.
  void mark_as_witness() { witness_time_ = context_.current_time; }
  // True if a request has recently had to wait for the reply budget.
  [[nodiscard]] bool has_backlog() const {
    return context_.current_time < queueing_time_ + kLeaseDuration;
  }

  // Lets the partner fetch index nodes and an alert.
  void grant_allowance(Partner& partner) const;
  // Lets `host` request each chunk of `offer` about ten times.
  void grant_credit(HostIndex host, const RecordChunk& offer);
  void send_offer(HostIndex host, const RecordChunk& offer);
  // Returns the bytes sent.
  std::size_t send_chunk(HostIndex host, RecordChunk offer, ByteView encoded_alert,
                         std::size_t chunk_index);
  // Does nothing if the requester's budget is empty.
  void send_reply(HostIndex requester, const Datagram& datagram);

  void handle_chunk_request(HostIndex requester, const ChunkRequest& request);
  void handle_claim_request(HostIndex requester, const ClaimRequest& request);
  void handle_node_request(HostIndex requester, const NodeRequest& request);

 private:
  struct Credit {
    std::size_t chunk_count = 0;
    bool is_requested = false;                             // Its use then delays the next credit.
    std::pair<std::uint16_t, std::uint16_t> last_request;  // Its ID and first chunk.
    TimePoint expiry_time = kNever;
  };

  struct Repetition {
    TimePoint next_time = kDistantPast;  // When the alert may be sent again.
    std::uint32_t sent_count = 0;
  };

  void handle_request(HostIndex requester, IndexRequest request);
  void answer_request(HostIndex requester, const IndexRequest& request);
  void answer_claim_request(HostIndex requester, const ClaimRequest& request);
  // Runs on each request. Requesters retry, so the queue needs no timer.
  void serve_queued_requests();
  [[nodiscard]] Partner* find_allowed_partner(HostIndex requester);
  // The time that each byte costs this host's budget.
  [[nodiscard]] Duration get_byte_interval(HostIndex requester) const;
  [[nodiscard]] std::size_t estimate_site_witness_count() const;
  // Returns false, without a charge, if the budget is empty.
  bool charge_bytes(HostIndex requester, std::size_t byte_count);
  [[nodiscard]] bool has_budget_for(HostIndex requester) const;
  [[nodiscard]] bool admit_upload(HostIndex requester, LogKind log, std::size_t alert_bytes);
  void charge_upload(HostIndex requester, LogKind log, std::size_t byte_count);

  Context& context_;
  PartnerTable& partners_;
  ClaimIndex& index_;
  BoundedMap<std::uint64_t, Credit, 1024> credits_;
  TimePoint witness_time_ = kDistantPast;
  TimePoint queueing_time_ = kDistantPast;
  RateLimiter site_budget_;
  RateLimiter fleet_budget_;
  RequestQueue queue_{context_};
  PerLog<RateLimiter> upload_budgets_;  // Separate, because forgers choose what is relayed.
  TimePoint slot_end_time_ = kDistantPast;
  double slot_alert_bytes_ = 0;
  BoundedMap<std::uint64_t, Repetition, 256> repetitions_;  // By requester and claim.
  BoundedMap<HostIndex, RecentCount, 4096> reply_counts_;
};

}  // namespace tocsin::overlay::wan
