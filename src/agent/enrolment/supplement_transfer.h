#pragma once

#include "agent/enrolment/enrolment_context.h"
#include "enrolment/messages.h"
#include "enrolment/roster_updates.h"
#include "transport/roster_transfer.h"

namespace tocsin {

// Carries the supplement to a host whose roster lists none of the hosts that run, and which
// therefore drops their announcements. Every 2 s a host offers it to one host of its site, and a
// site to one host of the fleet. Only a host without a lease or without peers accepts the offer.
// Not thread-safe.
class SupplementTransfer {
 public:
  // on_supplement receives untrusted bytes.
  SupplementTransfer(const EnrolmentContext& context, std::function<void(Bytes)> on_supplement);

  // Required at the start, and after each change of the agent's roster.
  void follow_roster();
  void handle_message(const PublicKey& sender, const Endpoint& source,
                      const enrolment::SupplementMessage& message);
  // False once this host has had both a lease and a peer for some seconds since its start.
  [[nodiscard]] bool is_catching_up() const;

 private:
  [[nodiscard]] bool is_cut_off() const;
  void send_offers();
  void send_message(const PublicKey& key, const Endpoint& address, ByteView content);

  const EnrolmentContext& context_;
  std::shared_ptr<RosterTransfer> transfer_;
  RosterPointer roster_;
  std::vector<HostIndex> site_hosts_;  // With this host.
  TimePoint contact_time_ = overlay::kNever;
  asio::steady_timer timer_;
};

}  // namespace tocsin
