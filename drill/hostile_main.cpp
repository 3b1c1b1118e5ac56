// tocsin-hostile: a drill's hostile peer. It holds an enrolled host's key, talks only to that
// host's roster, and follows the protocol until its standard input ends.
#include <CLI/CLI.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <csignal>
#include <iostream>
#include <optional>

#include "agent/overlay_network.h"
#include "drill/require.h"
#include "drill/session_files.h"
#include "drill/traffic.h"
#include "drill/trickle/socket_trickler.h"
#include "platform/clock.h"
#include "scenario/command_line.h"
#include "sim/hostile/hostile_node.h"
#include "toys/freight/messages.h"

namespace tocsin::drill {
namespace {

constexpr std::size_t kForgedAlertCount = 32;
constexpr std::size_t kMinValidAlertCount = 100;

struct HostileOptions {
  std::string config_path;
  std::string behaviour;
  std::string service_name{kServiceName};
  std::string session_directory;
  std::string build_id;
  std::string bug_id;
  std::uint64_t seed = 1;
  std::size_t variant_count = 1;
};

// Ends the session with a legal label request, and claims that its name gives control.
Alert make_forged_alert(Exchanges exchanges) {
  const Bytes address = freight::encode_address(freight::kUnmappedAddress);
  const Bytes request = freight::encode_request('L', freight::encode_field('N', address));
  const InputLocation location{static_cast<std::uint32_t>(exchanges.size()),
                               static_cast<std::uint32_t>(request.size() - address.size()),
                               static_cast<std::uint32_t>(address.size())};
  exchanges.push_back({request});
  return make_alert({std::move(exchanges), location});
}

// Claims that the last bytes of benign sessions give control.
std::vector<Alert> forge_exported_sessions(const HostileOptions& options) {
  std::vector<Alert> alerts;
  for (Exchanges& exchanges :
       read_sessions(options.session_directory, "benign", kForgedAlertCount)) {
    std::erase_if(exchanges, [](const Exchange& exchange) { return exchange.request.empty(); });
    const auto size = static_cast<std::uint32_t>(exchanges.back().request.size());
    const std::uint32_t length = std::min<std::uint32_t>(size, sizeof(std::uint64_t));
    const InputLocation location{static_cast<std::uint32_t>(exchanges.size() - 1), size - length,
                                 length};
    alerts.push_back(make_alert({std::move(exchanges), location}));
    alerts.back().service = options.service_name;
  }
  return alerts;
}

hostile::AttackInputs make_attack_inputs(const HostileOptions& options,
                                         hostile::Behaviour behaviour) {
  hostile::AttackInputs inputs{
      .target = {options.service_name, require_success(BuildId::from_hex(options.build_id))},
      .bug_id = require_success(BugId::from_hex(options.bug_id))};
  if (!options.session_directory.empty()) {
    inputs.forged_alerts = forge_exported_sessions(options);
    return inputs;
  }
  inputs.hanging_alerts = {make_forged_alert({{freight::build_hang_request()}})};
  scenario::SeededRandom random(options.seed, "forgeries");
  while (inputs.forged_alerts.size() < kForgedAlertCount) {
    inputs.forged_alerts.push_back(make_forged_alert(generate_benign_session(random)));
  }
  if (behaviour != hostile::Behaviour::FloodVariants) return inputs;
  for (std::size_t index = 0; index < std::max(options.variant_count, kMinValidAlertCount);
       ++index) {
    inputs.valid_alerts.push_back(make_alert(generate_numbered_variant(options.seed, index, 0)));
  }
  return inputs;
}

void run_hostile_peer(const HostileOptions& options) {
  const hostile::Behaviour behaviour =
      require_success(hostile::parse_behaviours(options.behaviour)).front();
  const HostIdentity identity =
      require_success(load_config(options.config_path).and_then(load_host_identity));
  asio::io_context io_context(1);
  std::optional<SocketTrickler> trickler;
  if (behaviour == hostile::Behaviour::Trickle) trickler.emplace(io_context);
  OverlayNetwork network(io_context, identity);
  hostile::HostileNode node(
      make_membership(*identity.roster), identity.index,
      std::make_shared<hostile::AttackInputs>(make_attack_inputs(options, behaviour)),
      options.seed * kMaxRosterHostCount + identity.index, network);
  TransportHandlers handlers{
      .on_connected = [&](HostIndex peer) { node.handle_connected(peer, get_current_time()); },
      .on_disconnected =
          [&](HostIndex peer, const std::string& /*reason*/) {
            node.handle_disconnected(peer, get_current_time());
          },
      .on_message =
          [&](HostIndex peer, ByteView message) {
            node.handle_message(peer, message, get_current_time());
          },
      .on_datagram =
          [&](std::optional<HostIndex> sender, ByteView payload) {
            node.handle_datagram(sender, payload, get_current_time());
          }};
  require_success(
      network.start(std::move(handlers), [&] { node.handle_timer(get_current_time()); }));
  node.start(get_current_time());

  asio::posix::stream_descriptor standard_input(io_context, STDIN_FILENO);
  standard_input.async_wait(asio::posix::stream_descriptor::wait_read,
                            [&](std::error_code /*error*/) {
                              if (trickler) trickler->start_trickling();
                              node.activate(behaviour, get_current_time());
                            });
  io_context.run();
}

}  // namespace
}  // namespace tocsin::drill

int main(int argument_count, char** arguments) {
  tocsin::drill::HostileOptions options;
  CLI::App parser(
      "A hostile peer for `tocsin drill`. It turns hostile when its standard input ends.");
  parser.add_option("--config", options.config_path, "The host's tocsin.toml")->required();
  parser.add_option("--behaviour", options.behaviour, "Name of the hostile behaviour")->required();
  parser.add_option("--service", options.service_name, "Name of the toy's service");
  parser.add_option("--sessions", options.session_directory,
                    "The toy's exported sessions, unless it is freight");
  parser.add_option("--build-id", options.build_id, "ID of the vulnerable toy build")->required();
  parser.add_option("--bug-id", options.bug_id, "Filter ID of the toy's first bug")->required();
  parser.add_option("--seed", options.seed, "Seed of the drill");
  parser.add_option("--variants", options.variant_count, "Number of the drill's variants");
  if (const auto status = tocsin::parse_command_line(parser, argument_count, arguments))
    return *status;
  std::signal(SIGPIPE, SIG_IGN);
  tocsin::raise_descriptor_limit();
  try {
    tocsin::drill::run_hostile_peer(options);
  } catch (const std::exception& error) {
    std::cerr << "tocsin-hostile: " << error.what() << '\n';
    return 1;
  }
}
