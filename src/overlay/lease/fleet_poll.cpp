#include "overlay/lease/fleet_poll.h"

#include <algorithm>

namespace tocsin::overlay::lease {
namespace {

// 63% and 70% are then 9 standard deviations apart.
constexpr std::size_t kSampleCount = 4096;
// For all hosts of a site together.
constexpr Duration kSiteRequestInterval = 4ms;
constexpr Duration kSiteReplyInterval = 3ms;
constexpr Duration kReplyBurst = 500ms;
// One witness gets at most this fraction of a host's replies, so liars cannot take them all.
constexpr std::int64_t kWitnessShareDivisor = 64;
constexpr Duration kLanRequestInterval = 5ms;
constexpr std::size_t kMaxRequestsPerHost = 8;

}  // namespace

void FleetPoll::start_poll() {
  if (poll_ || !is_witness(context_.self)) return;
  const Membership& membership = *context_.membership;
  Poll& poll = poll_.emplace(Poll{context_.random.draw_integer()});
  std::size_t counted_count = 0;
  std::size_t max_site_size = 0;
  for (HostIndex host = 0; host < membership.get_host_count(); ++host) {
    if (!membership.get_member(host).is_counted) continue;
    ++counted_count;
    max_site_size = std::max<std::size_t>(max_site_size, membership.get_site_size(host));
    if (host == context_.self || !is_sampled(host)) continue;
    poll.pending_hosts.push_back(host);
    std::swap(poll.pending_hosts.back(),
              poll.pending_hosts[context_.random.draw_index(poll.pending_hosts.size())]);
  }
  poll.missing_count = 1 + count_max_uninformed_hosts(counted_count, poll.pending_hosts.size() + 1);
  poll.remaining_request_count = kMaxRequestsPerHost * poll.pending_hosts.size();
  // The largest site sends and receives the most.
  poll.request_interval =
      kSiteRequestInterval *
      std::min(kMaxWitnessCount, 1 + kMaxWitnessCount * max_site_size / counted_count);
  poll.next_request_time = get_time() + context_.random.draw_duration(poll.request_interval);
  schedule_run(poll.next_request_time);
}

void FleetPoll::update_hosts(const HostMapping& mapping) {
  if (!poll_) return;
  for (const HostIndex previous_host : std::exchange(poll_->pending_hosts, {})) {
    if (const auto host = mapping.find_host(previous_host)) poll_->pending_hosts.push_back(*host);
  }
}

void FleetPoll::handle_request(HostIndex sender, const AgreementRequest& request) {
  if (!is_witness(sender) || !is_sampled(context_.self)) return;
  const Membership& membership = *context_.membership;
  const Duration cost = kSiteReplyInterval *
                        (1 + membership.get_site_size(context_.self) * kSampleCount /
                                 std::max<std::size_t>(kSampleCount, membership.get_host_count()));
  RateLimiter& witness_budget = witness_budgets_[context_.get_host_id(sender)];
  if (!witness_budget.has_capacity(get_time(), {}) ||
      (!membership.is_same_site(context_.self, sender) &&
       !reply_budget_.try_add_cost(get_time(), cost, kReplyBurst))) {
    return;
  }
  witness_budget.add_cost(get_time(), kWitnessShareDivisor * cost);
  if (catch_up_.hash_verified_claims() == request.claim_hash) {
    state_.send_datagram(sender, AgreementReply{request.poll_id});
  }
}

void FleetPoll::handle_reply(HostIndex sender, const AgreementReply& reply) {
  if (poll_ && reply.poll_id == poll_->poll_id && !has_agreement()) {
    poll_->missing_count -= std::erase(poll_->pending_hosts, sender);
  }
}

void FleetPoll::run() {
  if (!poll_ || has_agreement() || poll_->remaining_request_count == 0 ||
      poll_->pending_hosts.empty() || !await_time(poll_->next_request_time)) {
    return;
  }
  const HostIndex host = poll_->pending_hosts.front();
  poll_->pending_hosts.pop_front();
  poll_->pending_hosts.push_back(host);
  --poll_->remaining_request_count;
  state_.send_datagram(host, AgreementRequest{poll_->poll_id, catch_up_.hash_verified_claims()});
  const bool is_local = context_.membership->is_same_site(context_.self, host);
  poll_->next_request_time =
      get_time() + (is_local ? kLanRequestInterval : poll_->request_interval);
  schedule_run(poll_->next_request_time);
}

bool FleetPoll::is_witness(HostIndex host) const {
  return std::ranges::count(state_.table.get_entries(), host, &WitnessEntry::host) > 0;
}

bool FleetPoll::is_sampled(HostIndex host) const {
  return mix_bits(context_.get_host_id(host) + kSampleCount) %
             context_.membership->get_host_count() <
         kSampleCount;
}

}  // namespace tocsin::overlay::lease
