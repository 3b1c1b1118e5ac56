// The members of Agent that follow the roster.
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "agent/agent.h"
#include "agent/enrolment/host_enrolment.h"
#include "agent/policy/host_policy.h"
#include "common/stop_reasons.h"
#include "platform/clock.h"
#include "roster/roster_update.h"

namespace tocsin {

Result<> Agent::start_enrolment() {
  enrolment_context_ = std::make_unique<EnrolmentContext>(
      EnrolmentContext{context_.io_context, config_, network_, node_, writer_, events_});
  policy_ = std::make_unique<HostPolicy>(
      *enrolment_context_,
      HostPolicy::Services{[this]() -> const Config& { return file_config_; },
                           [this] { return pending_configuration_count_ > 0; },
                           [this](CompletionHandler handler) {
                             configure_services(file_config_, std::move(handler));
                           },
                           [this](const std::string& name) {
                             const ProtectedService* const service = find_service(name);
                             return service != nullptr && service->get_last_start().has_value();
                           },
                           [this](const std::string& name) {
                             const ProtectedService* const service = find_service(name);
                             return service != nullptr && service->get_stop_reason().empty();
                           },
                           [this](const std::string& name) {
                             const ProtectedService* const service = find_service(name);
                             return service != nullptr &&
                                    (service->get_stop_reason().empty() ||
                                     service->get_stop_reason() == kUnrecordedStopReason);
                           },
                           [this] { attacher_->detach_removed_services(config_); },
                           [this] { enrolment_->announce_documents(false); }});
  enrolment_ = std::make_unique<HostEnrolment>(*enrolment_context_, *policy_,
                                               std::bind_front(&Agent::adopt_roster, this));
  TOCSIN_RETURN_IF_ERROR(policy_->load_state());
  config_ = policy_->impose_settings(file_config_);
  return {};
}

Result<> Agent::adopt_roster(std::shared_ptr<const Roster> roster) {
  const HostIdentity& identity = network_.get_identity();
  if (!roster->is_newer_than(*identity.roster)) return {};
  const RosterHost previous_host = identity.roster->get_host(identity.index);
  TOCSIN_RETURN_IF_ERROR(network_.set_roster(std::move(roster)));
  follow_roster_address();
  roster_error_.clear();
  node_.set_membership(make_membership(*identity.roster), identity.index,
                       network_.get_transport().list_connected_peers(), get_current_time());
  const RosterHost host = identity.roster->get_host(identity.index);
  events_.set_host_name(host.name);
  incidents_.set_host(host.name, host.public_key.get_bytes());
  events_.write_event("roster_adopted", {{"roster_version", identity.roster->get_version()},
                                         {"revision", identity.roster->get_revision()}});
  // The host may be in another site now.
  if (host.site != previous_host.site) apply_directives();
  if (host != previous_host) policy_->schedule_review();
  return {};
}

void Agent::follow_roster_address() {
  if (config_.listen) return;
  const HostIdentity& identity = network_.get_identity();
  const Result<> result = network_.start_listening(
      get_default_listen_endpoint(identity.roster->get_host(identity.index).address));
  listen_error_ = result ? "" : result.error().message;
}

Result<> Agent::accept_offered_roster(Bytes encoding) {
  if (const auto signer = read_roster_signer(encoding); signer && *signer != config_.operator_key) {
    roster_error_ =
        "its signer is not operator_key; if the key was replaced, set it here and apply the new "
        "roster";
  }
  TOCSIN_ASSIGN_OR_RETURN(roster, Roster::decode(std::move(encoding), config_.operator_key));
  TOCSIN_RETURN_IF_ERROR(
      check_roster_version(network_.get_identity().roster->get_version(), roster->get_version()));
  // A supplement must pass the issuer's budget.
  return enrolment_->install_roster(Roster::remove_supplement(roster), false);
}

void Agent::offer_roster(Bytes encoding) {
  asio::post(context_.io_context, [this, encoding = std::move(encoding)]() mutable {
    if (const Result<> result = accept_offered_roster(std::move(encoding)); !result) {
      spdlog::warn("roster from a peer: {}", result.error().message);
    }
  });
}

}  // namespace tocsin
