#include "loader/linux/unit_drop_in.h"

#include "common/template_unit.h"
#include "loader/linux/systemd_client.h"

namespace tocsin {
namespace {

constexpr const char* kPersistentDirectory = "/etc/systemd/system";
constexpr const char* kRuntimeDirectory = "/run/systemd/system";

constexpr std::string_view kHeadingFormat =
    "# Written by tocsin-loader while this unit is in enforce mode.\n"
    "[Service]\n"
    "# In another slice the unit would be unprotected. Move it in observe mode.\n"
    "Slice={}\n";
// PID 1 evaluates the assertion. An ExecStartPre=+ would run as root with the unit's environment,
// which the service may control, and inside its RootDirectory=.
constexpr std::string_view kBootGateFormat =
    "[Unit]\n"
    "Wants=tocsin-boot-gate.service\n"
    "After=tocsin-boot-gate.service\n"
    "AssertPathExists={}/{}\n";
// Units stop in reverse order, so the gate stays open while other units save their state to this
// one.
constexpr std::string_view kShutdownOrder = "After=tocsin.service\n";
// RestartForceExitStatus= adds to the unit's Restart=, so an exit status keeps its meaning.
// RestartSec= and the start limit would also apply to other restarts, so they stay the unit's own.
constexpr std::string_view kRestartPolicy =
    "RestartForceExitStatus=SIGABRT SIGBUS SIGFPE SIGILL SIGKILL SIGSEGV SIGSYS SIGTRAP\n";

std::string get_slice_name(const Path& slice_directory) {
  const std::string name = slice_directory.filename();
  return name.ends_with(".slice") ? name.substr(name.starts_with('_') ? 1 : 0) : "-.slice";
}

// Removes the file if `content` is empty. Returns whether it has changed.
Result<bool> update_file(const Path& directory, const std::string& unit, ByteView content) {
  const Path path = directory / (unit + ".d") / "tocsin-enforce.conf";
  if (read_file(path).value_or("") == content) return false;
  std::error_code error;
  if (!content.empty()) {
    std::filesystem::create_directories(path.parent_path(), error);  // The write reports it.
    return write_file_atomically(path, content).map([] { return true; });
  }
  if (!std::filesystem::remove(path, error))
    return make_error("cannot remove {}: {}", path.native(), error.message());
  std::filesystem::remove(path.parent_path(), error);  // It may have other files.
  return true;
}

Result<> update_drop_in(const std::string& unit, ByteView persistent_content,
                        ByteView runtime_content) {
  TOCSIN_ASSIGN_OR_RETURN(has_persistent_change,
                          update_file(kPersistentDirectory, unit, persistent_content));
  TOCSIN_ASSIGN_OR_RETURN(has_runtime_change,
                          update_file(kRuntimeDirectory, unit, runtime_content));
  if (!has_persistent_change && !has_runtime_change) return {};
  TOCSIN_ASSIGN_OR_RETURN(systemd, SystemdClient::connect());
  return systemd.reload_units();
}

}  // namespace

Result<> write_unit_drop_in(const std::string& unit, const Path& cgroup_directory,
                            const Path& gate_marker_directory) {
  if (!unit.ends_with(".service")) return {};
  TOCSIN_ASSIGN_OR_RETURN(systemd, SystemdClient::connect());
  std::string content = fmt::format(
      kHeadingFormat,
      get_slice_name(is_template_unit(unit) ? cgroup_directory : cgroup_directory.parent_path()));
  if (!is_template_unit(unit)) {  // An instance ends with its client.
    TOCSIN_ASSIGN_OR_RETURN(type, systemd.get_service_type(unit));
    // systemd refuses to load a unit that has this type and the policy.
    if (type != "oneshot") content += kRestartPolicy;
  }
  if (gate_marker_directory.empty()) return update_drop_in(unit, "", content);
  content += fmt::format(kBootGateFormat, gate_marker_directory.native(),
                         is_template_unit(unit) ? "%p@.service" : "%n");
  TOCSIN_ASSIGN_OR_RETURN(would_form_cycle, systemd.is_ordered_before(unit, "tocsin.service"));
  if (!would_form_cycle) content += kShutdownOrder;
  return update_drop_in(unit, content, "");
}

Result<> remove_unit_drop_in(const std::string& unit) {
  return unit.ends_with(".service") ? update_drop_in(unit, "", "") : Result<>();
}

}  // namespace tocsin
