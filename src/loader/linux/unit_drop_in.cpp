#include "loader/linux/unit_drop_in.h"

#include <spdlog/spdlog.h>

#include "common/template_unit.h"
#include "loader/linux/systemd_client.h"

namespace tocsin {
namespace {

constexpr const char* kPersistentDirectory = "/etc/systemd/system";
constexpr const char* kRuntimeDirectory = "/run/systemd/system";
constexpr const char* kFileName = "tocsin-enforce.conf";
// Version 0.6.0 wrote it into kRuntimeDirectory.
constexpr const char* kFormerFileName = "tocsin-restart.conf";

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
Result<bool> update_file(const Path& path, ByteView content) {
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

}  // namespace

Path UnitDropIns::get_file_path(const std::string& unit) const {
  return Path(gate_marker_directory_.empty() ? kRuntimeDirectory : kPersistentDirectory) /
         (unit + ".d") / kFileName;
}

Result<std::string> UnitDropIns::format_content(const std::string& unit) const {
  TOCSIN_ASSIGN_OR_RETURN(systemd, SystemdClient::connect());
  const Path& cgroup_directory = units_.at(unit).cgroup_directory;
  std::string content = fmt::format(
      kHeadingFormat,
      get_slice_name(is_template_unit(unit) ? cgroup_directory : cgroup_directory.parent_path()));
  if (!is_template_unit(unit)) {  // An instance ends with its client.
    TOCSIN_ASSIGN_OR_RETURN(type, systemd.get_service_type(unit));
    // systemd refuses to load a unit that has this type and the policy.
    if (type != "oneshot") content += kRestartPolicy;
  }
  if (gate_marker_directory_.empty()) return content;
  content += fmt::format(kBootGateFormat, gate_marker_directory_.native(),
                         is_template_unit(unit) ? "%p@.service" : "%n");
  TOCSIN_ASSIGN_OR_RETURN(would_form_cycle, systemd.is_ordered_before(unit, "tocsin.service"));
  if (!would_form_cycle) content += kShutdownOrder;
  return content;
}

Result<> UnitDropIns::update_files(const std::string& unit, ByteView content) {
  const Path own_path = get_file_path(unit);
  const Path runtime_directory = Path(kRuntimeDirectory) / (unit + ".d");
  for (const Path& path : {Path(kPersistentDirectory) / (unit + ".d") / kFileName,
                           runtime_directory / kFileName, runtime_directory / kFormerFileName}) {
    TOCSIN_ASSIGN_OR_RETURN(has_changed, update_file(path, path == own_path ? content : ""));
    is_reload_pending_ |= has_changed;
  }
  return {};
}

Result<> UnitDropIns::write_file(const std::string& unit, const Path& cgroup_directory) {
  if (!unit.ends_with(".service")) return {};
  units_[unit] = {cgroup_directory};
  TOCSIN_ASSIGN_OR_RETURN(content, format_content(unit));
  TOCSIN_RETURN_IF_ERROR(update_files(unit, content));
  // The reload of a previous loader may have failed.
  TOCSIN_ASSIGN_OR_RETURN(systemd, SystemdClient::connect());
  is_reload_pending_ |= !systemd.has_drop_in(unit, get_file_path(unit)).value_or(false);
  reload_systemd();
  return {};
}

Result<> UnitDropIns::remove_file(const std::string& unit) {
  if (!unit.ends_with(".service")) return {};
  units_.erase(unit);
  TOCSIN_RETURN_IF_ERROR(update_files(unit, ""));
  reload_systemd();
  return {};
}

void UnitDropIns::repair_files() {
  if (units_.empty()) return reload_systemd();
  const Result<std::uint64_t> load_time_us = SystemdClient::connect().and_then(
      [](SystemdClient systemd) { return systemd.get_load_time_us(); });
  if (!load_time_us) log_error(load_time_us.error());
  for (auto& [name, unit] : units_) {
    const std::uint64_t time_us = load_time_us.value_or(unit.load_time_us);
    if (unit.load_time_us == time_us && read_file_metadata(get_file_path(name)).mode != 0) continue;
    const Result<std::string> content = format_content(name);
    const Result<> result = content ? update_files(name, *content) : forward_error(content);
    if (result) unit.load_time_us = time_us;
    if (!result) log_error(result.error());
  }
  reload_systemd();
}

void UnitDropIns::reload_systemd() {
  if (!is_reload_pending_) return;
  const Result<> result = SystemdClient::connect().and_then(
      [](SystemdClient systemd) { return systemd.reload_units(); });
  is_reload_pending_ = !result;
  if (!result) return log_error(result.error());
  last_error_message_.clear();
}

void UnitDropIns::log_error(const Error& error) {
  if (std::exchange(last_error_message_, error.message) != error.message)
    spdlog::error("cannot update {}; retrying: {}", kFileName, error.message);
}

}  // namespace tocsin
