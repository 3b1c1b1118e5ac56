#include <asio/ip/host_name.hpp>
#include <asio/ip/udp.hpp>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "agent/control_client.h"
#include "cli/command_groups.h"
#include "cli/enrolment_commands.h"
#include "cli/file_arguments.h"
#include "config/applied_policy.h"
#include "config/host_identity.h"
#include "config/join_config.h"
#include "enrolment/join_client.h"
#include "platform/clock.h"
#include "platform/local_socket.h"
#include "platform/private_files.h"
#include "roster/supplement.h"
#include "roster/unicode.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFounderSilence = 2500ms;

struct JoinCommandOptions {
  std::string token;
  std::string config_path;
  std::string directory;
  std::string roster_path;
  std::string timeout = "5m";
  JoinOptions join;
  bool is_new_fleet = false;
  bool skips_start = false;
  bool is_json = false;
};

// A founding token holds the result of its join.
struct Enrolment {
  PublicKey operator_key;
  std::optional<JoinToken> join_token;
  std::optional<PrivateKey> founder_key;
  RosterPointer founder_roster;
  std::uint64_t founding_unix_seconds = 0;
};

Result<Enrolment> read_token(const std::string& argument) {
  std::string text = argument;
  if (argument == "-") text.assign(std::istreambuf_iterator<char>(std::cin), {});
  TOCSIN_ASSIGN_OR_RETURN(token, parse_token(text));
  if (const auto* join = std::get_if<JoinToken>(&token))
    return Enrolment{join->operator_key, *join};
  const auto& founding = std::get<FoundingToken>(token);
  TOCSIN_ASSIGN_OR_RETURN(key, PrivateKey::from_seed(founding.key_seed));
  TOCSIN_ASSIGN_OR_RETURN(roster, decode_untrusted_roster(founding.roster_file));
  TOCSIN_RETURN_IF_ERROR(roster->get_host_index(key.get_public_key()));
  return Enrolment{read_roster_signer(founding.roster_file).value(), std::nullopt, key, roster,
                   founding.creation_unix_seconds};
}

Result<> restore_roster(const Path& path, Enrolment& enrolment) {
  if (!enrolment.founder_key) return make_error("--roster applies only to a founding token");
  TOCSIN_ASSIGN_OR_RETURN(roster, Roster::load(path, enrolment.operator_key));
  TOCSIN_RETURN_IF_ERROR(roster->get_host_index(enrolment.founder_key->get_public_key()));
  enrolment.founder_roster = roster;
  return {};
}

// A founding token that is used again must make neither a clone of the issuer nor a second fleet.
// The hosts of an existing one keep sending datagrams to this address.
Result<> check_founder_address(const RosterHost& host, bool expects_silence) {
  asio::io_context io_context;
  const asio::ip::udp::endpoint address(asio::ip::make_address(host.address.address),
                                        host.address.port);
  asio::ip::udp::socket socket(io_context, address.protocol());
  std::error_code error;
  socket.bind(address, error);
  if (error) {
    return make_error(
        "this is the founding token of host={}, and this machine cannot listen on its address={}: "
        "{}. Other hosts need a token from `tocsin token create`",
        host.name, to_string(host.address), error.message());
  }
  socket.async_wait(asio::ip::udp::socket::wait_read, [](std::error_code /*error*/) {});
  if (!expects_silence || io_context.run_one_for(kFounderSilence) == 0) return {};
  return make_error(
      "hosts already send to address={}, so this fleet exists. To restore its issuer, run `tocsin "
      "roster export` on one of them and pass the file with --roster. If they belong to another "
      "fleet, pass --new-fleet",
      to_string(host.address));
}

// Silence proves nothing: the fleet's hosts may be down or cut off, and they dial ever more rarely.
Result<> check_founding_time(std::uint64_t token_unix_seconds) {
  const auto unix_seconds = static_cast<std::uint64_t>(get_unix_time_ns() / std::nano::den);
  const auto [earlier, later] = std::minmax(unix_seconds, token_unix_seconds);
  if (later - earlier <= static_cast<std::uint64_t>(kFoundingPeriod / 1s)) return {};
  return make_error(
      "by this host's clock the founding token is not from the last {} minutes, so its fleet may "
      "exist. To restore its issuer, run `tocsin roster export` on another host and pass the file "
      "with --roster. If no host has joined it yet, pass --new-fleet",
      kFoundingPeriod.count());
}

