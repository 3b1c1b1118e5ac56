#include "drill/record.h"

#include <set>
#include <span>

#include "agent/control_client.h"
#include "platform/clock.h"

namespace tocsin::drill {
namespace {

constexpr std::size_t kMaxRecordBytes = std::size_t{1} << 30;

bool is_start_event(const Json& event) {
  return event.contains("event") && event["event"] == "drill_started";
}

Result<std::vector<Json>> load_events(const Path& path) {
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(path, kMaxRecordBytes));
  std::vector<Json> events = parse_event_lines(text);
  if (events.empty() || !is_start_event(events.front()) ||
      events.front()["version"] != kRecordVersion) {
    return make_error("{} is not a drill record of version {}", path.string(), kRecordVersion);
  }
  return events;
}

// A restart can change a machine's clock, so each run of the controller has its own offset: that
// of its last (best) clock sample. A run without a sample keeps the offset of the previous one.
void convert_to_reference_clock(std::span<Json> events, Json& clock_sample) {
  for (const Json& event : events) {
    if (event.at("event") == "clock_sampled") clock_sample = event;
  }
  const auto offset_ns = clock_sample.value("offset_ns", std::int64_t{0});
  for (Json& event : events) {
    for (const char* key : {"time_unix_ns", "sent_unix_ns"}) {
      if (event.contains(key)) event[key] = event[key].get<std::int64_t>() + offset_ns;
    }
  }
}

void merge_machine_events(FleetHistory& history, std::vector<Json> events) {
  Json clock_sample = Json::object();
  for (auto start = events.begin(); start != events.end();) {
    const auto end = std::find_if(start + 1, events.end(), is_start_event);
    convert_to_reference_clock({start, end}, clock_sample);
    for (; start != end; ++start) history.apply_event(*start);
    if (history.scenario.at("machine_count") == 1) continue;
    if (clock_sample.empty()) {
      history.apply_event({{"event", "failure"},
                           {"message", fmt::format("machine={} has no clock sample",
                                                   events.front().at("machine").dump())}});
    } else {
      history.apply_event(
          {{"event", "clock_corrected"}, {"error_ns", clock_sample.at("error_ns")}});
    }
  }
}

}  // namespace

UnixTime get_unix_time() { return UnixTime(get_unix_time_ns()); }

Result<Record> Record::open(const Path& path) try {
  Record record;
  if (path.empty()) return record;
  if (exists(path) && file_size(path) > 0) {
    TOCSIN_ASSIGN_OR_RETURN(events, load_events(path));
    for (const Json& event : events) {
      record.history_.apply_event(event);
      record.interruption_time_ =
          std::max(record.interruption_time_.value_or(UnixTime{}), get_event_time(event));
    }
    record.unwritten_lines_ = "\n";  // Ends a torn last line.
  }
  TOCSIN_ASSIGN_OR_RETURN(file, open_for_append(path, 0644));
  TOCSIN_RETURN_IF_ERROR(sync_file(absolute(path).parent_path()));
  record.path_ = path;
  record.file_ = std::move(file);
  return record;
} catch (const std::exception& error) {
  return make_error("{}: {}", path.string(), error.what());
}

void Record::add_event(std::string_view name, Json fields) {
  fields["event"] = name;
  fields.emplace("time_unix_ns", get_unix_time_ns());
  history_.apply_event(fields);
  if (file_.is_valid()) unwritten_lines_ += encode_json(fields) + '\n';
}

void Record::add_host_event(std::size_t host, std::string_view name, Json fields) {
  fields["host"] = host;
  add_event(name, std::move(fields));
}

Result<> Record::sync_events() {
  if (unwritten_lines_.empty()) return {};
  TOCSIN_RETURN_IF_ERROR(write_all(file_.get(), std::exchange(unwritten_lines_, {})));
  return sync_file(path_);
}

std::vector<Json> parse_event_lines(std::string_view text) {
  std::vector<Json> events;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (event.is_object()) events.push_back(std::move(event));
  }
  return events;
}

Result<FleetHistory> merge_records(const std::vector<Path>& paths) {
  FleetHistory history;
  std::set<std::size_t> machines;
  for (const Path& path : paths) {
    TOCSIN_ASSIGN_OR_RETURN(events, load_events(path));
    try {
      const auto machine = events.front().at("machine").get<std::size_t>();
      if (!machines.empty() && events.front().at("scenario") != history.scenario) {
        return make_error("{} and {} are records of different drills", paths.front().string(),
                          path.string());
      }
      if (!machines.insert(machine).second) {
        return make_error("{} is a second record of machine={}", path.string(), machine);
      }
      merge_machine_events(history, std::move(events));
    } catch (const std::exception& error) {
      return make_error("{} has a malformed event: {}", path.string(), error.what());
    }
  }
  return history;
}

}  // namespace tocsin::drill
