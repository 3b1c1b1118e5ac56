#include "agent/event_log.h"

#include <spdlog/spdlog.h>

#include "agent/control_client.h"
#include "platform/clock.h"

namespace tocsin {

void EventLog::write_event(std::string_view name, nlohmann::json fields) {
  fields["event"] = name;
  fields["host"] = host_name_;
  if (!fields.contains("time_unix_ns")) fields["time_unix_ns"] = get_unix_time_ns();
  const Result<> result = append_line(encode_json(fields) + '\n');
  if (!result && write_error_.empty())
    spdlog::warn("{}: {}", path_.string(), result.error().message);
  write_error_ = result ? "" : result.error().message;
  observer_(fields);
}

// Checks the path for each event, so that an external log rotation needs no signal.
Result<> EventLog::append_line(const std::string& line) {
  std::error_code error;
  FileMetadata metadata = read_file_metadata(path_);
  if (metadata.size_bytes >= kMaxFileBytes) {
    std::filesystem::rename(path_, path_.string() + ".1", error);
    if (error) return make_error("rotation failed: {}", error.message());
    metadata = {};
  }
  if (!file_.is_valid() || !metadata.is_same_file(opened_metadata_)) {
    TOCSIN_ASSIGN_OR_RETURN(file, open_for_append(path_, 0600));
    file_ = std::move(file);
    opened_metadata_ = read_file_metadata(file_.get());
  }
  Result<> result = write_all(file_.get(), line);
  // Removes a partial line.
  if (!result) std::filesystem::resize_file(path_, metadata.size_bytes, error);
  return result;
}

}  // namespace tocsin
