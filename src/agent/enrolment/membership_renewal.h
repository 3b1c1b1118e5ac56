#pragma once

#include "agent/enrolment/enrolment_context.h"
#include "enrolment/messages.h"

namespace tocsin {

// Tells the issuer that this host runs: by default every 90 minutes, and at once if the host has
// lost its address or all its peers. The issuer then moves it, or admits it again. A whole fleet
// sends about 20 such requests per second at most, also while the issuer is down. Not thread-safe.
class MembershipRenewal {
 public:
  explicit MembershipRenewal(const EnrolmentContext& context);

  // Required after each change of the roster. `is_listed` is false if the newest lacks this host.
  void follow_roster(bool is_listed);
  void handle_message(const PublicKey& sender, const Endpoint& source,
                      const enrolment::Message& message);
  // The issuer's reason for not renewing, or an empty string.
  [[nodiscard]] const std::string& get_refusal() const { return refusal_; }
  // Set while this host has no lease or peer, and the issuer has left several requests unanswered.
  [[nodiscard]] std::optional<RosterHost> find_silent_issuer() const;

 private:
  void poll_conditions();
  [[nodiscard]] bool has_lost_address() const;
  void send_request();
  [[nodiscard]] Duration get_fleet_interval() const;

  const EnrolmentContext& context_;
  std::optional<RosterHost> issuer_;
  Duration renewal_interval_{};
  bool is_listed_ = true;
  bool was_urgent_ = false;
  bool was_cut_off_ = false;
  enrolment::Request request_;  // Its ID is 0 unless a reply is awaited.
  std::uint64_t unanswered_count_ = 0;
  Duration retry_delay_{};
  TimePoint request_time_;
  std::string refusal_;
  asio::steady_timer timer_;
};

}  // namespace tocsin
