// tocsin-screener: confines itself, then runs the guard's input in a long-lived replica.
#include <fmt/core.h>

#include "platform/linux/process/child_process.h"
#include "platform/message_framing.h"
#include "screening/linux/screener.h"
#include "screening/screener_launcher.h"

namespace tocsin {
namespace {

// The kernel's limit covers a process's whole life, so the screener enforces one for each round.
constexpr Duration kLifetimeCpuLimit = std::chrono::hours(24);

Result<> run_screener() {
  raise_descriptor_limit();
  TOCSIN_ASSIGN_OR_RETURN(spec, receive_replica_spec(kChannelDescriptor));
  TOCSIN_ASSIGN_OR_RETURN(payload, receive_message(kChannelDescriptor));
  screening_wire::Setup setup;
  if (!setup.ParseFromString(payload))
    return make_error("the agent sent an invalid setup of length={}", payload.size());
  TOCSIN_ASSIGN_OR_RETURN(filters, decode_execution_filter_set(setup.execution_filters()));
  const ScreenerSettings settings{
      std::move(filters),
      {setup.disabled_bug_ids().begin(), setup.disabled_bug_ids().end()},
      spec.settings.limits};
  spec.settings.limits.replay_cpu_limit = kLifetimeCpuLimit;
  TOCSIN_ASSIGN_OR_RETURN(
      pool, ReplicaPool::create(std::move(spec), {.warm_count = 0, .confine_caller = true}));
  return Screener(*pool, settings, kScreenerGuardDescriptor).serve_requests();
}

}  // namespace
}  // namespace tocsin

int main() {
  const tocsin::Result<> status = tocsin::run_screener();
  if (status) return 0;
  if (!tocsin::send_message(tocsin::kChannelDescriptor, status.error().message)) {
    fmt::print(stderr, "tocsin-screener (a helper that `tocsin agent` starts): {}\n",
               status.error().message);
  }
  return 1;
}