// Two fleets can have one operator key, and a host keeps the newer roster of the two.
Result<> check_saved_roster(const Config& config, const Roster& roster, const PublicKey& host_key) {
  const Result<RosterPointer> saved = load_newest_roster(config);
  if (!saved || !(*saved)->is_newer_than(roster)) return {};
  const auto get_issuer_key = [](const Roster& entry) {
    return entry.get_supplement() ? entry.get_supplement()->grant.issuer_key : PublicKey();
  };
  // The issuer of a founding token may have been replaced since.
  if ((*saved)->find_host(host_key) &&
      (get_issuer_key(roster) == host_key || get_issuer_key(roster) == get_issuer_key(**saved)))
    return {};
  return make_error(
      "this host has roster version={} of another fleet or a later issuer than the token. To leave "
      "that fleet, purge the package or delete the directory",
      (*saved)->get_version());
}

// A running agent is not enrolled again, so it must already be what the command asks for.
Result<> check_running_host(const JoinCommandOptions& options, const Enrolment& enrolment,
                            const HostIdentity& identity) {
  const PublicKey issuer_key = enrolment.join_token ? enrolment.join_token->issuer_key
                                                    : enrolment.founder_key->get_public_key();
  // The token of a removed issuer may have enrolled this host.
  if (!identity.roster->find_host(issuer_key) &&
      (!enrolment.join_token || is_issuer_answering(*enrolment.join_token))) {
    return make_error(
        "this host runs in a fleet that does not list the token's issuer. To leave that fleet, "
        "purge the package or delete the directory");
  }
  if (options.join.is_intermittent && !identity.roster->get_host(identity.index).is_intermittent)
    return make_error(
        "this host has joined without --intermittent; stop its agent, and repeat this");
  return {};
}

Result<> save_policies(const Config& config, const JoinResult& result, const RosterHost& host) {
  PolicyState state{.site = host.site, .host_key = Bytes(host.public_key.get_bytes())};
  if (decode_policy(result.applied_policy, config.operator_key))
    state.applied_encoding = result.applied_policy;
  const bool has_newest = verify_policy(result.newest_policy, config.operator_key).has_value();
  state.newest_encoding = has_newest ? result.newest_policy : state.applied_encoding;
  const Path path = get_policy_state_path(config);
  if (std::error_code error; state.newest_encoding.empty() || exists(path, error)) return {};
  return write_file_atomically(path, encode_policy_state(state));
}

// The key comes first, so that a repeated command is the same host. The configuration comes last.
Result<> enrol_host(const JoinCommandOptions& options, const Enrolment& enrolment,
                    const JoinConfig& plan) {
  const Config& config = plan.config;
  if (const auto& key = enrolment.founder_key) {
    const Roster& roster = *enrolment.founder_roster;
    TOCSIN_RETURN_IF_ERROR(check_saved_roster(config, roster, key->get_public_key()));
    const bool may_found_again =
        !options.is_new_fleet && options.roster_path.empty() && !load_newest_roster(config);
    TOCSIN_RETURN_IF_ERROR(check_founder_address(
        roster.get_host(*roster.find_host(key->get_public_key())), may_found_again));
    if (may_found_again)
      TOCSIN_RETURN_IF_ERROR(check_founding_time(enrolment.founding_unix_seconds));
  }
  std::error_code error;
  const bool had_key = exists(config.key_file, error);
  TOCSIN_RETURN_IF_ERROR(create_private_directory(config.key_file.parent_path()));
  if (enrolment.founder_key) {
    TOCSIN_ASSIGN_OR_RETURN(pem, enrolment.founder_key->encode_pem());
    TOCSIN_RETURN_IF_ERROR(create_private_file(config.key_file, pem));
  }
  TOCSIN_ASSIGN_OR_RETURN(key, PrivateKey::load_or_generate(config.key_file));
  if (enrolment.founder_key && key.get_public_key() != enrolment.founder_key->get_public_key())
    return make_error("{} holds another key than the founding token; delete it first",
                      config.key_file.string());

  bool may_be_admitted = false;
  const Result<JoinResult> result =
      enrolment.join_token ? join_fleet(*enrolment.join_token, key, options.join, may_be_admitted)
                           : JoinResult{enrolment.founder_roster};
  if (!result && !had_key && !may_be_admitted) std::filesystem::remove(config.key_file, error);
  TOCSIN_RETURN_IF_ERROR(result);
  const Roster& roster = *result->roster;
  TOCSIN_RETURN_IF_ERROR(check_saved_roster(config, roster, key.get_public_key()));
  TOCSIN_RETURN_IF_ERROR(create_private_directory(config.data_directory));
  TOCSIN_RETURN_IF_ERROR(
      save_policies(config, *result, roster.get_host(*roster.find_host(key.get_public_key()))));
  TOCSIN_RETURN_IF_ERROR(load_newest_roster(config) ? save_newer_roster(config, roster)
                                                    : save_first_roster(config, roster));
  return write_join_config(plan);
}

