// tocsin-drill, which `tocsin drill` executes.
#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "agent/control_client.h"
#include "drill/controller.h"
#include "drill/event_loop.h"
#include "drill/record.h"
#include "drill/report.h"
#include "drill/require.h"
#include "report/html_report.h"
#include "scenario/command_line.h"

namespace tocsin::drill {
namespace {

constexpr int kFailedRunStatus = 1;
constexpr int kSetupErrorStatus = 2;

void add_run_options(CLI::App& parser, DrillOptions& options) {
  parser.add_option("--toy", options.toy_name, "The service and its build; see toys/README.md")
      ->capture_default_str();
  parser
      .add_option("--data-path", options.data_path,
                  "Of the Linux hosts; default: kernel on one machine where it is available")
      ->check(CLI::IsMember({"kernel", "proxy"}));
  CLI::Option* windows = parser
                             .add_option("--windows", options.windows_count,
                                         "Honest hosts that run the Windows agent, under Wine")
                             ->check(CLI::Range(1, 256));
  parser
      .add_flag("--windows-origin", options.is_origin_windows,
                "One of them catches the first trigger")
      ->needs(windows);
  parser
      .add_flag("--windows-service", options.uses_windows_services,
                "Their toy runs under the service control manager")
      ->needs(windows);
  parser
      .add_option("--benign-rate", options.benign_sessions_per_second,
                  "Benign sessions per second, over the whole fleet and mostly to a few hosts")
      ->check(CLI::Range(1, 100'000))
      ->capture_default_str();
  parser
      .add_option("--host-benign-rate", options.host_benign_sessions_per_second,
                  "Benign sessions per second for each host")
      ->check(CLI::Range(1, 10'000))
      ->excludes("--benign-rate");
  scenario::add_duration_option(
      parser, "--duration", options.duration,
      "Least time from the first caught trigger to the audit (default: 1s; 10s with --machines)");
  scenario::add_duration_option(parser, "--timeout", options.timeout,
                                "Further time to wait for unprotected hosts");
  scenario::add_duration_option(parser, "--deadline", options.deadline,
                                "Also fail if protection or recovery takes longer");
  parser.add_option("--directory", options.directory,
                    "Keep the hosts' files and logs in this new directory");
  parser.add_option("--record", options.record_path,
                    "Append every observation to this file, as JSON lines");
}

void add_fault_options(CLI::App& parser, DrillOptions& options) {
  scenario::add_share_option(parser, "--loss", options.loss_share, "Peer packets that are dropped");
  scenario::add_duration_option(
      parser, "--check-padding", options.check_padding,
      "Waiting time added to each check, and to every other job of a worker");
  scenario::add_wan_options(parser, options.wan);
  parser
      .add_option("--fault", options.faults,
                  "A fault; repeatable. KIND: partition, inbound-partition, outbound-partition,\n"
                  "flapping-partition, transit, pause, crash, empty-disk, old-disk, damaged-disk,\n"
                  "full-disk, slow-disk. TARGET: all, origin, origin-site, site-I, host-I, N%,\n"
                  "windows. "
                  "START and END: 2s (after the release), saved[+1s], protected[+1s]")
      ->type_name("KIND:TARGET:START:END");
}

void add_machine_options(CLI::App& parser, DrillOptions& options) {
  CLI::Option* machines =
      parser
          .add_option("--machines", options.machines,
                      "Run a share of a drill on several machines, listed with commas")
          ->type_name("ADDRESS[@SITE]")
          ->delimiter(',');
  parser
      .add_option("--machine-index", options.machine_index, "This machine's position in --machines")
      ->needs(machines);
  parser
      .add_option("--start-time", options.start_unix_seconds,
                  "Unix time, in seconds, of the worm's release")
      ->check(CLI::Range(std::int64_t{0}, std::int64_t{1} << 32))
      ->needs(machines);
  parser
      .add_option("--base-port", options.base_port,
                  "First port on each machine; a host uses two, and the controller the one before")
      ->check(CLI::Range(1025, 16382))
      ->capture_default_str()
      ->needs(machines);
  scenario::add_duration_option(
      parser, "--linger", options.linger_time,
      "Time after --duration for which the agents outlast the audit, so that "
      "slower machines keep their leases (default: 10s + 200ms per local host)")
      ->needs(machines);
  machines->needs("--machine-index", "--start-time", "--directory", "--record");
  machines->excludes("--windows", "--loss", "--wan-mbit", "--wan-rtt", "--wan-loss", "--scan-load",
                     "--fault");
}

// Returns an error message, or an empty string.
std::string check_parent_directory(const std::string& path) {
  return CLI::ExistingDirectory(("." / Path(path)).parent_path().string());
}

int print_report(const FleetHistory& history, bool is_json, const std::string& report_path) {
  const Json report = build_report(history);
  std::cout << (is_json ? encode_json(report) + '\n' : '\n' + format_report(report));
  if (!report_path.empty()) require_success(report::write_report(report, report_path));
  return report.at("passed").get<bool>() ? 0 : kFailedRunStatus;
}

int run_command(int argument_count, char** arguments) {
  CLI::App parser("Release an inert synthetic worm on a fleet of real agents and toy services",
                  "tocsin drill");
  DrillOptions options;
  scenario::add_scenario_options(parser, options.scenario);
  add_run_options(parser, options);
  add_fault_options(parser, options);
  add_machine_options(parser, options);
  std::vector<std::string> record_paths;
  CLI::App* merge =
      parser.add_subcommand("merge", "Report on a drill from its machines' --record files");
  merge->add_option("records", record_paths, "One record of each machine")->required();
  merge->add_flag("--json", options.scenario.is_json, "Print the result as JSON");
  std::string report_path;
  for (CLI::App* command : {&parser, merge}) {
    command->add_option("--report", report_path, "Also write an HTML report, or a .svg plot")
        ->check(check_parent_directory);
  }
  parser.get_option("--report")->excludes("--machines");
  if (const auto status = tocsin::parse_command_line(parser, argument_count, arguments))
    return *status;

  if (merge->parsed()) {
    return print_report(require_success(merge_records({record_paths.begin(), record_paths.end()})),
                        options.scenario.is_json, report_path);
  }
  const DrillPlan plan = require_success(make_plan(options));
  const FleetHistory history = run_drill(plan);
  return plan.is_multi_machine() ? 0 : print_report(history, options.scenario.is_json, report_path);
}

}  // namespace
}  // namespace tocsin::drill

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    return tocsin::drill::run_command(argument_count, arguments);
  } catch (const tocsin::drill::Interrupted& interruption) {
    return 128 + interruption.signal_number;
  } catch (const std::exception& error) {
    std::cerr << "tocsin drill: " << error.what() << '\n';
    return tocsin::drill::kSetupErrorStatus;
  }
}
