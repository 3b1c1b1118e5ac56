#include "agent/control_requests.h"
#include "alert/listener_assignments.h"
#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/file_arguments.h"
#include "cli/text_output.h"
#include "config/applied_policy.h"
#include "pcap/session_capture.h"

namespace tocsin {
namespace {

constexpr int kRefutedExitStatus = 3;
constexpr int kUnverifiableExitStatus = 4;

struct AlertOptions : AgentCommandOptions {
  std::string alert;  // A file or an ID prefix.
  std::string output_path;
  std::string format;
  std::vector<std::string> candidate_command;
  std::string protocol;
  std::uint16_t port = 0;
};

struct LoadedAlert {
  Alert alert;
  Json description;
};

Result<LoadedAlert> load_alert(const AlertOptions& options) {
  const bool is_id = options.alert.find_first_not_of("0123456789abcdefABCDEF") == std::string::npos;
  if (std::error_code error; !is_id || std::filesystem::exists(options.alert, error)) {
    TOCSIN_ASSIGN_OR_RETURN(content, read_file(options.alert, kMaxEncodedAlertBytes));
    const Result<Alert> alert = decode_alert(content);
    if (!alert) return make_error("{}: {}", options.alert, alert.error().message);
    return LoadedAlert{*alert, describe_alert(*alert)};
  }
  TOCSIN_ASSIGN_OR_RETURN(description,
                          query_agent(options, {{"command", "alert_show"}, {"id", options.alert}}));
  TOCSIN_ASSIGN_OR_RETURN(alert, read_request_alert(description));
  description.erase("encoded_alert");
  description.update(describe_alert(alert));
  return LoadedAlert{std::move(alert), std::move(description)};
}

Result<> list_alerts(const AgentCommandOptions& options) {
  return print_report(
      options, query_agent(options, {{"command", "alert_list"}}), [](const Json& alerts) {
        print_table(alerts,
                    {{"ID", "id"}, {"SERVICE", "service"}, {"FIRST SEEN", "first_seen_unix_ms"}});
      });
}

Result<> show_alert(const AlertOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(loaded, load_alert(options));
  return print_report(options, loaded.description, [&](const Json& description) {
    print_fields(description, {{"ID", "id"},
                               {"Service", "service"},
                               {"Type", "type"},
                               {"First seen", "first_seen_unix_ms"},
                               {"Filter", "filter_id"},
                               {"Control message", "location/message_index"},
                               {"Control offset", "location/offset"},
                               {"Control length", "location/length"}});
    for (std::size_t index = 0; index < loaded.alert.messages.size(); ++index) {
      const Bytes& message = loaded.alert.messages[index];
      fmt::print("Message {} ({} bytes): {}\n", index, message.size(), escape_bytes(message, 2048));
    }
    if (!loaded.alert.layout.routes.empty()) {
      print_table(description.at("routes"), {{"MESSAGE", "message_index"},
                                             {"CONNECTION", "connection_index"},
                                             {"LISTENER", "listener_index"},
                                             {"SOCKET", "socket_index"},
                                             {"REPLICA LOGIN", "is_replica_login"}});
    }
    if (!loaded.alert.layout.bindings.empty()) {
      print_table(description.at("bindings"), {{"MESSAGE", "message_index"},
                                               {"OFFSET", "offset"},
                                               {"LENGTH", "length"},
                                               {"FILLED FROM", "source"}});
    }
  });
}

Result<std::vector<CaptureListener>> list_service_listeners(const AgentCommandOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config_with_policy(options.config_path));
  TOCSIN_ASSIGN_OR_RETURN(service, get_service_config(config, options.service));
  std::vector<CaptureListener> listeners;
  for (std::size_t index = 0; index < service.guard.count_listeners(); ++index) {
    const ListenerSettings listener = service.guard.get_listener(index);
    listeners.push_back({listener.protocol, listener.listen.port});
  }
  if (listeners.front().port != 0) return listeners;
  const Result<Json> build = query_agent(options, {{"command", "service_describe"}});
  if (!build || !build->contains("listeners")) {
    return make_error("only the agent knows the ports of service={}: {}", options.service,
                      build ? "it names none" : build.error().message);
  }
  listeners.clear();
  for (const Json& listener : build->at("listeners")) {
    listeners.push_back(
        {listener.at("is_udp").get<bool>() ? Protocol::Udp : Protocol::Tcp, listener.at("port")});
  }
  return listeners;
}

// Only a replay shows which of several ports the alert means on this host.
ReplayScript make_local_script(const AgentCommandOptions& options, const Alert& alert,
                               std::size_t listener_count) {
  ListenerIndices indices = list_listener_assignments(alert.layout, listener_count).entries.front();
  if (listener_count > 1) {
    const Result<Json> result = query_agent(
        options, {{"command", "alert_verify"}, {"encoded_alert", encode_hex(encode_alert(alert))}},
        kSandboxRequestTimeout);
    if (result && result->value("listener_indices", Json()).size() == indices.size()) {
      result->at("listener_indices").get_to(indices);
    } else {
      fmt::print(stderr,
                 "tocsin: no replay has verified the alert, so the capture assumes that this host "
                 "has the ports of the alert's origin\n");
    }
  }
  return assign_listeners(to_script(alert), indices);
}

Result<Bytes> encode_capture(const AlertOptions& options, const LoadedAlert& loaded) {
  const AgentCommandOptions agent{.config_path = options.config_path,
                                  .service = loaded.alert.service};
  TOCSIN_ASSIGN_OR_RETURN(listeners, list_service_listeners(agent));
  const auto& [routes, bindings] = loaded.alert.layout;
  if (!bindings.empty()) {
    fmt::print(stderr,
               "tocsin: the capture has placeholders for binding_count={} values that the service "
               "chooses; `alert show` lists them\n",
               bindings.size());
  }
  if (std::ranges::any_of(routes, &MessageRoute::login_number))
    fmt::print(stderr,
               "tocsin: the capture omits the login, which each host takes from replica.login\n");
  return encode_session_capture(
      make_local_script(agent, loaded.alert, listeners.size()), listeners,
      loaded.description.value<std::int64_t>("first_seen_unix_ms", 0) * 1'000'000);
}

Result<> export_alert(const AlertOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(loaded, load_alert(options));
  const bool is_capture =
      options.format.empty() ? options.output_path.ends_with(".pcap") : options.format == "pcap";
  TOCSIN_ASSIGN_OR_RETURN(
      content, is_capture ? encode_capture(options, loaded) : encode_alert(loaded.alert));
  if (options.output_path.empty() || options.output_path == "-")
    return write_all(fileno(stdout), content);
  if (is_capture) TOCSIN_RETURN_IF_ERROR(check_output_path(options.output_path, {options.alert}));
  return write_file(options.output_path, content, 0600);
}

Result<> print_verdict(const AlertOptions& options, const Result<Json>& result) {
  TOCSIN_RETURN_IF_ERROR(print_report(options, result, [](const Json& report) {
    print_fields(report, {{"Verdict", "verdict"},
                          {"Type", "type"},
                          {"Code location", "site"},
                          {"Detail", "description"}});
  }));
  const auto verdict = result->at("verdict").get<std::string>();
  if (verdict == to_string(Verdict::Refuted)) throw CLI::RuntimeError(kRefutedExitStatus);
  if (verdict == to_string(Verdict::Unverifiable)) throw CLI::RuntimeError(kUnverifiableExitStatus);
  if (verdict != to_string(Verdict::Verified)) return make_error("the check was {}", verdict);
  return {};
}

Result<> submit_alert(const AlertOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(loaded, load_alert(options));
  const Json request{{"command", "alert_submit"},
                     {"encoded_alert", encode_hex(encode_alert(loaded.alert))}};
  return print_verdict(options, query_agent(options, request, kSandboxRequestTimeout));
}

// Describes the candidate as the only service of a host that belongs to no fleet.
Result<Config> make_standalone_config(const AlertOptions& options,
                                      const std::string& service_name) {
  const auto has_placeholder = [](const auto& word) { return word.find("{port}") != word.npos; };
  if (options.port == 0 && std::ranges::none_of(options.candidate_command, has_placeholder)) {
    return make_error(
        "without a configuration, give the program's whole command after --, and either {{port}} "
        "among its arguments or --port");
  }
  const std::string backend = fmt::format("backend = '127.0.0.1:{}'\n", options.port);
  const std::string text = fmt::format(
      "operator_key = '{}'\nkey_file = 'key'\nroster_file = 'roster'\ndata_directory = 'data'\n"
      "[[service]]\nname = '{}'\nprotocol = '{}'\nlisten = '127.0.0.2:1'\ncommand = {}\n{}",
      std::string(2 * sizeof(PublicKey), '0'), service_name,
      options.protocol.empty() ? "tcp" : options.protocol,
      Json(options.candidate_command).dump(-1, ' ', false, Json::error_handler_t::replace),
      options.port == 0 ? "" : backend);
  TOCSIN_ASSIGN_OR_RETURN(config, parse_config(text, get_default_config_path()));
  SupervisorSettings& settings = config.services.front().supervisor;
  settings.working_directory = std::filesystem::current_path().string();
  // The usual mistake is a wrong port, and a worker tries up to three starts before it reports
  // that.
  settings.replica.limits.startup_timeout = std::chrono::seconds(15);
  return config;
}

Result<> verify_alert(const AlertOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(loaded, load_alert(options));
  const Json request{{"command", "alert_verify"},
                     {"encoded_alert", encode_hex(encode_alert(loaded.alert))}};
  bool is_standalone = options.port != 0 || !options.protocol.empty();
  if (!is_standalone && options.config_path == get_default_config_path()) {
    TOCSIN_ASSIGN_OR_RETURN(is_enrolled, has_operator_key(options.config_path));
    is_standalone = !is_enrolled;
  }
  if (is_standalone) {
    TOCSIN_ASSIGN_OR_RETURN(config, make_standalone_config(options, loaded.alert.service));
    return print_verdict(options, run_candidate(config, config.services.front(), Json(),
                                                options.candidate_command, request));
  }
  return print_verdict(
      options, query_sandbox({.config_path = options.config_path, .service = loaded.alert.service},
                             options.candidate_command, request));
}

Result<> acknowledge_attacks(const AgentCommandOptions& options) {
  return print_report(options, query_agent(options, {{"command", "attacks_acknowledge"}}),
                      [](const nlohmann::json& /*reply*/) {
                        fmt::print("Fleet status now omits the earlier attacks on this host.\n");
                      });
}

}  // namespace