Result<nlohmann::json> wait_until_serving(const Config& config, Duration timeout) {
  const TimePoint deadline = get_current_time() + timeout;
  while (true) {
    Result<nlohmann::json> status =
        send_control_request(config.control_socket, {{"command", "status"}});
    if (status && status->value("key_cloned", false)) {
      return make_error("this host is a clone of another: stop its agent, delete {} and join again",
                        config.key_file.string());
    }
    if (const std::string error =
            status ? status->value("/enrolment/renewal_error"_json_pointer, "") : "";
        !error.empty())
      return make_error("{}. To join again, stop the agent first", error);
    if (status && status->at("lease").at("state") == "open") return status;
    if (get_current_time() >= deadline) {
      return make_error("this host has joined, but {}; see `tocsin status`",
                        status ? "has no lease yet" : status.error().message);
    }
    std::this_thread::sleep_for(50ms);
  }
}

Result<> run_join(const JoinCommandOptions& arguments) {
  JoinCommandOptions options = arguments;
  TOCSIN_ASSIGN_OR_RETURN(timeout, parse_duration(options.timeout));
  options.join.timeout = timeout;
  options.join.name =
      normalise_text(options.join.name.empty() ? asio::ip::host_name() : options.join.name);
  TOCSIN_RETURN_IF_ERROR(validate_roster_name("name", options.join.name));
  TOCSIN_ASSIGN_OR_RETURN(enrolment, read_token(options.token));
  if (!options.roster_path.empty())
    TOCSIN_RETURN_IF_ERROR(restore_roster(options.roster_path, enrolment));
  const bool is_packaged =
      options.directory.empty() && options.config_path == get_default_config_path();
  const Path config_path = std::filesystem::absolute(options.directory.empty()
                                                         ? Path(options.config_path)
                                                         : Path(options.directory) / "tocsin.toml");
  TOCSIN_ASSIGN_OR_RETURN(plan, plan_join_config(config_path, enrolment.operator_key,
                                                 enrolment.join_token.has_value()));
  const Config& config = plan.config;

  const bool is_running = has_local_listener(config.control_socket).value_or(false);
  nlohmann::json report{{"changed", !is_running}, {"config", config_path.string()}};
  if (!is_running) TOCSIN_RETURN_IF_ERROR(enrol_host(options, enrolment, plan));
  TOCSIN_ASSIGN_OR_RETURN(identity, load_host_identity(config));
  if (is_running) TOCSIN_RETURN_IF_ERROR(check_running_host(options, enrolment, identity));
  if (!options.skips_start && !is_running && is_packaged)
    TOCSIN_RETURN_IF_ERROR(start_packaged_agent());
  if (!options.skips_start && !is_running && !is_packaged) {
    TOCSIN_ASSIGN_OR_RETURN(
        process_id, start_detached_agent(config_path, config_path.parent_path() / "agent.log"));
    report["pid"] = process_id;
  }
  if (!options.skips_start) TOCSIN_RETURN_IF_ERROR(wait_until_serving(config, timeout));

  const RosterHost host = identity.roster->get_host(identity.index);
  report.update({{"host", host.name}, {"site", host.site}, {"address", to_string(host.address)}});
  if (options.is_json) {
    print_json(report);
    return {};
  }
  fmt::print("{} {} site {} at {}.\n", make_printable(host.name),
             is_running ? "is already in" : "has joined", make_printable(host.site),
             to_string(host.address));
  if (options.skips_start && !is_running)
    fmt::print("Start it with: tocsin agent -c {}\n", config_path.string());
  if (report.contains("pid")) fmt::print("Its agent runs as process {}.\n", report["pid"].dump());
  if (identity.roster->is_issuer(identity.index))
    fmt::print("It is the issuer: `tocsin token create` prints a token for further hosts.\n");
  return {};
}

}  // namespace

void add_join_command(CLI::App& program) {
  auto [parser, options] =
      add_command(program, "join", "Generate a key, enrol in a fleet and start serving", run_join);
  parser.add_option("TOKEN", options.token, "From `token create` or `fleet create`; - reads stdin")
      ->required();
  CLI::Option* const config = add_config_option(parser, options.config_path);
  parser.add_option("--directory", options.directory, "Keep the configuration, key and data there")
      ->check(reject_empty_value)
      ->excludes(config);
  parser.add_option("--name", options.join.name, "Default: the machine's host name")
      ->check(reject_empty_value);
  parser.add_option("--port", options.join.port, "For peers")
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
  parser.add_flag("--intermittent", options.join.is_intermittent, "A laptop: never a witness");
  parser.add_option("--roster", options.roster_path,
                    "With a founding token: restores the issuer from this export");
  parser.add_flag("--new-fleet", options.is_new_fleet,
                  "With a founding token: found the fleet although it may exist");
  parser.add_flag("--no-start", options.skips_start, "Only enrol");
  parser.add_option("--timeout", options.timeout, "For the admission, and then for the lease")
      ->capture_default_str();
  add_json_flag(parser, options.is_json);
}

}  // namespace tocsin
