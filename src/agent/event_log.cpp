#include "agent/event_log.h"

#include <spdlog/spdlog.h>

#include "agent/control_client.h"
#include "platform/clock.h"

namespace tocsin {

// Only the queue's thread uses it.
struct EventLog::File {
  Path path;
  FileDescriptor descriptor;
  FileMetadata opened_metadata;
  bool has_failed = false;

  Result<> append_line(const std::string& line);
};

EventLog::EventLog(Path path, std::string host_name, Observer observer)
    : host_name_(std::move(host_name)),
      observer_(std::move(observer)),
      file_(std::make_shared<File>(File{std::move(path)})) {}

void EventLog::write_event(std::string_view name, nlohmann::json fields) {
  fields["event"] = name;
  fields["host"] = host_name_;
  if (!fields.contains("time_unix_ns")) fields["time_unix_ns"] = get_unix_time_ns();
  queue_.submit_write([file = file_, line = encode_json(fields) + '\n'] {
    Result<> result = file->append_line(line);
    if (!std::exchange(file->has_failed, !result) && !result)
      spdlog::warn("{}: {}", file->path.string(), result.error().message);
    return result;
  });
  observer_(fields);
}

// Checks the path for each event, so that an external log rotation needs no signal.
Result<> EventLog::File::append_line(const std::string& line) {
  std::error_code error;
  FileMetadata metadata = read_file_metadata(path);
  if (metadata.size_bytes >= kMaxFileBytes) {
    std::filesystem::rename(path, path.string() + ".1", error);
    if (error) return make_error("rotation failed: {}", error.message());
    metadata = {};
  }
  if (!descriptor.is_valid() || !metadata.is_same_file(opened_metadata)) {
    TOCSIN_ASSIGN_OR_RETURN(file, open_for_append(path, 0600));
    descriptor = std::move(file);
    opened_metadata = read_file_metadata(descriptor.get());
  }
  Result<> result = write_all(descriptor.get(), line);
  // Removes a partial line.
  if (!result) std::filesystem::resize_file(path, metadata.size_bytes, error);
  return result;
}

}  // namespace tocsin
