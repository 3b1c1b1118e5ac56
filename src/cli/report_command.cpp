#include <iostream>

#include "agent/fleet_queries.h"
#include "agent/fleet_summary.h"
#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/file_arguments.h"
#include "common/json.h"
#include "config/config.h"
#include "report/html_report.h"
#include "report/incident.h"

namespace tocsin {
namespace {

using report::Json;

struct ReportOptions : AgentCommandOptions {
  std::vector<std::string> input_paths;
  std::string output_path;
  std::string roster_path;
  std::string alert_path;
  std::string control_path;
  std::string timeout = "2m";
  bool queries_fleet = false;
};

// Returns nothing if `content` is not the --json output of a drill, a simulation or this command.
std::optional<Json> parse_outbreak(ByteView content) {
  Result<Json> outbreak = parse_json(content);
  if (!outbreak || !outbreak->contains("timeline")) return std::nullopt;
  return std::make_optional(std::move(*outbreak));
}

// A rotated log has a number after its extension.
bool is_event_log_path(const Path& path) {
  const bool is_rotated =
      path.extension().string().find_first_not_of(".0123456789") == std::string::npos;
  return (is_rotated ? path.stem() : path).extension() == ".jsonl";
}

// Replaces each directory by the event logs below it.
Result<std::set<Path>> list_input_files(const std::vector<std::string>& input_paths) {
  namespace filesystem = std::filesystem;
  std::set<Path> files;
  for (const Path path : input_paths) {
    std::error_code error;
    if (!filesystem::is_directory(path, error)) {
      files.insert(path.lexically_normal());
      continue;
    }
    for (filesystem::recursive_directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      if (is_event_log_path(entry->path()) && entry->is_regular_file())
        files.insert(entry->path().lexically_normal());
    }
    if (error) return make_error("cannot read directory={}: {}", path.string(), error.message());
  }
  return files;
}

// Returns the hosts of the agent's roster.
Result<std::vector<RosterHost>> add_fleet_events(const ReportOptions& options,
                                                 report::EventIndex& index) {
  TOCSIN_ASSIGN_OR_RETURN(timeout, parse_duration(options.timeout));
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  TOCSIN_ASSIGN_OR_RETURN(
      answers, fetch_fleet_answers(config.control_socket, overlay::ReportDetail::Full, timeout));
  for (const overlay::HostReport& answer : answers.reports) {
    if (answer.state != overlay::HostReport::State::Answered) continue;
    TOCSIN_RETURN_IF_ERROR(
        index.add_log(convert_report_to_events(answers.hosts[answer.host].name, answer.report)));
  }
  return std::move(answers.hosts);
}

// The default is the newest alert that this host has proved, so that no peer chooses the subject.
Result<std::optional<Alert>> select_alert(const ReportOptions& options) {
  if (!options.alert_path.empty()) return parse_file(options.alert_path, decode_alert);
  if (!options.queries_fleet) return std::nullopt;
  TOCSIN_ASSIGN_OR_RETURN(alerts, query_agent(options, {{"command", "alert_list"}}));
  if (alerts.empty()) return std::nullopt;
  TOCSIN_ASSIGN_OR_RETURN(
      alert, query_agent(options, {{"command", "alert_show"}, {"id", alerts.back().at("id")}}));
  return decode_hex(alert.at("encoded_alert").get<std::string>()).and_then(decode_alert);
}

// The result for a JSON report has only `outbreak`.
Result<report::Incident> load_incident(const ReportOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(paths, list_input_files(options.input_paths));
  std::vector<Path> all_paths = {options.roster_path, options.alert_path, options.control_path};
  all_paths.insert(all_paths.end(), paths.begin(), paths.end());
  TOCSIN_RETURN_IF_ERROR(check_output_path(options.output_path, all_paths));
  report::EventIndex index;
  for (const Path& path : paths) {
    TOCSIN_ASSIGN_OR_RETURN(content, read_file(path));
    if (auto outbreak = paths.size() == 1 ? parse_outbreak(content) : std::nullopt)
      return report::Incident{std::move(*outbreak)};
    if (const Result<> added = index.add_log(content); !added)
      return make_error("with {}, {}", path.string(), added.error().message);
  }
  std::vector<RosterHost> hosts;
  if (!options.roster_path.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(roster, parse_file(options.roster_path, decode_untrusted_roster));
    hosts = roster->list_hosts();
  }
  if (options.queries_fleet) {
    TOCSIN_ASSIGN_OR_RETURN(roster_hosts, add_fleet_events(options, index));
    if (hosts.empty()) hosts = std::move(roster_hosts);
  }
  TOCSIN_ASSIGN_OR_RETURN(alert, select_alert(options));
  return report::describe_incident(std::move(index), hosts, alert);
}

Result<Json> parse_control_timeline(ByteView content) {
  const std::optional<Json> control = parse_outbreak(content);
  if (!control || control->value("flooding", Json()) == true)
    return make_error("expected the --json output of a run with --no-flood");
  return control->at("timeline");
}

Result<> create_report(const ReportOptions& options) {
  if (options.output_path.empty() && !options.is_json)
    return make_error("either --output FILE or --json is required");
  if (options.input_paths.empty() != options.queries_fleet)
    return make_error("expected either input files or --fleet");
  TOCSIN_ASSIGN_OR_RETURN(incident, load_incident(options));
  Json& outbreak = incident.outbreak;
  if (!options.control_path.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(timeline, parse_file(options.control_path, parse_control_timeline));
    outbreak["control_timeline"] = std::move(timeline);
  }
  if (!options.output_path.empty())
    TOCSIN_RETURN_IF_ERROR(report::write_report(outbreak, options.output_path));
  if (!options.is_json) return {};
  if (incident.hosts.empty()) {
    print_json(outbreak);
  } else {
    report::write_incident_json(incident, std::cout);
  }
  return {};
}

}  // namespace

void add_report_command(CLI::App& program) {
  auto [parser, options] = add_command(
      program, "report", "Write an HTML report of an incident or a drill", create_report);
  parser.add_option("input", options.input_paths,
                    "Hosts' event logs, or directories of them; or the --json output of one drill");
  parser.add_flag("--fleet", options.queries_fleet,
                  "Ask the live hosts, through this host's agent");
  parser.add_option("--timeout", options.timeout, "With --fleet: the limit on the whole query")
      ->capture_default_str();
  parser.add_option("-o,--output", options.output_path,
                    "An HTML file, or a .svg file for the plot");
  parser.add_option("--roster", options.roster_path,
                    "For an incident: the signed roster, which names sites and source hosts");
  parser.add_option("--alert", options.alert_path,
                    "For an incident: an exported alert (default: the newest bug, without bytes)");
  parser.add_option("--control", options.control_path,
                    "For a drill: the --json output of a --no-flood run, to plot for comparison");
  add_agent_options(parser, options);
}

}  // namespace tocsin
