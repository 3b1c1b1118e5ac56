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

void print_site_table(const nlohmann::json& fleet) {
  std::vector<TextField> columns = {{"SITE", "site"},
                                    {"HOSTS", "host_count"},
                                    {"PROTECTED", "protected_count"},
                                    {"REACHED", "reached_count"},
                                    {"EXPOSED", "exposed_count"},
                                    {"DISABLED", "disabled_count"},
                                    {"NOT REPRODUCED", "not_reproduced_count"},
                                    {"NO FILTER", "no_filter_count"},
                                    {"UNREACHABLE", "unreachable_count"}};
  for (const TextField& column :
       std::vector<TextField>{{"CONTAINED", "contained_count"},
                              {"UNVERIFIABLE", "unverifiable_count"},
                              {"INCONCLUSIVE", "inconclusive_count"},
                              {"PATCHED", "patched_count"},
                              {"UNSAVED", "unsaved_count"},
                              {"OBSERVING", "observing_count"},
                              {"CANNOT VERIFY", "cannot_verify_count"},
                              {"WARNING", "warning_count"},
                              {"CLOSED: CUT OFF", "cut_off_count"},
                              {"CLOSED: CATCHING UP", "catching_up_count"},
                              {"MISSING DIRECTIVE", "missing_directive_count"},
                              {"BUGS OMITTED", "truncated_count"}}) {
    if (fleet.at("totals").at(column.key) != 0) columns.push_back(column);
  }
  nlohmann::json rows = fleet.at("sites");
  rows.emplace_back(fleet.at("totals"))["site"] = "(all)";
  print_table(rows, columns);
}

void print_list(const FleetOptions& options, nlohmann::json rows,
                const std::vector<TextField>& columns) {
  constexpr std::ptrdiff_t kMaxRowCount = 20;
  const std::ptrdiff_t omitted_count = options.lists_hosts ? 0 : std::ssize(rows) - kMaxRowCount;
  if (rows.empty()) return;
  if (omitted_count > 0) rows.erase(rows.begin() + kMaxRowCount, rows.end());
  fmt::print("\n");
  print_table(rows, columns);
  if (omitted_count > 0) fmt::print("--hosts lists {} more.\n", omitted_count);
}

Result<> show_fleet_status(const FleetOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(timeout, parse_duration(options.timeout));
  const nlohmann::json request{
      {"command", "fleet_status"}, {"site", options.site}, {"timeout", options.timeout}};
  return print_report(
      options, query_agent(options, request, timeout + kQueryTimeout),
      [&](const nlohmann::json& fleet) {
        print_site_table(fleet);
        if (options.lists_hosts)
          print_list(options, fleet.at("hosts"),
                     {{"HOST", "host"}, {"SITE", "site"}, {"STATES", "states"}});
        print_list(options, fleet.value("policies", nlohmann::json::array()),
                   {{"POLICY IN FORCE", "version"},
                    {"NEWEST", "newest_version"},
                    {"HOSTS", "host_count"},
                    {"SUCH AS", "example_host"},
                    {"ADOPTED NOWHERE", "absent_services"},
                    {"REFUSED BECAUSE", "error"}});
        print_list(options, fleet.at("builds"),
                   {{"BUILD", "build"},
                    {"SERVICE", "service"},
                    {"PACKAGE", "package"},
                    {"STATE", "state"},
                    {"HOSTS", "host_count"},
                    {"REPLICA LACKS", "lacks"}});
        print_list(options, fleet.at("filters"),
                   {{"FILTER", "id"}, {"SERVICE", "service"}, {"HOSTS", "host_count"}});
        print_list(options, fleet.at("attackers"),
                   {{"ATTACKER", "address"},
                    {"HOST", "host"},
                    {"SITE", "site"},
                    {"HOSTS ATTACKED", "host_count"},
                    {"EXPLOITS", "exploit_count"}});
        if (const int count = fleet.at("totals").at("not_asked_count"); count > 0) {
          fmt::print("{} hosts were not asked within timeout={}.\n", count, options.timeout);
        }
        if (fleet.at("totals").at("unreachable_count") > 0 ||
            fleet.at("totals").at("truncated_count") > 0) {
          fmt::print(
              "Hosts limit their answers to other sites; see `tocsin fleet allow-queries`.\n");
        }
        fmt::print("These are the hosts' own reports. A compromised host can lie.\n");
      });
}

}  // namespace

void add_fleet_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "fleet", "Query and direct the other hosts");
  auto [parser, options] = add_agent_command(
      group, "status", "Summarize the hosts' own reports by site", show_fleet_status);
  parser.add_option("--site", options.site, "Ask only this site");
  parser.add_option("--service", options.service, "Consider only this service");
  parser.add_option("--timeout", options.timeout, "Limit on the whole query")
      ->capture_default_str();
  parser.add_flag("--hosts", options.lists_hosts, "Also print one line for each host");
  add_fleet_test_command(group);
  add_directive_commands(group);
}

}  // namespace tocsin
