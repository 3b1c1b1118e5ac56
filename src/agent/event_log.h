#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "platform/files.h"

namespace tocsin {

// Appends one JSON object per line (docs/monitoring.md). Events are not synced, and a failed write
// loses the event and nothing else. Not thread-safe.
class EventLog {
 public:
  // At this size the file is renamed to PATH.1, which replaces the previous one.
  static constexpr std::size_t kMaxFileBytes = std::size_t{16} << 20;

  using Observer = std::function<void(const nlohmann::json& event)>;

  EventLog(Path path, std::string host_name, Observer observer)
      : path_(std::move(path)), host_name_(std::move(host_name)), observer_(std::move(observer)) {}

  // Adds the keys "event", "host" and, unless present, "time_unix_ns" to `fields`.
  void write_event(std::string_view name, nlohmann::json fields = {});
  void set_host_name(std::string host_name) { host_name_ = std::move(host_name); }
  // Empty if the latest event was written.
  [[nodiscard]] const std::string& get_write_error() const { return write_error_; }

 private:
  Result<> append_line(const std::string& line);

  Path path_;
  std::string host_name_;
  Observer observer_;
  FileDescriptor file_;
  FileMetadata opened_metadata_;
  std::string write_error_;
};

}  // namespace tocsin
