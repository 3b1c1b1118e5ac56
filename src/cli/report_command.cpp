#include <iostream>

#include "cli/command_groups.h"
#include "cli/file_arguments.h"
#include "common/json.h"
#include "report/html_report.h"
#include "report/incident.h"

namespace tocsin {
namespace {

using report::Json;

struct ReportOptions {
  std::vector<std::string> input_paths;
  std::string output_path;
  std::string roster_path;
  std::string alert_path;
  std::string control_path;
  bool is_json = false;
};

// Returns nothing if `content` is not the --json output of a drill, a simulation or this command.
std::optional<Json> parse_outbreak(ByteView content) {
  Result<Json> outbreak = parse_json(content);
  if (!outbreak || !outbreak->contains("timeline")) return std::nullopt;
  return std::make_optional(std::move(*outbreak));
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
      const std::string& name = entry->path().native();
      if ((name.ends_with(".jsonl") || name.ends_with(".jsonl.1")) && entry->is_regular_file())
        files.insert(entry->path().lexically_normal());
    }
    if (error) return make_error("cannot read directory={}: {}", path.native(), error.message());
  }
  return files;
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
      return make_error("with {}, {}", path.native(), added.error().message);
  }
  std::vector<RosterHost> hosts;
  if (!options.roster_path.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(roster, parse_file(options.roster_path, decode_untrusted_roster));
    hosts = roster->list_hosts();
  }
  if (options.alert_path.empty()) return report::describe_incident(std::move(index), hosts, {});
  TOCSIN_ASSIGN_OR_RETURN(alert, parse_file(options.alert_path, decode_alert));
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
  parser
      .add_option("input", options.input_paths,
                  "Hosts' event logs, or directories of them; or the --json output of one drill")
      ->required();
  parser.add_option("-o,--output", options.output_path,
                    "An HTML file, or a .svg file for the plot");
  parser.add_option("--roster", options.roster_path,
                    "For an incident: the signed roster, which names sites and source hosts");
  parser.add_option("--alert", options.alert_path,
                    "For an incident: an exported alert (default: the newest bug, without bytes)");
  parser.add_option("--control", options.control_path,
                    "For a drill: the --json output of a --no-flood run, to plot for comparison");
  add_json_flag(parser, options.is_json);
}

}  // namespace tocsin