void add_alert_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "alert", "Inspect, export and check alerts");
  add_agent_command(group, "list", "List the alerts that this host has verified", list_alerts);
  const auto show = add_agent_command(group, "show", "Show an alert's messages", show_alert);
  const auto save =
      add_agent_command(group, "export", "Write an alert file or a pcap", export_alert);
  const auto submit = add_agent_command(
      group, "submit", "Check an alert; on proof, install a filter and flood it", submit_alert);
  const auto verify = add_agent_command(group, "verify",
                                        "Check an alert without installing anything", verify_alert);
  for (const auto& command : {show, save, submit, verify}) {
    command.parser
        .add_option("alert", command.options.alert, "An alert file, or a prefix of an alert ID")
        ->required();
  }
  save.parser.add_option("-o,--output", save.options.output_path, "Default: stdout");
  save.parser
      .add_option("--format", save.options.format,
                  "Default: pcap for a .pcap file, otherwise alert")
      ->check(CLI::IsMember({"alert", "pcap"}));
  verify.parser.add_option(
      "command,--binary", verify.options.candidate_command,
      "A candidate program or library, or after -- a whole command; default: the running build");
  verify.parser
      .add_option("--port", verify.options.port,
                  "Use no configuration; the command listens on this port")
      ->check(CLI::Range(1, UINT16_MAX))
      ->excludes("--config");
  verify.parser
      .add_option("--protocol", verify.options.protocol, "Use no configuration; default: tcp")
      ->check(CLI::IsMember({"tcp", "udp"}))
      ->excludes("--config");
  for (const auto& command : {submit, verify})
    command.parser.footer(
        "Exit status: 0 verified, 3 refuted, 4 unverifiable, 1 inconclusive or error.");
  add_agent_command(group, "acknowledge",
                    "Stop reporting this host as reached, once it has been examined",
                    acknowledge_attacks);
}

}  // namespace tocsin
