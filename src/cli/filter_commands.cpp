#include "alert/alert.h"
#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/text_output.h"
#include "pcap/session_capture.h"
#include "platform/files.h"

namespace tocsin {
namespace {

struct FilterOptions : AgentCommandOptions {
  std::string id;
  std::string duration;
  std::string reason;
  std::vector<std::string> input_paths;
};

void print_filter(const nlohmann::json& filter) {
  print_fields(filter, {{"ID", "id"},
                        {"Service", "service"},
                        {"Type", "type"},
                        {"Code location", "site"},
                        {"State", "state"},
                        {"Contained because", "substitute"},
                        {"Disabled until", "disabled_until_unix_ms"},
                        {"Reason", "disabled_reason"},
                        {"Saved", "saved"},
                        {"Covered", "covered"},
                        {"Coverage gap", "coverage_gap"},
                        {"Execution hits", "execution_hit_count"},
                        {"Alert", "alert_id"},
                        {"Build", "build_id"},
                        {"Hits", "hit_count"},
                        {"First hit", "first_hit_unix_ms"}});
}

Result<> list_filters(const AgentCommandOptions& options) {
  return print_report(options, query_agent(options, {{"command", "filter_list"}}),
                      [](const nlohmann::json& filters) {
                        print_table(filters, {{"ID", "id"},
                                              {"SERVICE", "service"},
                                              {"STATE", "state"},
                                              {"SAVED", "saved"},
                                              {"TYPE", "type"},
                                              {"LOCATION", "site"},
                                              {"COVERED", "covered"}});
                      });
}

Result<> show_filter(const FilterOptions& options) {
  const auto report = query_agent(options, {{"command", "filter_show"}, {"id", options.id}});
  return print_report(options, report, [](const nlohmann::json& filter) {
    print_filter(filter);
    fmt::print("\n{}\n", filter.at("condition").get<std::string>());
    if (filter.at("samples").empty()) return;
    print_table(filter.at("clients"), {{"CLIENT", "address"}, {"HITS", "hit_count"}});
    fmt::print("\n");
    print_table(filter.at("samples"),
                {{"CLIENT", "client"}, {"SCREENED", "screened"}, {"SAMPLE", "sample"}});
  });
}

Result<> test_filters(const FilterOptions& options) {
  AgentCommandOptions target{.config_path = options.config_path, .service = options.service};
  ReplayScript script;
  for (const std::string& path : options.input_paths) {
    TOCSIN_ASSIGN_OR_RETURN(content, read_file(path, kMaxEncodedAlertBytes));
    if (has_capture_magic(content))
      return make_error("{} is a packet capture; give the alert's file or the raw request", path);
    if (!has_alert_magic(content)) {
      script.messages.push_back(std::move(content));
      continue;
    }
    const Result<Alert> alert = decode_alert(content);
    if (!alert) return make_error("{}: {}", path, alert.error().message);
    if (target.service.empty()) target.service = alert->service;
    if (!alert->layout.empty() && options.input_paths.size() > 1)
      return make_error("{}: an alert with bindings or routes must be the only file", path);
    script.messages.insert(script.messages.end(), alert->messages.begin(), alert->messages.end());
    script.layout = alert->layout;
  }
  TOCSIN_RETURN_IF_ERROR(validate_session(script.messages));
  const auto report = query_agent(
      target, {{"command", "filter_test"}, {"script", encode_hex(encode_script(script))}},
      kSandboxRequestTimeout);
  return print_report(options, report, [](const nlohmann::json& result) {
    print_fields(result, {{"Filter verdict", "filter_verdict"},
                          {"Filter", "filter_id"},
                          {"Replay verdict", "replay/verdict"},
                          {"Replay detail", "replay/description"},
                          {"Agree", "agree"}});
  });
}

Result<> disable_filter(const FilterOptions& options) {
  const nlohmann::json request{{"command", "filter_disable"},
                               {"id", options.id},
                               {"duration", options.duration},
                               {"reason", options.reason}};
  return print_report(options, query_agent(options, request), print_filter);
}

Result<> enable_filter(const FilterOptions& options) {
  return print_report(options,
                      query_agent(options, {{"command", "filter_enable"}, {"id", options.id}}),
                      print_filter);
}

}  // namespace

void add_filter_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "filter", "Inspect, test and disable filters");
  add_agent_command(group, "list", "List the filters of the running builds", list_filters);
  const auto show =
      add_agent_command(group, "show", "Show a filter's condition and hits", show_filter);
  const auto test = add_agent_command(
      group, "test", "Compare the filters' verdict on an input with a sandbox replay",
      test_filters);
  const auto disable = add_agent_command(
      group, "disable", "Let one bug's input through on this host", disable_filter);
  const auto enable =
      add_agent_command(group, "enable", "Enforce a disabled filter again", enable_filter);
  for (const auto& command : {show, disable, enable}) {
    command.parser.add_option("id", command.options.id, "A prefix of the filter ID")->required();
  }
  for (const auto& command : {show, test, disable, enable}) {
    command.parser.add_option("--service", command.options.service,
                              "Needed only if it is ambiguous");
  }
  test.parser
      .add_option("file", test.options.input_paths,
                  "An alert file, or one file of raw bytes for each message")
      ->required();
  disable.parser
      .add_option("--for", disable.options.duration,
                  "Duration, such as 2h; default: until `filter enable`")
      ->check(reject_empty_value);
  disable.parser.add_option("--reason", disable.options.reason,
                            "Text for `filter show` and the event log");
}

}  // namespace tocsin
