// `fleet create` and `issuer`. Those that take --key need no agent and no network.
#include <fmt/format.h>

#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/enrolment_commands.h"
#include "cli/file_arguments.h"
#include "cli/text_output.h"
#include "enrolment/roster_updates.h"
#include "enrolment/token.h"
#include "platform/clock.h"
#include "platform/random.h"
#include "roster/roster_update.h"

namespace tocsin {
namespace {

struct IssuerOptions : AgentCommandOptions {
  std::string key_path;
  std::string input_path;
  std::string output_path;
  std::string name;
  std::string site;
  std::string address;
  std::vector<std::string> host_names;
  std::string new_host_action;
  // An empty one keeps the previous grant's value, or the default.
  std::vector<std::string> allowed_sites;
  std::string rate;
  std::string probation;
  std::string expiry;
};

Result<IssuerGrant> update_grant(const IssuerOptions& options, IssuerGrant grant) {
  if (!options.allowed_sites.empty()) grant.sites.clear();
  for (const std::string& site : options.allowed_sites) grant.sites.push_back(normalise_text(site));
  if (std::ranges::count(grant.sites, "*") > 0) grant.sites.clear();
  if (!options.rate.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(rate, parse_enrolment_rate(options.rate));
    grant.rate = rate;
  }
  for (const auto& [text, duration] :
       {std::pair(options.probation, &grant.probation), std::pair(options.expiry, &grant.expiry)}) {
    if (text.empty()) continue;
    TOCSIN_ASSIGN_OR_RETURN(value, parse_duration(text));
    *duration = value;
  }
  return grant;
}

Result<RosterPointer> make_roster(std::uint64_t version, const std::vector<RosterHost>& hosts,
                                  const std::optional<IssuerGrant>& grant,
                                  const PrivateKey& operator_key) {
  TOCSIN_ASSIGN_OR_RETURN(encoding, sign_listed_hosts(version, hosts, operator_key));
  TOCSIN_ASSIGN_OR_RETURN(roster,
                          Roster::decode(std::move(encoding), operator_key.get_public_key()));
  return grant ? authorise_issuer(roster, *grant, operator_key) : roster;
}

Result<Endpoint> parse_issuer_address(const std::string& text) {
  Result<Endpoint> address = parse_endpoint(text);
  for (const std::string& host : {text, "[" + text + "]"}) {
    if (!address) address = parse_endpoint(fmt::format("{}:{}", host, kDefaultPeerPort));
  }
  if (address && address->address != "0.0.0.0" && address->address != "::") return address;
  return make_error("--address=\"{}\" is not a host's numeric IP address, with an optional port",
                    escape_bytes(text));
}

Result<> create_fleet(const IssuerOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(address, parse_issuer_address(options.address));
  const Bytes seed = generate_random_bytes(kKeySeedBytes);
  TOCSIN_ASSIGN_OR_RETURN(key, PrivateKey::from_seed(seed));
  TOCSIN_ASSIGN_OR_RETURN(grant, update_grant(options, {.issuer_key = key.get_public_key()}));
  TOCSIN_ASSIGN_OR_RETURN(operator_key, PrivateKey::load_with_passphrase(options.key_path));
  const RosterHost host{normalise_text(options.name), normalise_text(options.site), address,
                        key.get_public_key()};
  TOCSIN_ASSIGN_OR_RETURN(roster, make_roster(1, {host}, grant, operator_key));
  const FoundingToken token{seed, roster->encode_file(),
                            static_cast<std::uint64_t>(get_unix_time_ns() / std::nano::den)};
  const nlohmann::json report{{"token", format_token(token)},
                              {"operator_key", operator_key.get_public_key().to_string()}};
  return print_report(options, report, [&](const nlohmann::json& /*report*/) {
    fmt::print(stderr,
               "Run `tocsin join` with this token on {}, after {} minutes with --new-fleet. It "
               "holds the issuer's key, so keep it secret.\n",
               make_printable(host.name), kFoundingPeriod.count());
    fmt::print("{}\n", report.value("token", ""));
  });
}

// The operator's signature makes a host count, so hosts on probation need a decision.
Result<std::vector<RosterHost>> select_hosts(const IssuerOptions& options, const Roster& previous) {
  std::vector<RosterHost> hosts = previous.list_hosts();
  for (const std::string& name : options.host_names) {
    if (std::erase_if(
            hosts, [&](const RosterHost& host) { return host.name == normalise_text(name); }) == 0)
      return make_error("--drop=\"{}\" is not in the roster", escape_bytes(name));
  }
  const auto new_host = std::ranges::find(hosts, true, &RosterHost::is_on_probation);
  if (new_host != hosts.end() && options.new_host_action.empty()) {
    return make_error(
        "{} hosts are on probation, starting with {}; `tocsin roster show` lists them. Pass "
        "--new-hosts confirm to let them be witnesses, or --new-hosts drop to remove them",
        std::ranges::count(hosts, true, &RosterHost::is_on_probation), new_host->name);
  }
  if (options.new_host_action == "drop")
    std::erase_if(hosts, std::mem_fn(&RosterHost::is_on_probation));
  for (RosterHost& host : hosts) host.is_on_probation = false;
  return hosts;
}

Result<IssuerGrant> make_next_grant(const IssuerOptions& options, const Roster& previous,
                                    const std::vector<RosterHost>& hosts) {
  const Supplement* const supplement = previous.get_supplement();
  if (supplement == nullptr && options.name.empty())
    return make_error("the roster has no issuer yet; name one with --host");
  TOCSIN_ASSIGN_OR_RETURN(grant,
                          update_grant(options, supplement ? supplement->grant : IssuerGrant()));
  const auto issuer =
      options.name.empty()
          ? std::ranges::find(hosts, grant.issuer_key, &RosterHost::public_key)
          : std::ranges::find(hosts, normalise_text(options.name), &RosterHost::name);
  if (issuer == hosts.end() || !issuer->is_counted()) {
    return make_error(
        "--host=\"{}\" must name an installed host of the new roster that is not intermittent",
        escape_bytes(options.name));
  }
  grant.issuer_key = issuer->public_key;
  grant.reviewed_revision = supplement != nullptr ? supplement->revision : UINT64_MAX;
  return grant;
}

Result<> sign_next_roster(const IssuerOptions& options, bool has_issuer) {
  TOCSIN_RETURN_IF_ERROR(
      check_output_path(options.output_path, {options.input_path, options.key_path}));
  TOCSIN_ASSIGN_OR_RETURN(operator_key, PrivateKey::load_with_passphrase(options.key_path));
  TOCSIN_ASSIGN_OR_RETURN(previous,
                          Roster::load(options.input_path, operator_key.get_public_key()));
  TOCSIN_ASSIGN_OR_RETURN(hosts, select_hosts(options, *previous));
  std::optional<IssuerGrant> grant;
  if (has_issuer) {
    TOCSIN_ASSIGN_OR_RETURN(next_grant, make_next_grant(options, *previous, hosts));
    grant = next_grant;
  }
  TOCSIN_ASSIGN_OR_RETURN(roster,
                          make_roster(previous->get_version() + 1, hosts, grant, operator_key));
  TOCSIN_RETURN_IF_ERROR(write_file_atomically(options.output_path, roster->encode_file()));
  const nlohmann::json report{
      {"version", roster->get_version()},
      {"host_count", hosts.size()},
      {"issuer", grant ? roster->get_host(*roster->find_host(grant->issuer_key)).name : ""},
      {"rate", grant ? to_string(grant->rate) : ""}};
  return print_report(options, report, [&](const nlohmann::json& /*report*/) {
    print_fields(report, {{"Roster version", "version"},
                          {"Hosts", "host_count"},
                          {"Issuer", "issuer"},
                          {"Rate", "rate"}});
    fmt::print("Run `tocsin roster apply {}` on any host.\n", options.output_path);
  });
}

Result<> authorise_host(const IssuerOptions& options) { return sign_next_roster(options, true); }
Result<> revoke_issuer(const IssuerOptions& options) { return sign_next_roster(options, false); }

Result<> show_issuer_status(const IssuerOptions& options) {
  return print_report(options, query_agent(options, {{"command", "issuer_status"}}),
                      [](const nlohmann::json& status) {
                        nlohmann::json fields = status;
                        fields["sites"] =
                            status.at("sites").empty() ? "all" : join_names(status.at("sites"));
                        print_fields(fields, {{"Sites", "sites"},
                                              {"Rate", "rate"},
                                              {"Probation (s)", "probation_s"},
                                              {"Expiry (s)", "expiry_s"},
                                              {"Hosts", "host_count"},
                                              {"Counted hosts", "counted_host_count"},
                                              {"Expired hosts", "expired_host_count"},
                                              {"Pending changes", "pending_change_count"}});
                        if (status.at("hosts_on_probation").empty()) return;
                        fmt::print("\n");
                        print_table(status.at("hosts_on_probation"), {{"ON PROBATION", "name"},
                                                                      {"SITE", "site"},
                                                                      {"ADDRESS", "address"},
                                                                      {"TOKEN", "token_id"}});
                      });
}

Result<> remove_hosts(const IssuerOptions& options) {
  return print_report(
      options, query_agent(options, {{"command", "issuer_remove"}, {"names", options.host_names}}),
      [](const nlohmann::json& reply) {
        fmt::print("Removing {}.\n", join_names(reply.at("removed_hosts")));
      });
}

void add_key_option(const Command<IssuerOptions>& command) {
  command.parser.add_option("--key", command.options.key_path, "The operator's private key file")
      ->required();
  add_json_flag(command.parser, command.options.is_json);
}

void add_grant_options(const Command<IssuerOptions>& command) {
  auto [parser, options] = command;
  parser
      .add_option("--allow-site", options.allowed_sites,
                  "The issuer may change only these sites; repeatable. Default, or *: all")
      ->check(reject_empty_value)
      ->allow_extra_args(false);
  parser.add_option("--rate", options.rate, "Of joins, and of removals; default: 100/h")
      ->check(reject_empty_value);
  parser
      .add_option("--probation", options.probation,
                  "Until a new host can be a witness; default: 24h")
      ->check(reject_empty_value);
  parser.add_option("--expiry", options.expiry, "Until a silent host is removed; default: 7d")
      ->check(reject_empty_value);
}

void add_roster_options(const Command<IssuerOptions>& command) {
  auto [parser, options] = command;
  parser.add_option("ROSTER", options.input_path, "From `roster export` or `roster sign`")
      ->required();
  parser.add_option("-o,--output", options.output_path, "Output file")
      ->default_val("roster.signed");
  parser.add_option("--drop", options.host_names, "Remove this host; repeatable")
      ->allow_extra_args(false);
  parser
      .add_option("--new-hosts", options.new_host_action, "What happens to the hosts on probation")
      ->check(CLI::IsMember({"confirm", "drop"}));
  add_key_option(command);
}

}  // namespace

std::string join_names(const nlohmann::json& names) {
  return make_printable(fmt::format("{}", fmt::join(names.get<std::vector<std::string>>(), ", ")));
}

void add_issuer_commands(CLI::App& program) {
  const auto create =
      add_command(*program.get_subcommand("fleet"), "create",
                  "Print the token for a new fleet's first host, its issuer", create_fleet);
  create.parser.add_option("--name", create.options.name, "Of the first host")->required();
  create.parser.add_option("--site", create.options.site, "Its site")->required();
  create.parser.add_option("--address", create.options.address, "Its fixed IP[:PORT]")->required();
  add_key_option(create);
  add_grant_options(create);

  CLI::App& group = add_command_group(program, "issuer", "Manage the host that enrols others");
  add_agent_command(group, "status", "Show the grant and the hosts on probation",
                    show_issuer_status);
  const auto remove =
      add_agent_command(group, "remove", "Remove hosts from the roster", remove_hosts);
  remove.parser.add_option("NAME", remove.options.host_names, "Their names")->required();
  const auto authorise =
      add_command(group, "authorise", "Sign the next roster, with an issuer; omitted terms stay",
                  authorise_host);
  authorise.parser.add_option("--host", authorise.options.name, "The issuer's name")
      ->check(reject_empty_value);
  add_roster_options(authorise);
  add_grant_options(authorise);
  add_roster_options(
      add_command(group, "revoke", "Sign the next roster, without an issuer", revoke_issuer));
}

}  // namespace tocsin
