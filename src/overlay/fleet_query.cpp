#include "overlay/fleet_query.h"

#include <numeric>
#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxPendingHostCount = 256;
constexpr int kMaxRequestCount = 4;
constexpr Duration kRequestTimeout = 750ms;
constexpr Duration kBatchDelay = 5ms;
constexpr std::uint8_t kFirstType = 0x78;
constexpr std::int64_t kSiteBurstBytes = 448'000;
constexpr Duration kSiteByteCost = 62'500ns;
constexpr std::size_t kChunkHeaderBytes = 16;

}  // namespace

bool FleetQuery::is_own_datagram(ByteView payload) {
  return !payload.empty() && (payload.front() == kFirstType || payload.front() == kFirstType + 1);
}

Result<> FleetQuery::start_query(const std::vector<HostIndex>& hosts, Duration timeout,
                                 FleetQueryHandler handler) {
  if (handler_) return make_error("a fleet query is already running");
  std::vector<bool> is_listed(context_.membership->get_host_count());
  for (const HostIndex host : hosts) {
    if (host >= is_listed.size() || is_listed[host]) {
      return make_error("host_index={} is repeated or not in the roster", host);
    }
    is_listed[host] = true;
  }
  handler_ = std::move(handler);
  query_id_ = static_cast<std::uint32_t>(context_.random.draw_integer());
  deadline_ = get_time() + timeout;
  next_result_index_ = 0;
  for (const HostIndex host : hosts) results_.push_back({.host = host});
  // Absent hosts occupy the window longest, so they must not use up the timeout first.
  std::stable_partition(results_.begin(), results_.end(), [&](const HostReport& result) {
    return context_.membership->get_member(result.host).is_counted;
  });
  schedule_run();
  return {};
}

void FleetQuery::finish_query() {
  if (!handler_) return;
  pending_hosts_.clear();
  std::ranges::sort(results_, {}, &HostReport::host);
  std::exchange(handler_, {})(std::exchange(results_, {}));
}

void FleetQuery::handle_datagram(HostIndex sender, ByteView payload) {
  Result<Datagram> datagram = decode_variant<Datagram>(payload, kFirstType);
  if (!datagram) {
    ++context_.counters.malformed_message_count;
  } else if (const auto* request = std::get_if<ReportRequest>(&*datagram)) {
    handle_request(sender, *request);
  } else {
    handle_chunk(sender, std::get<ReportChunk>(std::move(*datagram)));
  }
}

void FleetQuery::handle_request(HostIndex sender, const ReportRequest& request) {
  const bool is_limited = !context_.membership->is_same_site(context_.self, sender) &&
                          !context_.host.is_authorised_querier(sender);
  const Duration capacity = kSiteBurstBytes * kSiteByteCost;
  const auto site_size =
      static_cast<std::int64_t>(context_.membership->get_site_size(context_.self));
  const std::size_t max_bytes =
      is_limited ? std::clamp<std::size_t>(kSiteBurstBytes / site_size, 512, kMaxReportBytes)
                 : kMaxReportBytes;
  // The previous answer's cost is an estimate that refuses a flood without making reports.
  if (is_limited && !remote_answer_budget_.has_capacity(get_time(), capacity - answer_cost_))
    return;
  const Bytes report = context_.host.get_self_report(max_bytes).substr(0, kMaxReportBytes);
  const std::size_t chunk_count = (std::max<std::size_t>(report.size(), 1) - 1) / kChunkBytes + 1;
  if (is_limited) {
    const auto byte_count = static_cast<std::int64_t>(
        report.size() +
        chunk_count * (kChunkHeaderBytes + get_datagram_overhead_bytes(DatagramSecurity::Sealed)));
    const Duration cost = byte_count * site_size * kSiteByteCost;
    answer_cost_ = std::min(cost, capacity);
    remote_answer_budget_.add_cost(get_time(), cost);
  }
  const std::uint64_t report_key = compute_key(report);
  for (std::size_t index = 0; index < chunk_count; ++index) {
    send_datagram(sender,
                  ReportChunk{request.query_id, report_key, static_cast<std::uint8_t>(index),
                              report.substr(index * kChunkBytes, kChunkBytes)});
  }
}

void FleetQuery::handle_chunk(HostIndex sender, ReportChunk chunk) {
  const auto pending = pending_hosts_.find(sender);
  if (pending == pending_hosts_.end() || chunk.query_id != query_id_) return;
  auto& chunks = pending->second.chunks;
  if (chunk.chunk_index >= chunks.size() || chunk.data.size() > kChunkBytes) return;
  if (chunk.data.size() < kChunkBytes)
    std::fill(chunks.begin() + chunk.chunk_index, chunks.end(), Bytes());
  chunks[chunk.chunk_index] = std::move(chunk.data);
  Bytes report = std::accumulate(chunks.begin(), chunks.end(), Bytes());
  if (compute_key(report) != chunk.report_key) return;
  results_[pending->second.result_index] = {sender, HostReport::State::Answered, std::move(report)};
  pending_hosts_.erase(pending);
  schedule_run(kBatchDelay);
}

void FleetQuery::run() {
  if (!handler_) return;
  if (await_time(deadline_)) return finish_query();
  std::erase_if(pending_hosts_, [&](const auto& entry) {
    return entry.second.request_count == kMaxRequestCount && await_time(entry.second.deadline);
  });
  while (next_result_index_ < results_.size() && pending_hosts_.size() < kMaxPendingHostCount)
    add_pending_host(next_result_index_++);
  for (auto& [host, pending] : pending_hosts_) {
    if (await_time(pending.deadline)) send_request(host, pending);
  }
  if (pending_hosts_.empty()) finish_query();
}

void FleetQuery::add_pending_host(std::size_t result_index) {
  HostReport& result = results_[result_index];
  if (result.host == context_.self) {
    result = {context_.self, HostReport::State::Answered,
              context_.host.get_self_report(kMaxReportBytes)};
    return;
  }
  result.state = HostReport::State::Unreachable;
  pending_hosts_[result.host] = {.result_index = result_index};
}

void FleetQuery::send_request(HostIndex host, PendingHost& pending) {
  ++pending.request_count;
  pending.deadline = get_time() + kRequestTimeout;
  schedule_run(pending.deadline);
  send_datagram(host, ReportRequest{query_id_});
}

void FleetQuery::send_datagram(HostIndex peer, const Datagram& datagram) {
  context_.network.send_datagram(peer, encode_variant(datagram, kFirstType),
                                 DatagramSecurity::Sealed);
}

}  // namespace tocsin::overlay
