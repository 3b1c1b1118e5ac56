// The members of Agent that apply the policy and directives to the services.
#include <spdlog/spdlog.h>

#include "agent/agent.h"
#include "agent/policy/host_policy.h"
#include "platform/clock.h"

namespace tocsin {

const Directive* Agent::find_directive(DirectiveKind kind, std::string_view service,
                                       std::string_view filter_id) const {
  const HostIdentity& identity = network_.get_identity();
  const std::string& site =
      identity.roster->get_site_names()[identity.roster->get_site_index(identity.index)];
  return directives_.find_current_directive({kind, site, service, filter_id});
}

bool Agent::is_authorised_querier(HostIndex host) {
  const Directive* directive = find_directive(DirectiveKind::AllowQueries, "");
  return directive != nullptr &&
         directive->querier == network_.get_identity().roster->get_host(host).name;
}

Config Agent::impose_modes(Config config) const {
  config = policy_->impose_settings(std::move(config));
  for (ServiceConfig& service : config.services) {
    const Directive* directive = find_directive(DirectiveKind::Observe, service.name);
    if (directive == nullptr || service.guard.mode == GuardMode::Observe) continue;
    service.guard.mode = GuardMode::Observe;
    service.guard.observe_expiry_unix_ms = directive->get_expiry_unix_ms();
  }
  return config;
}

void Agent::impose_filter_suspensions(const std::string& service, FilterCatalog& catalog) {
  catalog.set_suspension_rule([this, service](const BugId& bug_id) {
    return find_directive(DirectiveKind::DisableFilters, service, bug_id.to_hex()) != nullptr ||
           policy_->retires_filter(service, bug_id);
  });
}

void Agent::set_local_gate_deadline(const std::string& service, TimePoint deadline) {
  local_gate_deadlines_[service] = deadline;
  apply_directives();
}

void Agent::apply_directives() {
  node_.set_directives(directives_.get_set().list_encodings(), get_current_time());
  for (auto& [name, catalog] : catalogs_) impose_filter_suspensions(name, catalog);
  for (const auto& [name, service] : services_) {
    const Directive* directive = find_directive(DirectiveKind::OpenGates, name);
    const TimePoint deadline =
        std::max(local_gate_deadlines_[name],
                 directive != nullptr ? directives_.get_deadline(*directive) : TimePoint());
    if (deadline != service->get_gate_override()) service->set_gate_override(deadline);
  }
  const auto get_mode = [](const ServiceConfig& service) {
    return std::pair(service.guard.mode, service.guard.observe_expiry_unix_ms);
  };
  if (pending_configuration_count_ > 0 ||
      std::ranges::equal(config_.services, impose_modes(file_config_).services, {}, get_mode,
                         get_mode))
    return;
  configure_services(file_config_, [](const Result<>& result) {
    if (!result) spdlog::error("a directive could not change the mode: {}", result.error().message);
  });
}

}  // namespace tocsin
