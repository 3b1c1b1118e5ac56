// The subcommands of `tocsin fleet` that sign and apply directives.
#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/file_arguments.h"
#include "cli/text_output.h"
#include "directive/directive.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

struct DirectiveOptions : AgentCommandOptions {
  Directive directive;
  std::optional<std::string> duration;
  std::string key_path;
  std::string file_path;
  bool selects_all_filters = false;
};

bool has_filter(const nlohmann::json& filters, const std::string& service,
                const std::string& prefix) {
  return std::any_of(filters.begin(), filters.end(), [&](const nlohmann::json& filter) {
    return filter.at("id").get<std::string>().starts_with(prefix) &&
           (service.empty() || filter.at("service") == service);
  });
}

// Asks the fleet only for a target that this host lacks. It follows the directive, which is urgent.
Result<> check_targets(DirectiveOptions options, const nlohmann::json& directive) {
  options.service = directive.at("service");
  std::vector<std::string> prefixes = directive.at("filter_ids");
  if (options.service.empty() && prefixes.empty()) return {};
  TOCSIN_ASSIGN_OR_RETURN(status, query_agent(options, {{"command", "status"}}));
  TOCSIN_ASSIGN_OR_RETURN(filters, query_agent(options, {{"command", "filter_list"}}));
  std::erase_if(prefixes, std::bind_front(has_filter, std::cref(filters), options.service));
  bool has_service = options.service.empty();
  for (const auto& service : status.at("services"))
    has_service |= service.at("name") == options.service;
  if (has_service && prefixes.empty()) return {};
  constexpr std::chrono::seconds kTimeout(120);
  const nlohmann::json request{{"command", "fleet_status"},
                               {"site", directive.at("site")},
                               {"timeout", fmt::format("{}s", kTimeout.count())}};
  TOCSIN_ASSIGN_OR_RETURN(fleet, query_agent(options, request, kTimeout + kQueryTimeout));
  std::erase_if(prefixes,
                std::bind_front(has_filter, std::cref(fleet.at("filters")), options.service));
  if (prefixes.empty()) return {};
  return make_error("no host that answered has filter={}", prefixes.front());
}

Result<> submit_directive(const DirectiveOptions& options, ByteView encoding) {
  const nlohmann::json request{{"command", "directive_apply"},
                               {"encoded_directive", encode_hex(encoding)}};
  TOCSIN_ASSIGN_OR_RETURN(reply, query_agent(options, request));
  if (!reply.value("ends_directive", false)) {
    if (const Result<> result = check_targets(options, reply); !result)
      return make_error("the directive was sent, but has no known effect: {}",
                        result.error().message);
  }
  return print_report(options, reply, [](const nlohmann::json& directive) {
    print_fields(directive, {{"Action", "action"}, {"Site", "site"}, {"Service", "service"}});
    if (directive.at("expiry_unix_ms") != directive.at("issued_unix_ms"))
      print_fields(directive, {{"Until", "expiry_unix_ms"}});
    fmt::print("The agent is spreading the directive; `tocsin fleet status` shows its effect.\n");
  });
}

Result<> issue_directive(const DirectiveOptions& options) {
  Directive directive = options.directive;
  if (directive.kind == DirectiveKind::DisableFilters &&
      directive.filter_id_prefixes.empty() != options.selects_all_filters) {
    return make_error("expected either filter IDs or --all");
  }
  if (options.duration) {
    TOCSIN_ASSIGN_OR_RETURN(duration, parse_duration(*options.duration));
    if (duration < std::chrono::seconds(1))
      return make_error("--for {} is under 1s", *options.duration);
    directive.duration_ms = duration / std::chrono::milliseconds(1);
  }
  directive.issue_unix_ms = get_unix_time_ms();
  directive.site = normalise_text(directive.site);
  directive.querier = normalise_text(directive.querier);
  for (std::string& prefix : directive.filter_id_prefixes) prefix = fold_text(prefix);
  TOCSIN_ASSIGN_OR_RETURN(operator_key, PrivateKey::load_with_passphrase(options.key_path));
  TOCSIN_ASSIGN_OR_RETURN(encoding, sign_directive(directive, operator_key));
  if (options.file_path.empty()) return submit_directive(options, encoding);
  TOCSIN_RETURN_IF_ERROR(check_output_path(options.file_path, {options.key_path}));
  TOCSIN_RETURN_IF_ERROR(write_file_atomically(options.file_path, encoding));
  return print_report(options, nlohmann::json{{"output", options.file_path}},
                      [&](const nlohmann::json& /*report*/) {
                        fmt::print("Signed. Run `tocsin fleet apply {}` on any host.\n",
                                   options.file_path);
                      });
}

Result<> apply_directive_file(const DirectiveOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(encoding, read_file(options.file_path, kMaxDirectiveBytes));
  return submit_directive(options, encoding).map_error([&](const Error& error) {
    return Error{options.file_path + ": " + error.message};
  });
}

void add_directive_command(CLI::App& group, DirectiveKind kind, bool is_cancellation,
                           const std::string& description) {
  auto [parser, options] = add_agent_command(
      group, std::string(get_action_name(kind, is_cancellation)), description, issue_directive);
  options.directive.kind = kind;
  if (kind == DirectiveKind::DisableFilters) {
    parser.add_option("ID", options.directive.filter_id_prefixes,
                      "Filter IDs, or their first 8 digits; a bug has one for each build");
    parser.add_flag("--all", options.selects_all_filters, "Every filter, future ones too");
  }
  if (kind == DirectiveKind::AllowQueries && !is_cancellation)
    parser.add_option("HOST", options.directive.querier, "Its name in the roster")->required();
  if (!is_cancellation)
    parser.add_option("--for", options.duration, "Duration, such as 2h; at most 30 days")
        ->required();
  parser.add_option("--key", options.key_path, "The operator's private key file")->required();
  parser.add_option("--site", options.directive.site, "Default: all sites")
      ->check(reject_empty_value);
  if (kind != DirectiveKind::AllowQueries)
    parser.add_option("--service", options.directive.service, "Default: all services")
        ->check(reject_empty_value);
  parser.add_option("--reason", options.directive.reason, "Text for status and the event log");
  parser
      .add_option("-o,--output", options.file_path,
                  "Write a file for `tocsin fleet apply`, and use no agent")
      ->check(reject_empty_value);
}

}  // namespace

void add_directive_commands(CLI::App& group) {
  using Kind = DirectiveKind;
  add_directive_command(group, Kind::DisableFilters, false, "Suspend filters on many hosts");
  add_directive_command(group, Kind::DisableFilters, true, "End the suspension of filters");
  add_directive_command(group, Kind::Observe, false, "Switch services to observe mode");
  add_directive_command(group, Kind::Observe, true, "Return services to their configured mode");
  add_directive_command(group, Kind::OpenGates, false,
                        "Serve without a lease; filters still apply");
  add_directive_command(group, Kind::OpenGates, true, "End `open-gates`");
  add_directive_command(group, Kind::AllowQueries, false,
                        "Exempt one host's fleet queries from the WAN budget");
  add_directive_command(group, Kind::AllowQueries, true, "End `allow-queries`");
  auto [parser, options] = add_agent_command(
      group, "apply", "Spread a signed directive from this host", apply_directive_file);
  parser.add_option("FILE", options.file_path, "The output of a command with --output")->required();
}

}  // namespace tocsin
