#include "overlay/fleet_query/querier.h"

#include <numeric>
#include <utility>

namespace tocsin::overlay::fleet_query {
namespace {

using namespace std::chrono_literals;

// A query of up to this many hosts takes one round trip without collectors.
constexpr std::size_t kMaxPendingCount = 256;
// Paced requests need no small window, which absent hosts would fill.
constexpr std::size_t kMaxPacedPendingCount = 1024;
constexpr int kMaxRequestCount = 4;
// With 30% hostile hosts, all collectors of one group in 400 are hostile.
constexpr int kMaxCollectorCount = 5;
constexpr std::size_t kMinGroupSize = 3;
constexpr Duration kRequestTimeout = 750ms;
// 0.5 Mbit/s each way, for each 700 hosts of this site.
constexpr Duration kByteCost = 16us;
constexpr std::int64_t kReferenceSiteSize = 700;
constexpr Duration kBurst = 100ms;
// The first request to a host derives a key, which takes 150 us. After this many hosts the agent
// handles other events.
constexpr std::size_t kStepHostCount = kMaxCollectedHostCount;
constexpr Duration kStepInterval = 1ms;
constexpr Duration kSummaryRetention = 5min;

}  // namespace

Result<> Querier::start_query(const std::vector<HostIndex>& hosts, ReportDetail detail,
                              Duration timeout, FleetQueryHandler handler) {
  if (query_) return make_error("a fleet query is already running");
  std::vector<bool> is_listed(context_.membership->get_host_count());
  for (const HostIndex host : hosts) {
    if (host >= is_listed.size() || is_listed[host]) {
      return make_error("host_index={} is repeated or not in the roster", host);
    }
    is_listed[host] = true;
  }
  query_ = std::make_unique<Query>(
      Query{.handler = std::move(handler),
            .membership = context_.membership,
            .query_id = static_cast<std::uint32_t>(context_.random.draw_integer()),
            .deadline = get_time() + timeout,
            .uses_collectors = detail == ReportDetail::Summary && hosts.size() > kMaxPendingCount});
  // A signature that is never sent is as secret as the host's key.
  query_->secret = context_.network.sign_statement("tocsin query secret 1\n" +
                                                   std::to_string(context_.random.draw_integer()));
  std::vector<ResultIndex> indexes;
  for (HostIndex host = 0; host < is_listed.size(); ++host) {
    if (!is_listed[host]) continue;
    const auto index = static_cast<ResultIndex>(query_->results.size());
    query_->results.push_back({.host = host});
    if (host != context_.self) {
      indexes.push_back(index);
    } else {
      add_answer(index, context_.host.get_self_report(kMaxReportBytes, detail));
    }
  }
  queue_groups(std::move(indexes));
  schedule_run();
  return {};
}

void Querier::handle_chunk(HostIndex sender, ReportChunk chunk) {
  if (!query_ || chunk.query_id != query_->query_id) return;
  const auto pending = query_->pending_fetches.find(context_.get_host_id(sender));
  if (pending == query_->pending_fetches.end()) return;
  auto& chunks = pending->second.chunks;
  if (chunk.chunk_index >= chunks.size() || chunk.data.size() > kChunkBytes) return;
  if (chunk.data.size() < kChunkBytes)
    std::fill(chunks.begin() + chunk.chunk_index, chunks.end(), Bytes());
  chunks[chunk.chunk_index] = std::move(chunk.data);
  Bytes report = std::accumulate(chunks.begin(), chunks.end(), Bytes());
  if (compute_key(report) != chunk.report_key) return;
  const Fetch fetch = std::move(query_->pending_fetches.extract(pending).mapped());
  charge_traffic(sender, report.size());
  if (fetch.hash) {
    add_summary(wan::compute_index_hash(report), report);
    fetch_from_next_host(*fetch.hash);
  }
  add_answer(fetch.index, std::move(report));
  schedule_run(kStepInterval);
}

void Querier::handle_collection(HostIndex sender, const CollectionReply& reply) {
  if (!query_) return;
  const auto pending = query_->pending_groups.find(reply.collection_id);
  if (pending == query_->pending_groups.end() ||
      pending->second.collector_id != context_.get_host_id(sender) ||
      pending->second.missing_hosts.size() != reply.entries.size()) {
    return;
  }
  Group group = std::move(query_->pending_groups.extract(pending).mapped());
  charge_traffic(sender, reply.hashes.size() * sizeof(ReportHash));
  auto entry = reply.entries.begin();
  for (const ResultIndex index : std::exchange(group.missing_hosts, {})) {
    const auto& [hash_index, mac] = *entry++;
    const auto host = find_host(index);
    if (host && hash_index < reply.hashes.size() &&
        mac == compute_report_mac(context_, *host, get_member(index).host_id, reply.collection_id,
                                  reply.hashes[hash_index])) {
      add_report_hash(index, reply.hashes[hash_index]);
    } else {
      group.missing_hosts.push_back(index);
    }
  }
  // Hosts that have answered are running, and are tried first.
  std::stable_partition(group.collectors.begin(), group.collectors.end(), [&](ResultIndex index) {
    return std::ranges::count(group.missing_hosts, index) > 0;
  });
  queue_group(std::move(group));
  schedule_run(kStepInterval);
}

void Querier::run() {
  if (!query_) {
    if (await_time(summary_expiry_time_)) previous_summaries_.clear();
    return;
  }
  if (await_time(query_->deadline)) return finish_query();
  handle_timeouts();
  for (std::size_t count = 0; send_next_request(); ++count) {
    if (count < kStepHostCount) continue;
    schedule_run(kStepInterval);
    break;
  }
  if (query_->queued_groups.empty() && query_->pending_groups.empty() &&
      query_->queued_summaries.empty() && query_->queued_reports.empty() &&
      query_->pending_fetches.empty()) {
    finish_query();
  }
}

void Querier::queue_groups(std::vector<ResultIndex> hosts) {
  // Absent hosts take longest, so they must not use up the timeout first.
  const auto get_key = [&](ResultIndex index) {
    return std::pair(!get_member(index).is_counted, get_member(index).site_index);
  };
  std::ranges::stable_sort(hosts, {}, get_key);
  for (auto first = hosts.begin(); first != hosts.end();) {
    const auto site_end = std::find_if(
        first, hosts.end(), [&](ResultIndex index) { return get_key(index) != get_key(*first); });
    const auto site_size = static_cast<std::size_t>(site_end - first);
    for (std::size_t count = (site_size - 1) / kMaxCollectedHostCount + 1; count > 0; --count) {
      const auto last = first + (site_end - first) / static_cast<std::ptrdiff_t>(count);
      Group group{.missing_hosts = {first, last}, .collectors = {first, last}};
      for (std::size_t index = 1; index < group.collectors.size(); ++index)
        std::swap(group.collectors[index], group.collectors[context_.random.draw_index(index + 1)]);
      queue_group(std::move(group));
      first = last;
    }
  }
}

void Querier::queue_group(Group group) {
  if (query_->uses_collectors && group.missing_hosts.size() >= kMinGroupSize &&
      group.attempt_count < kMaxCollectorCount && !group.collectors.empty()) {
    return query_->queued_groups.push_back(std::move(group));
  }
  for (const ResultIndex index : group.missing_hosts)
    query_->queued_reports.push_back({.index = index});
}

void Querier::handle_timeouts() {
  const auto take_expired = [&](Deadlines& deadlines, auto& pending, const auto& handle_timeout) {
    for (; !deadlines.empty() && await_time(deadlines.front().first); deadlines.pop_front()) {
      if (auto entry = pending.extract(deadlines.front().second))
        handle_timeout(std::move(entry.mapped()));
    }
  };
  take_expired(query_->group_deadlines, query_->pending_groups,
               [&](Group group) { queue_group(std::move(group)); });
  take_expired(query_->fetch_deadlines, query_->pending_fetches, [&](Fetch fetch) {
    // A hostile host must not hold up the honest ones with the same summary.
    if (fetch.hash) fetch_from_next_host(*fetch.hash);
    if (fetch.request_count == kMaxRequestCount) return;
    (fetch.hash ? query_->queued_summaries : query_->queued_reports).push_back(std::move(fetch));
  });
}

bool Querier::send_next_request() {
  if (query_->pending_groups.size() + query_->pending_fetches.size() >=
      (query_->uses_collectors ? kMaxPacedPendingCount : kMaxPendingCount)) {
    return false;
  }
  if (!wan_limiter_.has_capacity(get_time(), kBurst)) {
    schedule_run(kBurst / 10);
    return false;
  }
  const auto take_first = [](auto& queue) {
    auto value = std::move(queue.front());
    queue.pop_front();
    return value;
  };
  if (!query_->queued_summaries.empty()) {
    send_fetch_request(take_first(query_->queued_summaries));
  } else if (!query_->queued_groups.empty()) {
    send_collection_request(take_first(query_->queued_groups));
    schedule_run(kStepInterval);
    return false;
  } else if (!query_->queued_reports.empty()) {
    send_fetch_request(take_first(query_->queued_reports));
  } else {
    return false;
  }
  return true;
}

void Querier::send_collection_request(Group group) {
  const ResultIndex collector_index = group.collectors.back();
  group.collectors.pop_back();
  group.collector_id = get_member(collector_index).host_id;
  ++group.attempt_count;
  const auto collector = find_host(collector_index);
  if (!collector) return queue_group(std::move(group));
  CollectionRequest request{
      compute_key(query_->secret + std::to_string(++query_->collection_count))};
  for (const ResultIndex index : group.missing_hosts) {
    query_->results[index].state = HostReport::State::Unreachable;
    request.host_tags.push_back(static_cast<std::uint32_t>(get_member(index).host_id));
    // Derives the key now. Replies arrive in bursts, which must not delay the lease.
    if (const auto host = find_host(index))
      static_cast<void>(context_.network.compute_peer_mac(*host, {}));
  }
  send_datagram(context_, *collector, request);
  charge_traffic(*collector, count_wire_bytes(request));
  const TimePoint deadline = get_time() + kRequestTimeout + kCollectionDuration;
  query_->group_deadlines.emplace_back(deadline, request.collection_id);
  query_->pending_groups.emplace(request.collection_id, std::move(group));
  schedule_run(deadline);
}

void Querier::send_fetch_request(Fetch fetch) {
  if (fetch.hash && query_->summaries.contains(*fetch.hash))
    return add_answer(fetch.index, query_->summaries[*fetch.hash]);
  query_->results[fetch.index].state = HostReport::State::Unreachable;
  ++fetch.request_count;
  if (const auto host = find_host(fetch.index)) {
    send_datagram(context_, *host,
                  fetch.hash ? Datagram(SummaryRequest{query_->query_id})
                             : Datagram(ReportRequest{query_->query_id}));
    charge_traffic(*host, count_wire_bytes(ReportChunk{}));
  }
  const HostId host_id = get_member(fetch.index).host_id;
  query_->fetch_deadlines.emplace_back(get_time() + kRequestTimeout, host_id);
  query_->pending_fetches.emplace(host_id, std::move(fetch));
  schedule_run(kRequestTimeout);
}

void Querier::add_report_hash(ResultIndex index, ReportHash hash) {
  if (auto previous = previous_summaries_.extract(hash))
    query_->summaries.insert(std::move(previous));
  if (const auto known = query_->summaries.find(hash); known != query_->summaries.end())
    return add_answer(index, known->second);
  const auto [waiting, is_first] = query_->waiting_hosts.try_emplace(hash);
  waiting->second.push_back(index);
  if (is_first) fetch_from_next_host(hash);
}

void Querier::fetch_from_next_host(ReportHash hash) {
  const auto waiting = query_->waiting_hosts.find(hash);
  if (waiting == query_->waiting_hosts.end()) return;
  if (waiting->second.empty()) {
    query_->waiting_hosts.erase(waiting);
    return;
  }
  query_->queued_summaries.push_back({waiting->second.back(), hash});
  waiting->second.pop_back();
}

void Querier::add_summary(ReportHash hash, const Bytes& report) {
  query_->summaries.emplace(hash, report);
  if (const auto waiting = query_->waiting_hosts.extract(hash)) {
    for (const ResultIndex index : waiting.mapped()) add_answer(index, report);
  }
}

void Querier::add_answer(ResultIndex index, Bytes report) {
  query_->results[index].state = HostReport::State::Answered;
  query_->results[index].report = std::move(report);
}

void Querier::charge_traffic(HostIndex peer, std::size_t byte_count) {
  const Membership& membership = *context_.membership;
  if (!query_->uses_collectors || membership.is_same_site(context_.self, peer)) return;
  const auto site_size = static_cast<std::int64_t>(membership.get_site_size(context_.self));
  wan_limiter_.add_cost(get_time(), kByteCost * static_cast<std::int64_t>(byte_count) *
                                        kReferenceSiteSize /
                                        std::max(site_size, kReferenceSiteSize));
}

void Querier::finish_query() {
  const std::unique_ptr<Query> query = std::move(query_);
  if (query->uses_collectors) {
    previous_summaries_ = std::move(query->summaries);
    summary_expiry_time_ = get_time() + kSummaryRetention;
  }
  if (summary_expiry_time_ > get_time()) schedule_run(summary_expiry_time_);
  query->handler(std::move(query->results));
}

}  // namespace tocsin::overlay::fleet_query
