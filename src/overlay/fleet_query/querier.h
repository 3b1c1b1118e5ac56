#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "overlay/fleet_query/datagrams.h"
#include "overlay/rate_limiter.h"

namespace tocsin::overlay::fleet_query {

// Runs this host's query, so that no host can drop or alter another's report.
//
// It asks each host directly, four times at most. For the summaries of a large fleet it first asks
// collectors for the hashes of the reports, each with its host's MAC, and fetches only one copy of
// each report that the previous query did not have. That traffic is paced. Hosts that five
// collectors have failed to deliver are asked directly.
//
// A query keeps the membership of its start, and all indexes here refer to that.
class Querier : public Component {
 public:
  using Component::Component;

  [[nodiscard]] Result<> start_query(const std::vector<HostIndex>& hosts, ReportDetail detail,
                                     Duration timeout, FleetQueryHandler handler);
  void handle_chunk(HostIndex sender, ReportChunk chunk);
  void handle_collection(HostIndex sender, const CollectionReply& reply);

 private:
  using ResultIndex = std::uint32_t;  // Into Query::results.

  // Hosts of one site.
  struct Group {
    std::vector<ResultIndex> missing_hosts;
    std::vector<ResultIndex> collectors;  // Not yet tried. The next one is last.
    int attempt_count = 0;
    HostId collector_id = 0;
  };
  struct Fetch {
    ResultIndex index = 0;
    std::optional<ReportHash> hash;  // Present if a summary is expected.
    int request_count = 0;
    std::array<Bytes, kMaxReportBytes / kChunkBytes> chunks;
  };
  // The keys of pending requests, in the order of their deadlines.
  using Deadlines = std::deque<std::pair<TimePoint, std::uint64_t>>;

  struct Query {
    FleetQueryHandler handler;
    std::shared_ptr<const Membership> membership;
    std::uint32_t query_id = 0;
    Bytes secret;  // Collection IDs are derived from it.
    std::uint64_t collection_count = 0;
    TimePoint deadline;
    bool uses_collectors = false;
    std::vector<HostReport> results;

    std::deque<Group> queued_groups;
    std::unordered_map<std::uint64_t, Group> pending_groups;  // By collection_id.
    Deadlines group_deadlines;

    std::deque<Fetch> queued_summaries;
    std::deque<Fetch> queued_reports;
    std::unordered_map<HostId, Fetch> pending_fetches;
    Deadlines fetch_deadlines;

    // The other hosts with a summary that is being fetched.
    std::map<ReportHash, std::vector<ResultIndex>> waiting_hosts;
    std::map<ReportHash, Bytes> summaries;
  };

  void run() override;
  void queue_groups(std::vector<ResultIndex> hosts);
  void queue_group(Group group);
  void handle_timeouts();
  // Returns false if the next request must wait for a timer or a reply.
  bool send_next_request();
  void send_collection_request(Group group);
  void send_fetch_request(Fetch fetch);
  void add_report_hash(ResultIndex index, ReportHash hash);
  // Does nothing if no host waits for that summary.
  void fetch_from_next_host(ReportHash hash);
  void add_summary(ReportHash hash, const Bytes& report);
  void add_answer(ResultIndex index, Bytes report);
  void charge_traffic(HostIndex peer, std::size_t byte_count);
  void finish_query();
  [[nodiscard]] const Member& get_member(ResultIndex index) const {
    return query_->membership->get_member(query_->results[index].host);
  }
  // In the current membership.
  [[nodiscard]] std::optional<HostIndex> find_host(ResultIndex index) const {
    return context_.membership->find_host(get_member(index).host_id);
  }

  std::unique_ptr<Query> query_;
  RateLimiter wan_limiter_;
  std::map<ReportHash, Bytes> previous_summaries_;
  TimePoint summary_expiry_time_ = kNever;
};

}  // namespace tocsin::overlay::fleet_query
