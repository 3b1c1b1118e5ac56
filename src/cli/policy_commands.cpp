#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/enrolment_commands.h"
#include "cli/file_arguments.h"
#include "cli/text_output.h"
#include "config/applied_policy.h"

namespace tocsin {
namespace {

struct PolicyOptions : AgentCommandOptions {
  std::string input_path;
  std::string output_path;
  std::string key_path;
  bool allows_unknown_names = false;
  bool selects_newest = false;
};

Result<> print_summary(const PolicyOptions& options, const Policy& policy,
                       std::string_view outcome) {
  const nlohmann::json report{{"version", policy.version},
                              {"rule_count", policy.rules.size()},
                              {"stage_count", policy.stages.size()}};
  return print_report(options, report, [&](const nlohmann::json& /*report*/) {
    fmt::print("Policy version={} with rule_count={} and stage_count={}: {}\n", policy.version,
               policy.rules.size(), policy.stages.size(), outcome);
  });
}

Result<> check_policy_file(const PolicyOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(options.input_path, kMaxPolicyBytes));
  TOCSIN_ASSIGN_OR_RETURN(policy, parse_policy(text, options.input_path));
  return print_summary(options, policy, "valid");
}

Result<> sign_policy_file(const PolicyOptions& options) {
  TOCSIN_RETURN_IF_ERROR(
      check_output_path(options.output_path, {options.input_path, options.key_path}));
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(options.input_path, kMaxPolicyBytes));
  TOCSIN_ASSIGN_OR_RETURN(policy, parse_policy(text, options.input_path));
  TOCSIN_ASSIGN_OR_RETURN(operator_key, PrivateKey::load_with_passphrase(options.key_path));
  TOCSIN_RETURN_IF_ERROR(write_file_atomically(options.output_path,
                                               sign_policy({policy.version, text}, operator_key)));
  return print_summary(options, policy, "signed and written to " + options.output_path);
}

Result<> apply_policy(const PolicyOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(encoding, read_file(options.input_path, 2 * kMaxPolicyBytes));
  const auto reply = query_agent(options, {{"command", "policy_apply"},
                                           {"encoded_policy", encode_hex(encoding)},
                                           {"allows_unknown_names", options.allows_unknown_names}});
  if (!reply) return make_error("{}: {}", options.input_path, reply.error().message);
  return print_report(options, reply, [](const nlohmann::json& report) {
    print_fields(report, {{"Spreading version", "newest_version"},
                          {"Hosts in each stage", "stage_host_counts"},
                          {"Hosts in no stage", "unstaged_host_count"},
                          {"On this host", "state"},
                          {"Reason", "error"},
                          {"WARNING", "warning"}});
  });
}

Result<> show_policy(const PolicyOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  const Path path = get_policy_state_path(config);
  PolicyState state;
  if (std::error_code error; exists(path, error) || error) {
    TOCSIN_ASSIGN_OR_RETURN(saved,
                            read_file(path, kMaxPolicyStateBytes).and_then(decode_policy_state));
    state = std::move(saved);
  }
  const Bytes& encoding = options.selects_newest ? state.newest_encoding : state.applied_encoding;
  if (encoding.empty()) return make_error("this host has no policy in force");
  TOCSIN_ASSIGN_OR_RETURN(policy, verify_policy(encoding, config.operator_key));
  return print_report(options, nlohmann::json{{"version", policy.version}, {"text", policy.text}},
                      [&](const nlohmann::json& /*report*/) { fmt::print("{}", policy.text); });
}

}  // namespace

void add_policy_commands(CLI::App& program) {
  CLI::App& group =
      add_command_group(program, "policy", "Set the services' settings for the fleet");
  const auto check =
      add_command(group, "check", "Name each mistake in a policy", check_policy_file);
  const auto sign = add_command(group, "sign", "Check a policy, and sign it", sign_policy_file);
  for (const auto& command : {check, sign}) {
    command.parser.add_option("FILE", command.options.input_path, "The policy, in TOML")
        ->required();
    add_json_flag(command.parser, command.options.is_json);
  }
  sign.parser.add_option("--key", sign.options.key_path, "The operator's private key file")
      ->required();
  sign.parser.add_option("-o,--output", sign.options.output_path, "Output file")
      ->default_val("policy.signed");
  const auto apply =
      add_agent_command(group, "apply", "Spread a signed policy from this host", apply_policy);
  apply.parser.add_option("FILE", apply.options.input_path, "From `policy sign`")->required();
  apply.parser.add_flag("--allow-unknown-names", apply.options.allows_unknown_names,
                        "Accept sites and hosts that the roster lacks");
  const auto show = add_agent_command(group, "show", "Print the policy in force here", show_policy);
  show.parser.add_flag("--newest", show.options.selects_newest, "The newest that has arrived");
}

}  // namespace tocsin
