#include "loader/linux/crash_restart.h"

#include <spdlog/spdlog.h>

#include <cstdint>

#include "loader/linux/systemd_client.h"
#include "network_hooks/linux/service_memory.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

enum class Decision : std::uint8_t { Leave, Wait, Restart };

Decision decide_restart(const UnitRun& run, std::uint64_t failure_time_us) {
  // A restart from here would lack the stored descriptors, and so the service's state.
  if (run.has_job || run.start_time_us > failure_time_us || run.max_stored_descriptor_count > 0)
    return Decision::Leave;
  if (run.active_state == "active" && run.main_process_id == 0) return Decision::Restart;
  if (run.active_state != "inactive" && run.active_state != "failed") return Decision::Wait;
  // After a stop job the main process ends later than the active state. A signal is for the policy.
  const bool is_failure = run.main_exit_time_us <= run.stop_time_us &&
                          (run.result == "exit-code" || run.result == "success");
  // systemd forgets that time if no other unit refers to this one, and it has not failed.
  return is_failure && run.stop_time_us >= failure_time_us ? Decision::Restart : Decision::Leave;
}

}  // namespace

Result<bool> restart_after_crash(const std::string& unit, const ServerRecord& server) {
  // systemd's timestamps are of steady_clock, which is read first so that the result is early.
  const auto steady_time = std::chrono::steady_clock::now().time_since_epoch();
  const Duration age = get_current_time().time_since_epoch() - Duration(server.failure_time_ns);
  if (server.failure_time_ns == 0 || age > Duration(TOCSIN_MAX_RESTART_NS)) return false;
  TOCSIN_ASSIGN_OR_RETURN(systemd, SystemdClient::connect());
  TOCSIN_ASSIGN_OR_RETURN(run, systemd.describe_run(unit));
  const Decision decision = decide_restart(run, (steady_time - age) / std::chrono::microseconds(1));
  if (decision != Decision::Restart) return decision == Decision::Wait;
  spdlog::info("restarting unit={} after the crash of its server", unit);
  return systemd.restart_unit(unit).map([] { return false; });
}

}  // namespace tocsin
