#pragma once

#include <string_view>
#include <vector>

#include "drill/history.h"
#include "platform/files.h"

namespace tocsin::drill {

inline constexpr int kRecordVersion = 1;

[[nodiscard]] UnixTime get_unix_time();

// Everything that one machine observed, as events. With a file, they are also appended to it as
// JSON lines and are durable after sync_events. Not thread-safe.
class Record {
 public:
  // Loads the events that `path` holds from before a restart. An empty path selects no file.
  [[nodiscard]] static Result<Record> open(const Path& path);

  // Adds the keys "event" and, unless `fields` has it, "time_unix_ns".
  void add_event(std::string_view name, Json fields = Json::object());
  void add_host_event(std::size_t host, std::string_view name, Json fields = Json::object());
  // Adds a reason for the run to fail.
  void add_failure(const std::string& message) { add_event("failure", {{"message", message}}); }

  [[nodiscard]] Result<> sync_events();

  [[nodiscard]] const FleetHistory& get_history() const { return history_; }
  // The latest time among the events that `open` loaded.
  [[nodiscard]] std::optional<UnixTime> get_interruption_time() const { return interruption_time_; }

 private:
  Path path_;
  FileDescriptor file_;
  std::string unwritten_lines_;
  FleetHistory history_;
  std::optional<UnixTime> interruption_time_;
};

// Returns the JSON objects among the lines of `text`. Skips other lines, such as a torn write.
[[nodiscard]] std::vector<Json> parse_event_lines(std::string_view text);

// Combines the records of one drill, with all times converted to the reference machine's clock.
[[nodiscard]] Result<FleetHistory> merge_records(const std::vector<Path>& paths);

}  // namespace tocsin::drill
