// `status`, and the `gate` commands, which print the status that results.
#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/text_output.h"

namespace tocsin {
namespace {

struct GateOptions : AgentCommandOptions {
  std::string duration = "0s";
  std::string reason;
};

void print_status(const nlohmann::json& status) {
  for (const auto& warning : status.at("warnings"))
    fmt::print("WARNING: {}\n", make_printable(warning.get<std::string>()));
  print_fields(status, {{"Host", "host"},
                        {"Site", "site"},
                        {"Serving", "serving"},
                        {"Lease", "lease/state"},
                        {"Peers", "peer_count"},
                        {"Roster version", "roster_version"},
                        {"Issuer", "enrolment/issuer"},
                        {"Saved filters", "filter_count"},
                        {"Unsaved filters", "unsaved_filter_count"},
                        {"Sandbox checks", "sandbox_check_count"}});
  if (const auto policy = status.value("policy", nlohmann::json::object());
      policy.value("newest_version", std::uint64_t{0}) > 0) {
    print_fields(policy, {{"Policy in force", "version"},
                          {"Newest policy", "newest_version"},
                          {"  On this host", "state"}});
    for (const auto& unit : policy.at("absent_units")) {
      fmt::print("The policy's service {} is not adopted: {}\n", unit.value("service", ""),
                 make_printable(unit.value("reason", "")));
    }
  }
  if (const int count = status.value("unprotected_listener_count", 0); count > 0)
    fmt::print("Ports without protection: {}; see `tocsin service discover`.\n", count);
  if (const auto directives = status.value("directives", nlohmann::json()); !directives.empty()) {
    fmt::print("\n");
    print_table(directives, {{"DIRECTIVE", "action"},
                             {"SERVICE", "service"},
                             {"FILTERS", "filter_ids"},
                             {"UNTIL", "expiry_unix_ms"},
                             {"REASON", "reason"}});
  }
  for (const auto& service : status.at("services")) {
    fmt::print("\n");
    std::vector<TextField> fields = {{"Service", "name"},
                                     {"  Listen", "listen"},
                                     {"  Data path", "data_path"},
                                     {"  Mode", "mode"},
                                     {"  Running", "running"},
                                     {"  Can verify", "can_verify"},
                                     {"  Gate", "gate"},
                                     {"  Gate policy", "gate_policy"},
                                     {"  Gate override (ms)", "gate_override_remaining_ms"},
                                     {"  Exempt networks", "exempt_networks"},
                                     {"  Saved filters", "filter_count"},
                                     {"  Disabled filters", "disabled_filter_count"},
                                     {"  Forwarded frames", "guard/frame_count"},
                                     {"  Screened frames", "guard/screened_frame_count"},
                                     {"  Blocked frames", "guard/blocked_count"}};
    if (service.value("contained_filter_count", 0) > 0)
      fields.push_back({"  Contained filters", "contained_filter_count"});
    if (service.value("alert_state", "none") != "none") {
      fields.insert(fields.end(), {{"  Unproven alerts", "alert_state"},
                                   {"  Build", "build_id"},
                                   {"  Package", "package_version"}});
    }
    if (service.at("mode") == "observe") {
      fields.insert(fields.end(), {{"  Would have blocked", "guard/would_block_count"},
                                   {"  Would have screened", "guard/would_screen_count"},
                                   {"  Would have held", "guard/would_hold_count"}});
    }
    print_fields(service, fields);
  }
}

Result<> show_status(const AgentCommandOptions& options) {
  return print_report(options,
                      query_agent(options, {{"command", "status"}, {"lists_listeners", true}}),
                      print_status);
}

Result<> set_gate_override(const GateOptions& options) {
  return print_report(options,
                      query_agent(options, {{"command", "gate_open"},
                                            {"duration", options.duration},
                                            {"reason", options.reason}}),
                      print_status);
}

}  // namespace

void add_status_command(CLI::App& program) {
  add_agent_command(program, "status", "Show the state of this host's agent", show_status);
}

void add_gate_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "gate", "Serve while the host is cut off");
  const auto open = add_agent_command(
      group, "open", "Serve without a lease for a stated time; filters still apply",
      set_gate_override);
  open.parser.add_option("--for", open.options.duration, "Duration, such as 30m")->required();
  const auto reset = add_agent_command(group, "reset", "End `gate open` now", set_gate_override);
  for (const auto& command : {open, reset}) {
    command.parser.add_option("service,--service", command.options.service,
                              "Default: all services");
    command.parser.add_option("--reason", command.options.reason, "Text for the event log");
  }
}

}  // namespace tocsin
