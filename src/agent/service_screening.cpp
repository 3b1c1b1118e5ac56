#include "agent/service_screening.h"

namespace tocsin {

ServiceScreening::ServiceScreening(const HostContext& context, FilterCatalog& catalog,
                                   std::string service)
    : guard_(context.guard),
      catalog_(catalog),
      service_(std::move(service)),
      launcher_(context.io_context, service_) {
  catalog.set_change_handler([this, token = std::weak_ptr(lifetime_token_)] {
    if (!token.expired()) update_guard();
  });
}

void ServiceScreening::prepare_screener(const OpaqueReplicaSpec& spec) {
  launcher_.retire_screeners();
  // With a filter, the first client starts a screener anyway.
  catalog_.get_records().empty() ? launcher_.start_standby(spec) : launcher_.discard_standby();
}

Result<FileDescriptor> ServiceScreening::start_screener(const OpaqueReplicaSpec& spec) {
  // Such a replica starts with another allocator.
  if (has_heap_check(catalog_.get_execution_filters(/*includes_disabled=*/true)))
    launcher_.discard_standby();
  const screening_wire::Setup setup = make_setup();
  if (FileDescriptor channel = launcher_.activate_standby(setup); channel.is_valid())
    return channel;
  return launcher_.start_screener(spec, setup);
}

screening_wire::Setup ServiceScreening::make_setup() const {
  const ExecutionFilterSet all = catalog_.get_execution_filters(/*includes_disabled=*/true);
  screening_wire::Setup setup;
  setup.set_execution_filters(encode_execution_filter_set(all));
  for (const auto& [bug_id, filter] : all.filters) {
    if (!catalog_.may_block_input(catalog_.find_bug_id(bug_id)))
      setup.add_disabled_bug_ids(Bytes(bug_id.as_bytes()));
  }
  for (const std::string& location : unchecked_locations_) setup.add_unchecked_locations(location);
  return setup;
}

void ServiceScreening::update_guard() {
  const std::uint64_t fingerprint = catalog_.get_execution_fingerprint();
  const std::vector<std::string> previous_locations =
      std::exchange(unchecked_locations_, catalog_.list_unchecked_locations());
  if (std::exchange(setup_fingerprint_, fingerprint) != fingerprint ||
      previous_locations != unchecked_locations_) {
    launcher_.retire_screeners();
    guard_.discard_verdicts(service_);
  }
  const BugProtection protection = catalog_.get_weakest_protection();
  guard_.set_screening_policy(
      service_, {protection == BugProtection::Covered, protection >= BugProtection::Checked,
                 !bypass_description_.empty()});
}

void ServiceScreening::set_bypass_description(std::string description) {
  bypass_description_ = std::move(description);
  update_guard();
}

std::vector<std::string> ServiceScreening::list_warnings(const GuardServiceStatus& status) const {
  // Replies that depend on stored data differ now and then in any service.
  constexpr double kMaxDivergentShare = 0.25;
  std::vector<std::string> warnings = status.screening_warnings;
  if (status.has_screener_failed) {
    warnings.push_back(
        fmt::format("service={} cannot be screened: {}", service_, launcher_.get_last_error()));
  }
  if (is_holding_all_input(status)) {
    warnings.push_back(fmt::format(
        "service={} serves no client: a bug without an execution filter needs screening",
        service_));
  }
  if (status.divergent_share > kMaxDivergentShare) {
    warnings.push_back(
        fmt::format("service={} may restart for each variant: its replicas cannot follow {:.0f}% "
                    "of recent requests",
                    service_, 100 * status.divergent_share));
  }
  return warnings;
}

}  // namespace tocsin
