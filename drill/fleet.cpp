#include "drill/fleet.h"

#include <csignal>
#include <set>

#include "agent/control_client.h"
#include "config/local_fleet.h"
#include "drill/client.h"
#include "drill/fleet_files.h"
#include "drill/progress.h"
#include "drill/require.h"
#include "drill/wine_host.h"
#include "platform/clock.h"
#include "platform/linux/io/open_file.h"
#include "platform/local_socket.h"

namespace tocsin::drill {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStartupTimeout = 60s;
constexpr Duration kStartupTimeoutPerHost = 200ms;
constexpr Duration kFirstFilterTimeout = 60s;
constexpr Duration kFirstFilterNoticeInterval = 5s;
constexpr std::size_t kLogTailBytes = 2000;
constexpr std::string_view kLogFileName = "output.log";

bool is_recorded(const Json& event) {
  static const std::set<std::string> names = {
      "execution_filter_hit", "service_started", "service_crashed", "alert_raised",
      "alert_verified",       "filter_derived",  "filter_enforced", "filter_saved",
      "filter_unsaved",       "gate_opened",     "gate_closed",     "alert_forwarded"};
  return names.contains(event.value("event", ""));
}

// Returns the complete lines from `offset` on.
std::string read_lines(const Path& path, std::uint64_t offset) {
  const Result<FileDescriptor> file = open_regular_file(path);
  std::string text = file ? read_open_file(file->get(), offset).value_or("") : "";
  text.resize(text.rfind('\n') + 1);
  return text;
}

// Returns the host's progress towards a filter since its last one.
std::string describe_detection(const Path& data_directory) {
  std::string description;
  for (const Json& event : parse_event_lines(read_lines(data_directory / "events.jsonl", 0))) {
    const std::string name = event.value("event", "");
    if (name == "service_crashed") description = "the service crashed, but no alert was raised";
    if (name == "crash_unexplained") description = event.value("reason", name);
    if (name == "alert_raised") description = "an alert was raised";
    if (name == "filter_saved") description.clear();
  }
  return description.empty() ? "the trigger caused no crash or alert" : description;
}

Result<ServiceIdentity> identify_build(const DrillPlan& plan, EventLoop& loop, bool is_windows) {
  DrillPlan single_host_plan{.layout = {.hosts = {{.is_windows = is_windows}}, .site_count = 1},
                             .placements = {plan.placements[plan.local_hosts.front()]},
                             .local_hosts = {0},
                             .toy = plan.toy,
                             .loader_socket = plan.loader_socket,
                             .library_directory = plan.library_directory};
  single_host_plan.options.machine_index = plan.options.machine_index;
  single_host_plan.options.uses_windows_services = plan.options.uses_windows_services;
  single_host_plan.options.scenario.seed = ~plan.options.scenario.seed;
  const TemporaryDirectory directory;
  TOCSIN_RETURN_IF_ERROR(write_fleet_files(single_host_plan, directory.get_path()));
  Fleet fleet(single_host_plan, directory.get_path(), {});
  fleet.start_host(0);
  TOCSIN_RETURN_IF_ERROR(fleet.wait_until_ready(loop));

  TOCSIN_ASSIGN_OR_RETURN(status, fleet.send_request(0, {{"command", "status"}}));
  ServiceIdentity identity{status.at("services").at(0).at("build_id")};
  for (std::size_t bug_index = 0; bug_index < plan.get_bug_count(); ++bug_index) {
    Client::create(loop.get_io_context(),
                   {.protocol = plan.toy->get_settings().protocol,
                    .server = single_host_plan.placements[0].service_endpoint,
                    .timeout = kFirstFilterTimeout})
        ->start_session(std::make_shared<Exchanges>(plan.toy->get_numbered_variant(0, bug_index)),
                        [](const SessionResult& /*result*/) {});
    const auto has_filter = [&] {
      identity.bug_ids = fleet.list_saved_filter_ids(0);
      return identity.bug_ids.size() > bug_index;
    };
    const TimePoint deadline = get_current_time() + kFirstFilterTimeout;
    while (!loop.wait_until(has_filter, kFirstFilterNoticeInterval)) {
      if (get_current_time() >= deadline) {
        return make_error("a single host saved no filter for bug {} of toy={}: {}", bug_index + 1,
                          plan.options.toy_name, fleet.read_log_tail(0));
      }
      print_progress_message(fmt::format("A single host has no filter yet for bug {} of toy={}: {}",
                                         bug_index + 1, plan.options.toy_name,
                                         describe_detection(fleet.get_data_directory(0))));
    }
  }
  return identity;
}

}  // namespace

