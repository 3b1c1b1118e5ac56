#include "agent/overlay_network.h"

#include <asio/io_context.hpp>

#include "platform/clock.h"

namespace tocsin {

std::shared_ptr<const overlay::Membership> make_membership(const Roster& roster) {
  std::vector<overlay::Member> members;
  members.reserve(roster.get_host_count());
  for (HostIndex index = 0; index < roster.get_host_count(); ++index) {
    const RosterHost host = roster.get_host(index);
    members.push_back({.host_id = overlay::compute_host_id(host.public_key.get_bytes()),
                       .site_index = roster.get_site_index(index),
                       .is_counted = host.is_counted()});
  }
  // In a smaller fleet, release 0.5.0 accepts alerts from every host.
  const Roster* const base = roster.get_base();
  const bool needs_base =
      roster.get_revision() > 1 && base->get_host_count() > overlay::kMaxWitnessCount;
  return std::make_shared<overlay::Membership>(
      roster.get_version(), std::move(members), overlay::Membership::RingLookup::Scan,
      roster.get_revision(), needs_base ? make_membership(*base) : nullptr);
}

OverlayNetwork::OverlayNetwork(asio::io_context& io_context, HostIdentity identity)
    : io_context_(io_context), identity_(std::move(identity)), timer_(io_context) {}

Result<> OverlayNetwork::start(TransportHandlers handlers, std::function<void()> on_timer,
                               std::uint8_t dscp) {
  TOCSIN_ASSIGN_OR_RETURN(transport,
                          Transport::start(io_context_, identity_.listen_endpoint, identity_.key,
                                           identity_.roster, std::move(handlers), {.dscp = dscp}));
  transport_ = std::move(transport);
  on_timer_ = std::move(on_timer);
  return {};
}

Result<> OverlayNetwork::set_roster(std::shared_ptr<const Roster> roster) {
  TOCSIN_ASSIGN_OR_RETURN(index, roster->get_host_index(identity_.key.get_public_key()));
  transport_->set_roster(roster);
  identity_.index = index;
  identity_.roster = std::move(roster);
  return {};
}

bool OverlayNetwork::has_counted_host() const {
  for (HostIndex index = 0; index < identity_.roster->get_host_count(); ++index) {
    if (identity_.roster->get_host(index).is_counted()) return true;
  }
  return false;
}

bool OverlayNetwork::verify_statement(HostIndex signer, ByteView statement, ByteView signature) {
  return identity_.roster->get_host(signer).public_key.verify_signature(statement, signature);
}

void OverlayNetwork::set_timer(TimePoint deadline) {
  const TimePoint current_time = get_current_time();
  timer_.expires_after(std::max(deadline, current_time) - current_time);
  timer_.async_wait([this](std::error_code error) {
    if (!error) on_timer_();
  });
}

}  // namespace tocsin
