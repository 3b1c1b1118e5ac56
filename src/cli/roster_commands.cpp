#include <nlohmann/json.hpp>

#include "agent/control_client.h"
#include "cli/command_groups.h"
#include "cli/enrolment_commands.h"
#include "cli/file_arguments.h"
#include "config/host_identity.h"
#include "platform/local_socket.h"
#include "roster/inventory.h"
#include "roster/roster_update.h"
#include "roster/supplement.h"
#include "roster/unsigned_roster.h"

namespace tocsin {
namespace {

// Each subcommand uses some of these.
struct RosterOptions {
  std::string input_path;
  std::string output_path;
  std::string previous_path;
  std::string key_path;
  std::string config_path;
  std::uint64_t version = 0;
  std::size_t allowed_removal_count = 0;
  bool is_json = false;
};

Result<> write_output(const RosterOptions& options, ByteView content) {
  TOCSIN_RETURN_IF_ERROR(check_output_path(
      options.output_path, {options.input_path, options.previous_path, options.key_path}));
  return write_file_atomically(options.output_path, content);
}

void print_result(const RosterOptions& options, std::uint64_t version, std::size_t host_count,
                  std::string_view outcome) {
  if (options.is_json) {
    print_json({{"version", version}, {"host_count", host_count}, {"outcome", outcome}});
  } else {
    fmt::print("Roster version={} with host_count={}: {}\n", version, host_count, outcome);
  }
}

Result<> build_roster(const RosterOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(inventory, parse_file(options.input_path, parse_inventory));
  UnsignedRoster roster{std::max<std::uint64_t>(options.version, 1), std::move(inventory.hosts)};
  if (!options.previous_path.empty()) {
    TOCSIN_ASSIGN_OR_RETURN(previous, parse_file(options.previous_path, decode_untrusted_roster));
    roster.version = options.version != 0 ? options.version : previous->get_version() + 1;
    TOCSIN_RETURN_IF_ERROR(check_roster_version(previous->get_version(), roster.version));
    TOCSIN_RETURN_IF_ERROR(
        check_roster_removals(*previous, roster.hosts, options.allowed_removal_count));
  }
  TOCSIN_RETURN_IF_ERROR(write_output(options, encode_unsigned_roster(roster).dump(2) + "\n"));
  if (!inventory.unenrolled_names.empty()) {
    fmt::print(stderr, "tocsin: omitted {} hosts that have no public_key, starting with {}\n",
               inventory.unenrolled_names.size(), inventory.unenrolled_names.front());
  }
  if (inventory.comment_row_count > 0) {
    fmt::print(stderr, "tocsin: omitted {} rows that start with \"#\"\n",
               inventory.comment_row_count);
  }
  for (const auto& [site, other_site] : list_similar_site_names(roster.hosts)) {
    fmt::print(stderr, "tocsin: {}: site=\"{}\" and site=\"{}\" count as separate sites\n",
               options.input_path, site, other_site);
  }
  print_result(options, roster.version, roster.hosts.size(), "written to " + options.output_path);
  return {};
}

Result<> sign_roster_file(const RosterOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(roster, parse_file(options.input_path, parse_unsigned_roster));
  TOCSIN_ASSIGN_OR_RETURN(operator_key, PrivateKey::load_with_passphrase(options.key_path));
  const Result<Bytes> encoding = sign_roster(roster.version, roster.hosts, operator_key);
  if (!encoding) return make_error("{}: {}", options.input_path, encoding.error().message);
  TOCSIN_RETURN_IF_ERROR(write_output(options, *encoding));
  print_result(options, roster.version, roster.hosts.size(),
               "signed and written to " + options.output_path);
  return {};
}

// The newest saved roster, whichever key has signed it.
std::shared_ptr<const Roster> load_former_roster(const Config& config) {
  std::shared_ptr<const Roster> newest;
  for (const Path& path : {config.roster_file, get_roster_update_path(config)}) {
    const auto roster = parse_file(path.string(), decode_untrusted_roster);
    if (roster && (!newest || (*roster)->get_version() > newest->get_version())) newest = *roster;
  }
  return newest;
}

// The rosters that the operator signs from one export differ only in their grants. The hosts would
// keep the one with an issuer, or with more revisions. A host can still await its roster's grant.
Result<> check_same_grant(const Roster& current, const Roster& roster) {
  const Supplement* const supplement = roster.get_supplement();
  if (current.get_supplement() == nullptr ||
      (supplement != nullptr && supplement->grant == current.get_supplement()->grant))
    return {};
  return make_error(
      "the fleet already has roster version={}, with another issuer or other terms. Sign the next "
      "version from a new `tocsin roster export`, or from this file to keep its hosts",
      roster.get_version());
}

// Checks `roster` against the host's current one, and saves it. Saving it again changes nothing.
Result<> install_roster(const Config& config, const Roster& roster,
                        std::size_t allowed_removal_count) {
  TOCSIN_ASSIGN_OR_RETURN(host_key, PrivateKey::load(config.key_file));
  const auto current = load_current_roster(config);
  if (current && (*current)->get_digest() != roster.get_digest()) {
    TOCSIN_RETURN_IF_ERROR(check_roster_version((*current)->get_version(), roster.get_version()));
    TOCSIN_RETURN_IF_ERROR(
        check_roster_removals(**current, roster.list_hosts(), allowed_removal_count));
  } else if (current) {
    TOCSIN_RETURN_IF_ERROR(check_same_grant(**current, roster));
  }
  if (!current) {
    // After a change of operator_key no saved roster loads, but a running agent still uses one.
    if (const auto former = load_former_roster(config)) {
      TOCSIN_RETURN_IF_ERROR(
          check_roster_removals(*former, roster.list_hosts(), allowed_removal_count));
    }
    if (const auto status = send_control_request(config.control_socket, {{"command", "status"}}))
      TOCSIN_RETURN_IF_ERROR(
          check_roster_version(status->at("roster_version"), roster.get_version()));
  }
  if (const auto index = roster.get_host_index(host_key.get_public_key()); !index) {
    return make_error("this host's {}; apply the roster on a host that it lists",
                      index.error().message);
  }
  if (!current) return save_first_roster(config, roster);
  if (roster.get_revision() > 1 && (*current)->is_newer_than(roster)) {
    return make_error("roster revision={} is older than this host's revision={}",
                      roster.get_revision(), (*current)->get_revision());
  }
  if ((*current)->get_revision() > 0 && roster.get_revision() == 0 &&
      roster.get_version() > (*current)->get_version()) {
    fmt::print(stderr, "tocsin: this roster has no issuer, so no further host can join\n");
  }
  return save_newer_roster(config, roster);
}

Result<> export_roster(const RosterOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(roster, load_config(options.config_path).and_then(load_current_roster));
  TOCSIN_RETURN_IF_ERROR(check_output_path(options.output_path, {options.config_path}));
  TOCSIN_RETURN_IF_ERROR(write_output(options, roster->encode_file()));
  print_result(options, roster->get_version(), roster->get_host_count(),
               "written to " + options.output_path);
  return {};
}

Result<> apply_roster(const RosterOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  TOCSIN_ASSIGN_OR_RETURN(roster, Roster::load(options.input_path, config.operator_key));
  if (const Result<> result = install_roster(config, *roster, options.allowed_removal_count);
      !result) {
    return make_error("{}: {}", options.input_path, result.error().message);
  }
  TOCSIN_ASSIGN_OR_RETURN(is_agent_running, has_local_listener(config.control_socket));
  if (is_agent_running) {
    if (const auto reply = send_control_request(config.control_socket,
                                                {{"command", "reload"}, {"roster_only", true}});
        !reply) {
      return make_error("the roster is saved, but the agent's reload failed: {}",
                        reply.error().message);
    }
  }
  print_result(
      options, roster->get_version(), roster->get_host_count(),
      is_agent_running ? "applied; the agent is spreading it" : "saved; no agent is running");
  return {};
}

Result<> show_roster(const RosterOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(roster,
                          options.input_path.empty()
                              ? load_config(options.config_path).and_then(load_current_roster)
                              : parse_file(options.input_path, decode_untrusted_roster));
  TOCSIN_ASSIGN_OR_RETURN(signer, read_roster_signer(roster->get_encoding()));
  std::vector<std::string> new_names;
  for (const RosterHost& host : roster->list_hosts()) {
    if (host.is_on_probation) new_names.push_back(host.name);
  }
  if (options.is_json) {
    nlohmann::json document = encode_unsigned_roster({roster->get_version(), roster->list_hosts()});
    document["operator_key"] = signer.to_string();
    if (roster->get_revision() > 0) document["hosts_on_probation"] = new_names;
    print_json(document);
  } else {
    print_result(options, roster->get_version(), roster->get_host_count(),
                 "signed by " + signer.to_string());
    for (const std::string& name : new_names) fmt::print("# On probation: {}\n", name);
    fmt::print("{}", format_inventory(roster->list_hosts()));
  }
  return {};
}

void add_removal_option(CLI::App& parser, RosterOptions& options) {
  parser
      .add_option("--allow-removals", options.allowed_removal_count,
                  "Number of hosts that may be removed (default: a tenth)")
      ->check(CLI::Range(0, static_cast<int>(kMaxRosterHostCount)));
}

void add_build_command(CLI::App& group) {
  auto [parser, options] =
      add_command(group, "build", "Convert a CSV inventory to an unsigned roster", build_roster);
  parser
      .add_option("INVENTORY", options.input_path,
                  "CSV file with the columns name, site, address and public_key, and optionally "
                  "port, intermittent and installed")
      ->required();
  parser.add_option("-o,--output", options.output_path, "Output file")->default_val("roster.json");
  parser.add_option("--previous", options.previous_path,
                    "The signed roster that this one replaces");
  parser
      .add_option("--version", options.version,
                  "Roster version (default: the previous one + 1, or 1)")
      ->check(CLI::Range(std::int64_t{1}, std::int64_t{1} << 53));
  add_removal_option(parser, options);
  add_json_flag(parser, options.is_json);
}

void add_sign_command(CLI::App& group) {
  auto [parser, options] =
      add_command(group, "sign", "Sign a roster with the operator key", sign_roster_file);
  parser.add_option("ROSTER", options.input_path, "Unsigned roster from `roster build`")
      ->required();
  parser.add_option("--key", options.key_path, "The operator's private key file")->required();
  parser.add_option("-o,--output", options.output_path, "Output file")
      ->default_val("roster.signed");
  add_json_flag(parser, options.is_json);
}

void add_apply_command(CLI::App& group) {
  auto [parser, options] = add_command(
      group, "apply", "Install a signed roster on this host, whose agent spreads it to the fleet",
      apply_roster);
  parser.add_option("ROSTER", options.input_path, "Signed roster")->required();
  add_config_option(parser, options.config_path);
  add_removal_option(parser, options);
  add_json_flag(parser, options.is_json);
}

void add_show_command(CLI::App& group) {
  auto [parser, options] = add_command(
      group, "show", "Print a signed roster, in a form that `roster build` reads", show_roster);
  CLI::Option* file_option = parser.add_option("ROSTER", options.input_path,
                                               "Signed roster (default: the host's current one)");
  add_config_option(parser, options.config_path)->excludes(file_option);
  add_json_flag(parser, options.is_json);
}

void add_export_command(CLI::App& group) {
  auto [parser, options] = add_command(
      group, "export", "Write this host's roster, with the issuer's changes", export_roster);
  parser.add_option("-o,--output", options.output_path, "Output file")->default_val("fleet.roster");
  add_config_option(parser, options.config_path);
  add_json_flag(parser, options.is_json);
}

}  // namespace

// An agent saves an issuer's changes with a delay.
Result<std::shared_ptr<const Roster>> load_current_roster(const Config& config) {
  std::ignore = send_control_request(config.control_socket, {{"command", "roster_save"}});
  return load_newest_roster(config);
}

void add_roster_commands(CLI::App& program) {
  CLI::App& group = add_command_group(program, "roster",
                                      "Build, sign, apply and show the list of enrolled hosts");
  add_build_command(group);
  add_sign_command(group);
  add_apply_command(group);
  add_show_command(group);
  add_export_command(group);
}

}  // namespace tocsin
