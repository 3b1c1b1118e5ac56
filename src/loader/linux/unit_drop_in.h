#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "platform/files.h"

namespace tocsin {

// The drop-in files of the units in enforce mode. Changing one leaves its unit running. All methods
// are idempotent, and ignore a unit that is no service. Not thread-safe.
class UnitDropIns {
 public:
  // With a gate_marker_directory the files survive a reboot, and a unit starts only while that
  // directory has a file with its name.
  explicit UnitDropIns(Path gate_marker_directory)
      : gate_marker_directory_(std::move(gate_marker_directory)) {}

  // Makes systemd restart the unit after every crash, because an execution filter ends the process
  // that it stops. A unit with Type=oneshot keeps its own policy.
  // Keeps the unit in cgroup_directory, because the gate and the filters follow that path.
  [[nodiscard]] Result<> write_file(const std::string& unit, const Path& cgroup_directory);
  [[nodiscard]] Result<> remove_file(const std::string& unit);
  // Writes the files again that are missing, or whose unit has changed. Repeats a failed reload,
  // which the two methods above only log.
  void repair_files();
  [[nodiscard]] bool is_reload_pending() const { return is_reload_pending_; }

 private:
  struct Unit {
    Path cgroup_directory;
    std::uint64_t load_time_us = 0;  // Of systemd's units, when the content was derived from them.
  };

  [[nodiscard]] Path get_file_path(const std::string& unit) const;
  [[nodiscard]] Result<std::string> format_content(const std::string& unit) const;
  [[nodiscard]] Result<> update_files(const std::string& unit, ByteView content);
  void reload_systemd();
  void log_error(const Error& error);

  Path gate_marker_directory_;
  std::map<std::string, Unit> units_;
  bool is_reload_pending_ = false;
  std::string last_error_message_;
};

}  // namespace tocsin