Fleet::Fleet(const DrillPlan& plan, Path directory, ServiceIdentity identity)
    : plan_(plan),
      directory_(std::move(directory)),
      identity_(std::move(identity)),
      activation_socket_(require_success(create_socket_pair())) {
  for (const std::size_t host : plan.local_hosts) {
    hosts_[host].is_hostile = plan.get_role(host) == scenario::Role::Hostile;
  }
  // Replacing their agents at the release would cause handshakes that an infection does not.
  for (const std::size_t host : plan.layout.initially_infected) {
    if (plan.is_local(host)) hosts_[host].is_hostile = true;
  }
}

Fleet::~Fleet() { kill_hosts(plan_.local_hosts); }

void Fleet::start_host(std::size_t host) {
  HostProcess& entry = hosts_.at(host);
  if (entry.process) return;
  const FileDescriptor log =
      require_success(open_for_append(get_host_directory(host) / kLogFileName, 0600));
  FileDescriptor input;
  if (plan_.layout.hosts[host].is_windows && !entry.is_hostile)
    std::tie(entry.wine_channel, input) = require_success(create_socket_pair());
  entry.process = require_success(ChildProcess::spawn(
      {.arguments = entry.is_hostile ? build_hostile_command(host) : build_agent_command(host),
       .descriptors = {{0, (input.is_valid() ? input : activation_socket_.second).get()},
                       {1, log.get()},
                       {2, log.get()}}}));
}

std::vector<std::string> Fleet::build_agent_command(std::size_t host) const {
  if (plan_.layout.hosts[host].is_windows)
    return build_wine_command(get_host_config_path(directory_, host));
  std::vector<std::string> command;
  std::string libraries;
  if (plan_.has_fault(host, FaultKind::SlowDisk) || plan_.has_fault(host, FaultKind::FailingDisk)) {
    libraries += ":$ORIGIN/tocsin-disk-faults.so";
    command.push_back("TOCSIN_DISK_FAULTS=" + get_host_directory(host).string());
  }
  if (const Duration padding = plan_.options.check_padding; padding > 0s) {
    libraries += ":$ORIGIN/tocsin-slow-worker.so";
    command.push_back(fmt::format("TOCSIN_CHECK_PADDING_MS={}", padding / 1ms));
  }
  if (!libraries.empty()) command.insert(command.begin(), {"env", "LD_PRELOAD=" + libraries});
  command.insert(command.end(), {get_sibling_path("tocsin"), "agent", "-c",
                                 get_host_config_path(directory_, host)});
  return command;
}

std::vector<std::string> Fleet::build_hostile_command(std::size_t host) const {
  const scenario::ScenarioOptions& options = plan_.options.scenario;
  const std::size_t behaviour_index =
      plan_.layout.hosts[host].behaviour_index % plan_.behaviours.size();
  // In a mixed fleet, every second hostile host claims the Windows build.
  const bool claims_windows = !identity_.windows_bug_ids.empty() && host % 2 == 1;
  return {get_sibling_path("tocsin-hostile"),
          "--config=" + get_host_config_path(directory_, host).string(),
          fmt::format("--behaviour={}", to_string(plan_.behaviours[behaviour_index])),
          "--service=" + plan_.toy->get_settings().service_name,
          "--sessions",
          plan_.toy->get_settings().session_directory,
          "--build-id=" + (claims_windows ? identity_.windows_build_id : identity_.build_id),
          "--bug-id=" + (claims_windows ? identity_.windows_bug_ids : identity_.bug_ids).front(),
          fmt::format("--seed={}", options.seed),
          fmt::format("--variants={}", options.count_variants())};
}

void Fleet::kill_hosts(const std::vector<std::size_t>& hosts) {
  for (const std::size_t host : hosts) {
    if (const auto& process = hosts_.at(host).process) process->send_signal(SIGKILL);
  }
  for (const std::size_t host : hosts) {
    HostProcess& entry = hosts_.at(host);
    entry.process.reset();
    if (entry.wine_channel.is_valid())
      wait_for_wine_exit(std::exchange(entry.wine_channel, {}).get());
  }
}

void Fleet::turn_hostile(std::size_t host) {
  HostProcess& entry = hosts_.at(host);
  if (std::exchange(entry.is_hostile, true) || !entry.process) return;
  kill_hosts({host});
  start_host(host);
}

void Fleet::set_preloaded_fault(std::size_t host, std::string_view fault_name,
                                bool is_active) const {
  const Path path = get_host_directory(host) / fault_name;
  if (is_active) return require_success(write_file(path, ""));
  remove(path);
}

