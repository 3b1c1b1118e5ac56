#pragma once

#include <map>
#include <vector>

#include "overlay/context.h"
#include "overlay/protocol/field_codec.h"
#include "overlay/rate_limiter.h"

namespace tocsin::overlay {

// Collects self-reports in sealed datagrams, so that no host can drop or alter another's report.
// At most 256 hosts are pending, each for at most 3 s.
//
// Any host may ask, so a site's answers to other sites have a budget: 448 kB, and then 16 kB/s.
// Hostile peers can exhaust it. The host that the operator has authorised is exempt.
class FleetQuery : public Component {
 public:
  using Component::Component;

  [[nodiscard]] static bool is_own_datagram(ByteView payload);

  [[nodiscard]] Result<> start_query(const std::vector<HostIndex>& hosts, Duration timeout,
                                     FleetQueryHandler handler);
  // Delivers the results so far. Does nothing if no query is running.
  void finish_query();

  void handle_datagram(HostIndex sender, ByteView payload);

 private:
  struct ReportRequest {
    std::uint32_t query_id = 0;
    TOCSIN_WIRE_FIELDS(query_id);
  };
  struct ReportChunk {
    std::uint32_t query_id = 0;
    std::uint64_t report_key = 0;  // compute_key() of the whole report.
    std::uint8_t chunk_index = 0;
    Bytes data;
    TOCSIN_WIRE_FIELDS(query_id, report_key, chunk_index, data);
  };
  using Datagram = std::variant<ReportRequest, ReportChunk>;

  static constexpr std::size_t kChunkBytes = 1024;

  struct PendingHost {
    std::size_t result_index = 0;
    int request_count = 0;
    TimePoint deadline = kDistantPast;
    std::array<Bytes, kMaxReportBytes / kChunkBytes> chunks;
  };

  void run() override;
  void add_pending_host(std::size_t result_index);
  void send_request(HostIndex host, PendingHost& pending);
  void handle_request(HostIndex sender, const ReportRequest& request);
  void handle_chunk(HostIndex sender, ReportChunk chunk);
  void send_datagram(HostIndex peer, const Datagram& datagram);

  FleetQueryHandler handler_;  // Empty unless a query is running.
  std::uint32_t query_id_ = 0;
  TimePoint deadline_;
  std::vector<HostReport> results_;
  std::size_t next_result_index_ = 0;
  std::map<HostIndex, PendingHost> pending_hosts_;
  RateLimiter remote_answer_budget_;
  Duration answer_cost_{};
};

}  // namespace tocsin::overlay
