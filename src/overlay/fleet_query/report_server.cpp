#include "overlay/fleet_query/report_server.h"

#include <utility>

namespace tocsin::overlay::fleet_query {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kSiteBurstBytes = 448'000;
constexpr Duration kSiteByteCost = 62'500ns;
constexpr Duration kBudgetCapacity = kSiteBurstBytes * kSiteByteCost;
constexpr std::size_t kMaxCollectionCount = 4;
// Each hash costs a report. A querier that gets none asks this host directly.
constexpr Duration kHashInterval = 50ms;

}  // namespace

void ReportServer::send_report(HostIndex querier, std::uint32_t query_id, ReportDetail detail) {
  if (!has_budget(querier)) return;
  const Bytes report = make_report(querier, detail);
  const std::uint64_t report_key = compute_key(report);
  std::size_t byte_count = 0;
  for (std::size_t offset = 0; offset == 0 || offset < report.size(); offset += kChunkBytes) {
    const Datagram chunk =
        ReportChunk{query_id, report_key, static_cast<std::uint8_t>(offset / kChunkBytes),
                    report.substr(offset, kChunkBytes)};
    byte_count += count_wire_bytes(chunk);
    send_datagram(context_, querier, chunk);
  }
  charge_answer(querier, byte_count);
}

void ReportServer::start_collection(HostIndex querier, const CollectionRequest& request) {
  const auto& tags = request.host_tags;
  if (collections_.size() == kMaxCollectionCount || tags.size() > kMaxCollectedHostCount ||
      !has_budget(querier)) {
    return;
  }
  collections_.push_back(
      {.querier_id = context_.get_host_id(querier),
       .pending_ids = std::vector<HostId>(tags.size()),
       .reply = {request.collection_id, {}, std::vector<CollectionReply::Entry>(tags.size())},
       .end_time = get_time() + kCollectionDuration,
       .request_time = get_time()});
  const Membership& membership = *context_.membership;
  for (const HostIndex host :
       membership.get_site_hosts(membership.get_member(context_.self).site_index)) {
    const HostId host_id = context_.get_host_id(host);
    const auto tag = std::ranges::find(tags, static_cast<std::uint32_t>(host_id));
    if (tag != tags.end()) collections_.back().pending_ids[tag - tags.begin()] = host_id;
  }
  charge_answer(querier, count_wire_bytes(collections_.back().reply));
  schedule_run();
}

void ReportServer::handle_hash_request(HostIndex collector, const HashRequest& request) {
  if (!context_.membership->is_same_site(context_.self, collector)) return;
  if (const auto reply = make_hash_reply(request)) send_datagram(context_, collector, *reply);
}

void ReportServer::handle_hash_reply(HostIndex sender, const HashReply& reply) {
  for (Collection& collection : collections_) {
    if (collection.reply.collection_id != reply.collection_id) continue;
    add_hash(collection, context_.get_host_id(sender), reply);
    schedule_run();
  }
}

void ReportServer::run() {
  for (auto collection = collections_.begin(); collection != collections_.end();) {
    if (get_time() < collection->end_time && await_time(collection->request_time))
      request_hashes(*collection);
    if (std::ranges::any_of(collection->pending_ids, std::identity{}) &&
        !await_time(collection->end_time)) {
      ++collection;
    } else {
      finish_collection(*collection);
      collection = collections_.erase(collection);
    }
  }
}

void ReportServer::request_hashes(Collection& collection) {
  collection.request_time = get_time() + kCollectionDuration / 2;
  schedule_run(collection.request_time);
  const HashRequest request{collection.reply.collection_id, collection.querier_id};
  for (const HostId host_id : collection.pending_ids) {
    const auto host = context_.membership->find_host(host_id);
    if (!host) continue;
    if (*host != context_.self) {
      send_datagram(context_, *host, request);
    } else if (const auto reply = make_hash_reply(request)) {
      add_hash(collection, host_id, *reply);
    }
  }
}

void ReportServer::finish_collection(const Collection& collection) {
  const auto querier = context_.membership->find_host(collection.querier_id);
  if (!querier) return;
  send_datagram(context_, *querier, collection.reply);
  charge_answer(*querier, collection.reply.hashes.size() * sizeof(ReportHash));
}

void ReportServer::add_hash(Collection& collection, HostId host_id, const HashReply& reply) {
  const auto pending = std::ranges::find(collection.pending_ids, host_id);
  if (pending == collection.pending_ids.end()) return;
  *pending = 0;
  auto& hashes = collection.reply.hashes;
  const std::size_t hash_index = std::ranges::find(hashes, reply.hash) - hashes.begin();
  if (hash_index == hashes.size()) hashes.push_back(reply.hash);
  collection.reply.entries[pending - collection.pending_ids.begin()] = {
      static_cast<std::uint8_t>(hash_index), reply.mac};
}

std::optional<HashReply> ReportServer::make_hash_reply(const HashRequest& request) {
  const auto querier = context_.membership->find_host(request.querier_id);
  if (!querier || *querier == context_.self ||
      !hash_limiter_.try_add_cost(get_time(), kHashInterval, 1s)) {
    return std::nullopt;
  }
  const ReportHash hash = wan::compute_index_hash(make_report(*querier, ReportDetail::Summary));
  const auto mac = compute_report_mac(context_, *querier, context_.get_host_id(context_.self),
                                      request.collection_id, hash);
  return mac ? std::optional(HashReply{request.collection_id, hash, *mac}) : std::nullopt;
}

Bytes ReportServer::make_report(HostIndex querier, ReportDetail detail) {
  const std::size_t share_bytes =
      kSiteBurstBytes / context_.membership->get_site_size(context_.self);
  const std::size_t max_bytes = is_limited(querier)
                                    ? std::clamp<std::size_t>(share_bytes, 512, kMaxReportBytes)
                                    : kMaxReportBytes;
  return context_.host.get_self_report(max_bytes, detail).substr(0, kMaxReportBytes);
}

bool ReportServer::is_limited(HostIndex querier) const {
  return !context_.membership->is_same_site(context_.self, querier) &&
         !context_.host.is_authorised_querier(querier);
}

// The previous answer's cost is an estimate that refuses a flood without making reports.
bool ReportServer::has_budget(HostIndex querier) const {
  return !is_limited(querier) ||
         remote_answer_budget_.has_capacity(get_time(), kBudgetCapacity - answer_cost_);
}

void ReportServer::charge_answer(HostIndex querier, std::size_t byte_count) {
  if (!is_limited(querier)) return;
  const Duration cost =
      kSiteByteCost *
      static_cast<std::int64_t>(byte_count * context_.membership->get_site_size(context_.self));
  answer_cost_ = std::min(cost, kBudgetCapacity);
  remote_answer_budget_.add_cost(get_time(), cost);
}

}  // namespace tocsin::overlay::fleet_query
