#pragma once

#include "overlay/fleet_query/datagrams.h"
#include "overlay/rate_limiter.h"

namespace tocsin::overlay::fleet_query {

// Answers the queries of other hosts, with this host's report or as a collector.
//
// Any host may ask, so a site's answers to other sites have a budget: 448 kB, and then 16 kB/s.
// Hostile peers can exhaust it. The host that the operator has authorised is exempt.
class ReportServer : public Component {
 public:
  using Component::Component;

  void send_report(HostIndex querier, std::uint32_t query_id, ReportDetail detail);
  void start_collection(HostIndex querier, const CollectionRequest& request);
  void handle_hash_request(HostIndex collector, const HashRequest& request);
  void handle_hash_reply(HostIndex sender, const HashReply& reply);

 private:
  struct Collection {
    HostId querier_id = 0;
    std::vector<HostId> pending_ids;  // Parallel to reply.entries. Zero if nothing is awaited.
    CollectionReply reply;
    TimePoint end_time;
    TimePoint request_time;
  };

  void run() override;
  void request_hashes(Collection& collection);
  void finish_collection(const Collection& collection);
  static void add_hash(Collection& collection, HostId host_id, const HashReply& reply);
  [[nodiscard]] std::optional<HashReply> make_hash_reply(const HashRequest& request);
  [[nodiscard]] Bytes make_report(HostIndex querier, ReportDetail detail);
  [[nodiscard]] bool is_limited(HostIndex querier) const;
  [[nodiscard]] bool has_budget(HostIndex querier) const;
  void charge_answer(HostIndex querier, std::size_t byte_count);

  std::vector<Collection> collections_;
  RateLimiter hash_limiter_;
  RateLimiter remote_answer_budget_;
  Duration answer_cost_{};
};

}  // namespace tocsin::overlay::fleet_query
