#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/text_output.h"

namespace tocsin {
namespace {

struct FleetOptions : AgentCommandOptions {
  std::string site;
  std::string timeout = "2m";
  bool lists_hosts = false;
};

Result<> show_fleet_status(const FleetOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(timeout, parse_duration(options.timeout));
  const nlohmann::json request{
      {"command", "fleet_status"}, {"site", options.site}, {"timeout", options.timeout}};
  return print_report(
      options, query_agent(options, request, timeout + kQueryTimeout),
      [&](const nlohmann::json& fleet) {
        if (options.lists_hosts) {
          print_table(fleet.at("hosts"),
                      {{"HOST", "host"}, {"SITE", "site"}, {"STATES", "states"}});
          fmt::print("\n");
        }
        nlohmann::json rows = fleet.at("sites");
        rows.emplace_back(fleet.at("totals"))["site"] = "(all)";
        print_table(rows, {{"SITE", "site"},
                           {"HOSTS", "host_count"},
                           {"PROTECTED", "protected_count"},
                           {"NO FILTER", "no_filter_count"},
                           {"UNSAVED", "unsaved_count"},
                           {"OBSERVING", "observing_count"},
                           {"CANNOT VERIFY", "cannot_verify_count"},
                           {"CLOSED: CUT OFF", "cut_off_count"},
                           {"CLOSED: CATCHING UP", "catching_up_count"},
                           {"UNREACHABLE", "unreachable_count"}});
        if (const int count = fleet.at("totals").at("not_asked_count"); count > 0) {
          fmt::print("{} hosts were not asked within timeout={}.\n", count, options.timeout);
        }
        fmt::print("These are the hosts' own reports. A compromised host can lie.\n");
      });
}

}  // namespace

void add_fleet_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "fleet", "Query the other hosts");
  auto [parser, options] = add_agent_command(
      group, "status", "Summarize the hosts' own reports by site", show_fleet_status);
  parser.add_option("--site", options.site, "Ask only this site");
  parser.add_option("--service", options.service, "Consider only this service");
  parser.add_option("--timeout", options.timeout, "Limit on the whole query")
      ->capture_default_str();
  parser.add_flag("--hosts", options.lists_hosts, "Also print one line for each host");
}

}  // namespace tocsin
