#include "agent/service_screening.h"

namespace tocsin {

ServiceScreening::ServiceScreening(const HostContext& context, const FilterCatalog& catalog,
                                   std::string service)
    : guard_(context.guard),
      catalog_(catalog),
      service_(std::move(service)),
      launcher_(context.io_context) {}

Result<FileDescriptor> ServiceScreening::start_screener(const OpaqueReplicaSpec& spec) {
  screening_wire::Setup setup;
  setup.set_execution_filters(encode_execution_filter_set({}));
  return launcher_.start_screener(spec, setup);
}

void ServiceScreening::update_policy() {
  guard_.set_screening_policy(service_, {.has_live_hit = !bypass_description_.empty()});
}

void ServiceScreening::set_bypass_description(std::string description) {
  bypass_description_ = std::move(description);
  update_policy();
}

std::vector<std::string> ServiceScreening::list_warnings(const GuardServiceStatus& status) const {
  // Replies that depend on stored data differ now and then in any service.
  constexpr double kMaxDivergentShare = 0.25;
  std::vector<std::string> warnings;
  if (status.has_screener_failed) {
    warnings.push_back(
        fmt::format("service={} cannot be screened: {}", service_, launcher_.get_last_error()));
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
