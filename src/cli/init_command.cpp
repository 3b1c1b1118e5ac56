#include <nlohmann/json.hpp>

#include "cli/command_groups.h"
#include "config/local_fleet.h"

namespace tocsin {
namespace {

struct InitOptions {
  std::string directory;
  std::size_t host_count = 0;
  std::size_t site_count = 1;
  std::uint16_t base_port = kDefaultPeerPort;
  bool is_json = false;
};

Result<> initialise_fleet(const InitOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(
      hosts, make_loopback_hosts(options.host_count, options.base_port, options.site_count));
  TOCSIN_ASSIGN_OR_RETURN(operator_key, PrivateKey::generate());
  TOCSIN_RETURN_IF_ERROR(write_local_fleet(options.directory, operator_key, hosts));
  if (options.is_json) {
    print_json({{"directory", options.directory},
                {"host_count", hosts.size()},
                {"base_port", options.base_port},
                {"operator_key", operator_key.get_public_key().to_string()}});
  } else {
    fmt::print(
        "Created {0} hosts in {1}, on ports {2} to {3}.\n"
        "Append a [[service]] to each {1}/host-I/tocsin.toml, then run: tocsin up {1}\n",
        hosts.size(), options.directory, options.base_port, hosts.back().roster_entry.address.port);
  }
  return {};
}

}  // namespace

void add_init_command(CLI::App& program) {
  auto [parser, options] = add_command(
      program, "init", "Create keys, a roster and configurations for a fleet on loopback",
      initialise_fleet);
  const CLI::Range port_range(1, 65535);
  parser.add_option("DIR", options.directory, "Output directory")->required();
  parser.add_option("--hosts", options.host_count, "Number of hosts")
      ->required()
      ->check(port_range);
  parser.add_option("--sites", options.site_count, "Number of sites")
      ->check(port_range)
      ->capture_default_str();
  parser.add_option("--base-port", options.base_port, "Host I listens for peers on this port + I")
      ->check(port_range)
      ->capture_default_str();
  add_json_flag(parser, options.is_json);
}

}  // namespace tocsin
