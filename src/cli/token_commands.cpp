#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/enrolment_commands.h"
#include "cli/text_output.h"
#include "enrolment/token.h"

namespace tocsin {
namespace {

struct TokenOptions : AgentCommandOptions {
  std::string site;
  std::uint32_t max_use_count = 100;
  std::string lifetime = "24h";
  std::string token_id;
  bool removes_hosts = false;
};

// Only the token goes to stdout, so that a script can capture it.
Result<> create_token(const TokenOptions& options) {
  const auto reply = query_agent(options, {{"command", "token_create"},
                                           {"site", options.site},
                                           {"max_use_count", options.max_use_count},
                                           {"lifetime", options.lifetime}});
  return print_report(options, reply, [&](const nlohmann::json& token) {
    fmt::print(stderr, "Token {} admits up to {} hosts to {} site {} within {}. Keep it secret.\n",
               token.value("id", ""), options.max_use_count,
               token.at("new_site") == true ? "the new" : "the",
               make_printable(token.value("site", "")), options.lifetime);
    fmt::print("{}\n", token.value("token", ""));
  });
}

Result<> list_tokens(const TokenOptions& options) {
  return print_report(options, query_agent(options, {{"command", "token_list"}}),
                      [](const nlohmann::json& tokens) {
                        print_table(tokens, {{"ID", "id"},
                                             {"SITE", "site"},
                                             {"USED", "use_count"},
                                             {"LIMIT", "max_use_count"},
                                             {"STATE", "state"}});
                      });
}

Result<> revoke_token(const TokenOptions& options) {
  std::string token_id = options.token_id;
  if (const Result<Token> token = parse_token(token_id); token && token->index() == 0)
    token_id = compute_token_id(std::get<JoinToken>(*token).secret);
  const auto reply = query_agent(
      options,
      {{"command", "token_revoke"}, {"id", token_id}, {"removes_hosts", options.removes_hosts}});
  return print_report(options, reply, [](const nlohmann::json& token) {
    fmt::print("Token {} is revoked, after use_count={}.\n", token.value("id", ""),
               token.value("use_count", 0));
    if (!token.at("removed_hosts").empty())
      fmt::print("Removing {}.\n", join_names(token.at("removed_hosts")));
  });
}

}  // namespace

void add_token_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "token", "Manage join tokens, on the issuer");
  const auto create =
      add_agent_command(group, "create", "Print a token for `tocsin join`", create_token);
  create.parser.add_option("--site", create.options.site, "Of its hosts; default: the issuer's")
      ->check(reject_empty_value);
  create.parser.add_option("--uses", create.options.max_use_count, "Number of hosts")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  create.parser.add_option("--valid-for", create.options.lifetime, "Of the issuer's running time")
      ->capture_default_str();
  add_agent_command(group, "list", "List the tokens, without their secrets", list_tokens);
  const auto revoke = add_agent_command(group, "revoke", "Make a token useless", revoke_token);
  revoke.parser.add_option("ID", revoke.options.token_id, "Its ID, or the token")->required();
  revoke.parser.add_flag("--remove-hosts", revoke.options.removes_hosts,
                         "Also remove the hosts that joined with it");
}

}  // namespace tocsin
