#include "overlay/fleet_query.h"

#include <utility>

namespace tocsin::overlay {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxPendingHostCount = 256;
constexpr Duration kHostTimeout = 3s;
constexpr Duration kBatchDelay = 5ms;
constexpr std::int64_t kReportTokenCount = 64;

}  // namespace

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
  deadline_ = get_time() + timeout;
  next_result_index_ = 0;
  for (const HostIndex host : hosts) results_.push_back({.host = host});
  schedule_run();
  return {};
}

void FleetQuery::finish_query() {
  if (!handler_) return;
  for (const auto& [host, pending] : std::exchange(pending_hosts_, {})) {
    context_.get_peer(host).is_queried = false;
  }
  links_.schedule_run();
  std::exchange(handler_, {})(std::exchange(results_, {}));
}

void FleetQuery::handle_link_ready(const Peer& peer) {
  if (peer.is_queried) context_.send_message(peer, ReportRequest{});
}

void FleetQuery::handle_disconnected(const Peer& peer) {
  if (peer.is_queried) schedule_run(kBatchDelay);
}

void FleetQuery::handle_request(const Peer& peer) {
  peer.account->message_budget.take_tokens(get_time(), kReportTokenCount);
  context_.send_message(peer, Report{get_self_report()});
}

void FleetQuery::handle_report(Peer& peer, Bytes content) {
  const auto pending = pending_hosts_.find(peer.index);
  if (pending == pending_hosts_.end()) return;
  results_[pending->second.result_index] = {peer.index, HostReport::State::Answered,
                                            std::move(content)};
  pending_hosts_.erase(pending);
  peer.is_queried = false;
  schedule_run(kBatchDelay);
}

void FleetQuery::run() {
  if (!handler_) return;
  std::erase_if(pending_hosts_, [&](const auto& pending) {
    Peer& peer = context_.get_peer(pending.first);
    const bool has_failed = peer.phase == LinkPhase::Down && peer.has_failed;
    peer.is_queried = !has_failed && !await_time(pending.second.deadline);
    return !peer.is_queried;
  });
  context_.expire_accounts();  // Or one query would leave an account for every host.
  const bool is_expired = await_time(deadline_);
  while (!is_expired && next_result_index_ < results_.size() &&
         pending_hosts_.size() < kMaxPendingHostCount) {
    ask_host(next_result_index_++);
  }
  links_.schedule_run();
  if (is_expired || pending_hosts_.empty()) finish_query();
}

void FleetQuery::ask_host(std::size_t result_index) {
  HostReport& result = results_[result_index];
  if (result.host == context_.self) {
    result = {context_.self, HostReport::State::Answered, get_self_report()};
    return;
  }
  result.state = HostReport::State::Unreachable;
  pending_hosts_[result.host] = {result_index, get_time() + kHostTimeout};
  schedule_run(kHostTimeout);
  Peer& peer = context_.get_peer(result.host);
  peer.is_queried = true;
  if (peer.phase == LinkPhase::Down) peer.has_failed = false;  // Makes the link manager dial it.
  if (peer.is_ready()) handle_link_ready(peer);
}

Bytes FleetQuery::get_self_report() {
  return context_.host.get_self_report().substr(0, kMaxReportBytes);
}

}  // namespace tocsin::overlay
