#include "agent/event_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "agent/control_client.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

// Every variant or forgery can cause one of these.
constexpr auto kRepeatableEvents =
    std::to_array<std::string_view>({"alert_unproven", "crash_unexplained", "execution_filter_hit",
                                     "input_blocked", "input_observed", "known_bug_reached",
                                     "service_crashed", "service_started", "service_stopped"});

// A quotation mark inside a JSON string is escaped, so no client's text can match the key.
bool is_repeatable_event(std::string_view line) {
  constexpr std::string_view kKey = R"("event":")";
  const std::size_t offset = line.find(kKey);
  if (offset == std::string_view::npos) return true;
  line.remove_prefix(offset + kKey.size());
  return std::ranges::count(kRepeatableEvents, line.substr(0, line.find('"'))) > 0;
}

Result<> archive_events(const std::string& path) {
  std::string lines;
  std::ifstream file(Path(path + ".1"), std::ios::binary);
  for (std::string line; std::getline(file, line);) {
    if (!is_repeatable_event(line)) lines += line + '\n';
  }
  if (lines.empty()) return {};
  std::error_code error;
  if (read_file_metadata(path + ".2").size_bytes >= EventLog::kMaxFileBytes)
    std::filesystem::rename(path + ".2", path + ".3", error);
  TOCSIN_ASSIGN_OR_RETURN(archive, open_for_append(path + ".2", 0600));
  return write_all(archive.get(), lines);
}

}  // namespace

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
    // On a full disk, replacing PATH.1 is what frees space.
    if (const Result<> archived = archive_events(path.string()); !archived)
      spdlog::warn("{}.2: {}", path.string(), archived.error().message);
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
