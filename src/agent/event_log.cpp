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
  if (!result && !has_failed_write_) spdlog::warn("{}: {}", path_.native(), result.error().message);
  has_failed_write_ = !result;
}

// Opens the file for each event, so that an external log rotation needs no signal.
Result<> EventLog::append_line(const std::string& line) {
  std::error_code error;
  std::uintmax_t file_bytes = std::filesystem::file_size(path_, error);
  if (error) file_bytes = 0;
  if (file_bytes >= kMaxFileBytes) {
    std::filesystem::rename(path_, path_.native() + ".1", error);
    if (error) return make_error("rotation failed: {}", error.message());
    file_bytes = 0;
  }
  TOCSIN_ASSIGN_OR_RETURN(file, open_for_append(path_, 0600));
  Result<> result = write_all(file.get(), line);
  if (!result) std::filesystem::resize_file(path_, file_bytes, error);  // Removes a partial line.
  return result;
}

}  // namespace tocsin
