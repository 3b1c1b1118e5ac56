#include "agent/enrolment/membership_renewal.h"

#include <asio/io_context.hpp>

#include "platform/clock.h"
#include "platform/random.h"
#include "roster/supplement.h"
#include "roster/unicode.h"
#include "transport/source_address.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr int kRenewalsPerExpiry = 8;
constexpr int kRenewalsPerAbsence = 4;
constexpr std::uint64_t kMaxUnansweredCount = 3;
constexpr Duration kPollInterval = 3s;
constexpr Duration kIntervalPerHost = 50ms;
constexpr Duration kFirstRetryDelay = 500ms;
constexpr Duration kMinRetryLimit = 4s;

Duration draw_duration(Duration maximum) {
  return Duration(generate_random_uint64() % (maximum.count() + 1));
}

}  // namespace

MembershipRenewal::MembershipRenewal(const EnrolmentContext& context)
    : context_(context), timer_(context.io_context) {}

Duration MembershipRenewal::get_fleet_interval() const {
  return context_.get_identity().roster->get_host_count() * kIntervalPerHost;
}

void MembershipRenewal::follow_roster(bool is_listed) {
  is_listed_ = is_listed;
  const HostIdentity& identity = context_.get_identity();
  const Supplement* const supplement = identity.roster->get_supplement();
  const auto index =
      supplement ? identity.roster->find_host(supplement->grant.issuer_key) : std::nullopt;
  if (!index || *index == identity.index) {
    issuer_.reset();
    refusal_.clear();
    timer_.cancel();
    return;
  }
  const IssuerGrant& grant = supplement->grant;
  renewal_interval_ =
      std::min(grant.expiry / kRenewalsPerExpiry,
               grant.get_absence_timeout(identity.roster->get_host_count()) / kRenewalsPerAbsence);
  const auto previous = std::exchange(issuer_, identity.roster->get_host(*index));
  if (previous && previous->public_key == issuer_->public_key) return;
  request_time_ =
      get_current_time() + draw_duration(std::min(get_fleet_interval(), renewal_interval_));
  retry_delay_ = kFirstRetryDelay;
  unanswered_count_ = 0;
  // The host has no peers yet, which is no news.
  schedule_call(timer_, std::min(request_time_, get_current_time() + 2 * kPollInterval),
                [this] { poll_conditions(); });
}

bool MembershipRenewal::has_lost_address() const {
  const Endpoint address = context_.get_own_host().address;
  std::error_code error;
  return context_.config.has_dynamic_address && !is_loopback(address) &&
         !is_active_local_address(asio::ip::make_address(address.address, error));
}

void MembershipRenewal::poll_conditions() {
  const TimePoint current_time = get_current_time();
  const overlay::NodeStatus status = context_.node.get_status(current_time);
  const bool has_moved = has_lost_address();
  const bool is_cut_off = status.lease_state == overlay::LeaseState::NoQuorum;
  const bool is_urgent = has_moved || !is_listed_ || (is_cut_off && status.peer_count == 0);
  // Its peers may have expired with it, but a whole fleet can be cut off too.
  if (!std::exchange(was_cut_off_, is_cut_off) && is_cut_off)
    request_time_ = std::min(request_time_, current_time + draw_duration(get_fleet_interval()));
  if (!std::exchange(was_urgent_, is_urgent) && is_urgent) {
    request_time_ = current_time;
    retry_delay_ = kFirstRetryDelay;
  }
  if (current_time >= request_time_) {
    request_.request_id = generate_random_uint64() | 1;
    request_.port = has_moved ? context_.get_own_host().address.port : 0;
    send_request();
    ++unanswered_count_;
    request_time_ = current_time + retry_delay_;
    const Duration limit = std::max(get_fleet_interval(), kMinRetryLimit);
    retry_delay_ =
        std::min({2 * retry_delay_, limit, std::max(renewal_interval_, kFirstRetryDelay)});
  }
  schedule_call(timer_, std::min(request_time_, current_time + kPollInterval),
                [this] { poll_conditions(); });
}

std::optional<RosterHost> MembershipRenewal::find_silent_issuer() const {
  const overlay::NodeStatus status = context_.node.get_status(get_current_time());
  const bool is_isolated =
      status.lease_state == overlay::LeaseState::NoQuorum && status.peer_count == 0;
  return is_isolated && unanswered_count_ > kMaxUnansweredCount ? issuer_ : std::nullopt;
}

void MembershipRenewal::send_request() {
  context_.network.send_introduction(issuer_->public_key, issuer_->address,
                                     enrolment::encode_message(request_));
}

void MembershipRenewal::handle_message(const PublicKey& sender, const Endpoint& source,
                                       const enrolment::Message& message) {
  if (!issuer_ || sender != issuer_->public_key) return;
  if (const auto* probe = std::get_if<enrolment::Probe>(&message)) {
    return context_.network.send_introduction(
        sender, source, enrolment::encode_message(enrolment::ProbeReply{probe->nonce}));
  }
  if (request_.request_id == 0 || enrolment::get_request_id(message) != request_.request_id) return;
  if (const auto* challenge = std::get_if<enrolment::Challenge>(&message)) {
    if (std::exchange(request_.cookie, challenge->cookie) != challenge->cookie) send_request();
    return;
  }
  request_.request_id = 0;
  unanswered_count_ = 0;
  const auto* const refusal = std::get_if<enrolment::Refusal>(&message);
  refusal_ = refusal != nullptr ? make_printable(refusal->reason) : "";
  if (const auto* deferral = std::get_if<enrolment::Deferral>(&message)) {
    const Duration delay = std::min<Duration>(deferral->delay_ms * 1ms, renewal_interval_);
    request_time_ = get_current_time() + std::max(delay, kFirstRetryDelay / 5);
  } else if (refusal == nullptr && !was_urgent_) {
    was_cut_off_ = false;  // The lease may open and end again between two polls.
    request_time_ = get_current_time() + renewal_interval_ - draw_duration(renewal_interval_ / 4);
    retry_delay_ = kFirstRetryDelay;
  }
  schedule_call(timer_, std::min(request_time_, get_current_time() + kPollInterval),
                [this] { poll_conditions(); });
}

}  // namespace tocsin
