#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "agent/output_queue.h"
#include "platform/files.h"

namespace tocsin {

// Appends one JSON object per line (docs/monitoring.md), on its own thread. Events are not synced,
// and a failed write loses the event and nothing else. Not thread-safe.
class EventLog {
 public:
  // At this size the file is renamed to PATH.1. The previous PATH.1 is appended to PATH.2 without
  // the events that an attacker can repeat, and a full PATH.2 replaces PATH.3.
  static constexpr std::size_t kMaxFileBytes = std::size_t{16} << 20;

  using Observer = std::function<void(const nlohmann::json& event)>;

  EventLog(Path path, std::string host_name, Observer observer);

  // Adds the keys "event", "host" and, unless present, "time_unix_ns" to `fields`.
  void write_event(std::string_view name, nlohmann::json fields = {});
  void set_host_name(std::string host_name) { host_name_ = std::move(host_name); }
  // Returns when the events are in the file, unless the disk is slow.
  void flush_events() const { queue_.flush_writes(); }
  // Empty if the latest event was written.
  [[nodiscard]] std::string get_write_error() const { return queue_.get_error(); }

 private:
  struct File;

  std::string host_name_;
  Observer observer_;
  std::shared_ptr<File> file_;
  OutputQueue queue_;
};

}  // namespace tocsin
