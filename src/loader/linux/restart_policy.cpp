#include "loader/linux/restart_policy.h"

#include "loader/linux/systemd_client.h"

namespace tocsin {
namespace {

// RestartForceExitStatus= adds to the unit's Restart=, so an exit status keeps its meaning.
// RestartSec= and the start limit would also apply to other restarts, so they stay the unit's own.
constexpr std::string_view kDropIn =
    "# Written by tocsin-loader while this unit is in enforce mode.\n"
    "[Service]\n"
    "RestartForceExitStatus=SIGABRT SIGBUS SIGFPE SIGILL SIGKILL SIGSEGV SIGSYS SIGTRAP\n";

}  // namespace

Result<> set_restart_policy(const std::string& unit, bool restarts_after_crash) {
  if (!unit.ends_with(".service")) return {};
  const Path path = Path("/run/systemd/system") / (unit + ".d") / "tocsin-restart.conf";
  const Bytes content = read_file(path).value_or("");
  if (!restarts_after_crash && content.empty()) return {};
  TOCSIN_ASSIGN_OR_RETURN(systemd, SystemdClient::connect());
  if (restarts_after_crash) {
    // systemd refuses to load a unit that has this type and the drop-in file.
    TOCSIN_ASSIGN_OR_RETURN(type, systemd.get_service_type(unit));
    restarts_after_crash = type != "oneshot";
  }
  if (content == (restarts_after_crash ? kDropIn : "")) return {};
  std::error_code ignored_error;
  if (restarts_after_crash) {
    std::filesystem::create_directories(path.parent_path(),
                                        ignored_error);  // The write reports it.
    TOCSIN_RETURN_IF_ERROR(write_file_atomically(path, kDropIn));
  } else {
    std::filesystem::remove(path, ignored_error);
    std::filesystem::remove(path.parent_path(), ignored_error);  // It may have other files.
  }
  return systemd.reload_units();
}

}  // namespace tocsin