Result<> Fleet::wait_until_ready(EventLoop& loop) {
  Result<> result;
  auto next_host = plan_.local_hosts.begin();
  const auto is_finished = [&] {
    for (; next_host != plan_.local_hosts.end(); ++next_host) {
      if (result = check_running(*next_host); !result) return true;
      if (result = check_ready(*next_host); !result) return false;
    }
    return true;
  };
  loop.wait_until(is_finished,
                  kStartupTimeout + kStartupTimeoutPerHost * static_cast<int>(hosts_.size()));
  return result;
}

Result<> Fleet::check_running(std::size_t host) {
  std::optional<ChildProcess>& process = hosts_.at(host).process;
  const std::optional<int> exit_status = process ? process->wait_for_exit(0s) : std::nullopt;
  if (!exit_status) return {};
  process.reset();
  return make_error("host-{} exited with status={}: {}", host, *exit_status, read_log_tail(host));
}

Result<> Fleet::check_ready(std::size_t host) const {
  if (hosts_.at(host).is_hostile) return {};
  const Result<Json> status = send_request(host, {{"command", "status"}});
  if (status && status->value("serving", false) &&
      status->value("/services/0/can_verify"_json_pointer, false)) {
    return {};
  }
  return make_error(
      "host-{} is not ready: {}: {}", host,
      status ? encode_json({status->at("lease"), status->at("warnings")}) : status.error().message,
      read_log_tail(host));
}

std::string Fleet::read_log_tail(std::size_t host) const {
  const std::string log = read_lines(get_host_directory(host) / kLogFileName, 0);
  return escape_bytes(log.substr(log.size() - std::min(log.size(), kLogTailBytes)), kLogTailBytes);
}

bool Fleet::has_marker_run(std::size_t host) const {
  return read_file_metadata(get_marker_log_path(directory_, host)).size_bytes > 0;
}

std::vector<std::string> Fleet::list_saved_filter_ids(std::size_t host) const {
  std::vector<std::string> ids;
  for (const Json& event :
       parse_event_lines(read_lines(get_data_directory(host) / "events.jsonl", 0))) {
    if (event.value("event", "") != "filter_saved") continue;
    const std::string id = event.at("filter_id");
    if (std::find(ids.begin(), ids.end(), id) == ids.end()) ids.push_back(id);
  }
  return ids;
}

Result<Json> Fleet::send_request(std::size_t host, const Json& request) const {
  if (plan_.layout.hosts[host].is_windows)
    return send_wine_request(hosts_.at(host).wine_channel.get(), request);
  return send_control_request(get_data_directory(host) / "control.sock", request);
}

void Fleet::collect_events(std::size_t host, Record& record) {
  const Path path = get_data_directory(host) / "events.jsonl";
  std::uint64_t& offset = hosts_.at(host).event_log_offset;
  const std::uint64_t file_bytes = read_file_metadata(path).size_bytes;
  if (file_bytes == offset) return;
  const bool was_rotated = file_bytes < offset;
  const std::string lines = read_lines(path.string() + (was_rotated ? ".1" : ""), offset);
  offset = was_rotated ? 0 : offset + lines.size();
  for (const Json& event : parse_event_lines(lines)) {
    // After a restart of the controller, the record already has the earlier events.
    if (is_recorded(event) &&
        get_event_time(event) > record.get_history().hosts[host].last_agent_event_time) {
      Json fields = event;
      fields["is_agent_event"] = true;
      record.add_host_event(host, event.at("event").get<std::string>(), std::move(fields));
    }
  }
}

void Fleet::collect_exits(Record& record) {
  for (const std::size_t host : plan_.local_hosts) {
    if (const Result<> result = check_running(host); !result)
      record.add_failure(result.error().message);
  }
}

Path Fleet::get_host_directory(std::size_t host) const {
  return get_host_config_path(directory_, host).parent_path();
}

std::optional<int> Fleet::get_process_id(std::size_t host) const {
  const std::optional<ChildProcess>& process = hosts_.at(host).process;
  return process ? std::optional(process->get_pid()) : std::nullopt;
}

Result<ServiceIdentity> identify_service(const DrillPlan& plan, EventLoop& loop) {
  TOCSIN_ASSIGN_OR_RETURN(identity, identify_build(plan, loop, /*is_windows=*/false));
  if (plan.options.windows_count == 0) return identity;
  TOCSIN_ASSIGN_OR_RETURN(windows, identify_build(plan, loop, /*is_windows=*/true));
  return ServiceIdentity{identity.build_id, identity.bug_ids, windows.build_id, windows.bug_ids};
}

}  // namespace tocsin::drill
