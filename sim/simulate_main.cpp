#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "scenario/command_line.h"
#include "scenario/summary.h"
#include "sim/outbreak.h"

namespace tocsin::sim {
namespace {

using scenario::add_duration_option;

void add_network_options(CLI::App& parser, NetworkSettings& network) {
  add_duration_option(parser, "--lan-round-trip", network.lan_round_trip,
                      "Round trip inside a site");
  scenario::add_share_option(parser, "--loss", network.wan_loss, "The same as --wan-loss");
  scenario::add_share_option(parser, "--lan-loss", network.lan_loss, "Packets lost inside a site");
  parser.add_flag_callback(
      "--tuned-tcp", [&network] { network.tcp = kTunedTcpTimers; },
      "Use the retransmission timeouts that agents get on Linux 6.15 and later");
}

void apply_wan_options(const scenario::WanOptions& wan, OutbreakOptions& options) {
  NetworkSettings& network = options.world.network;
  network.wan_megabits_per_second = wan.get_rate_mbit();
  network.wan_round_trip = wan.round_trip.value_or(network.wan_round_trip);
  network.wan_loss = std::max(network.wan_loss, wan.loss_share);
  options.scan_load = wan.scan_load;
}

void add_cost_options(CLI::App& parser, CostModel& costs) {
  add_duration_option(parser, "--detection-cost", costs.detection,
                      "CPU time from a trigger to its proof");
  add_duration_option(parser, "--restart-cost", costs.restart,
                      "CPU time to restart the service or replace replicas after a trigger");
  add_duration_option(parser, "--check-cost", costs.check, "CPU time of one check");
  add_duration_option(parser, "--check-padding", costs.check_padding,
                      "Waiting time added to each check");
  add_duration_option(parser, "--derivation-cost", costs.derivation, "CPU time to derive a filter");
  add_duration_option(parser, "--fsync-time", costs.fsync, "Waiting time to save a filter");
  add_duration_option(parser, "--message-cost", costs.message,
                      "CPU time to send or receive a message");
  add_duration_option(parser, "--datagram-cost", costs.datagram,
                      "CPU time to send or receive a datagram");
  add_duration_option(parser, "--handshake-cost", costs.handshake,
                      "CPU time of a handshake, for each side");
  add_duration_option(parser, "--refutation-cost", costs.refutation,
                      "CPU time added to the check of a forgery that runs to completion");
  add_duration_option(parser, "--hang-cost", costs.check_timeouts[0],
                      "CPU time added to the first check of a forgery that hangs");
  add_duration_option(parser, "--installation-cost", costs.installation,
                      "CPU time to enforce and save a filter");
  add_duration_option(parser, "--tunnel-cost", costs.tunnel,
                      "CPU time added to --message-cost between machines");
}

void add_machine_options(CLI::App& parser, MachineSettings& machines) {
  CLI::Option* shared_cores =
      parser
          .add_option("--shared-cores", machines.core_count,
                      "Cores of each machine, which its hosts share (default: a machine per host)")
          ->check(CLI::Range(1, 100'000));
  parser.add_option("--machine-count", machines.machine_count, "Machines, in equal groups by site")
      ->check(CLI::Range(1, 65'535))
      ->needs(shared_cores)
      ->capture_default_str();
  parser
      .add_option(
          "--slowest-machine", machines.max_cost_factor,
          "Factor on the slowest machine's CPU times; the others lie evenly between it and 1")
      ->check(CLI::Range(1.0, 1000.0))
      ->needs(shared_cores)
      ->capture_default_str();
}

void add_overlay_options(CLI::App& parser, overlay::Settings& settings) {
  parser.add_option("--neighbours", settings.neighbour_count, "Flood links inside a site")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  parser
      .add_option("--site-wan-links", settings.site_wan_link_count,
                  "Copies that a site sends at once")
      ->check(CLI::Range(1, 100'000))
      ->capture_default_str();
  parser
      .add_option("--max-wan-push-bytes", settings.max_wan_push_bytes,
                  "Larger alerts cross the WAN by announce-then-fetch")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  parser.add_flag("--forward-first,!--verify-first", settings.forwards_before_verifying,
                  "Pass alerts on while their check is slow (default), or only after it");
}

void add_run_options(CLI::App& parser, OutbreakOptions& options) {
  parser.add_option("--alert-bytes", options.session_bytes, "Size of a trigger")
      ->check(CLI::Range(std::size_t{1}, kMaxSessionBytes))
      ->capture_default_str();
  add_duration_option(parser, "--duration", options.min_duration,
                      "Minimum simulated time after the first trigger");
  add_duration_option(parser, "--timeout", options.timeout,
                      "Simulated time after which unprotected hosts count as missed");
  parser.add_flag("--natural-detection", options.uses_natural_detection,
                  "Start when the worm first probes a detecting host, not after --detection-delay");
  parser.add_flag("--equal-sites", options.has_equal_sites, "Give every site the same size")
      ->excludes("--origin-site-hosts");
  parser
      .add_option("--site-machines", options.site_machine_counts,
                  "Machines of each site, with commas")
      ->check(CLI::Range(1, 65'535))
      ->delimiter(',')
      ->take_all()
      ->needs("--shared-cores")
      ->excludes("--machine-count", "--sites");
  CLI::Option* power_cut = parser.add_option("--power-cut-site", options.power_cut_site,
                                             "Index of a site that loses power");
  add_duration_option(parser, "--power-cut-delay", options.power_cut_delay,
                      "Time from the first trigger to the power cut")
      ->needs(power_cut);
  add_duration_option(parser, "--power-cut-duration", options.power_cut_duration,
                      "Time without power")
      ->needs(power_cut);
  parser
      .add_option("--max-exact-hosts", options.max_exact_host_count,
                  "Larger fleets run in steps of 80 ms outside the reported interval")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  options.world.thread_count = std::max(1U, std::thread::hardware_concurrency());
  parser.add_option("--threads", options.world.thread_count, "Does not affect the results")
      ->check(CLI::Range(1, 1024));
}

int run_command(int argument_count, char** arguments) {
  CLI::App parser("Simulate an outbreak, with the production overlay code on every host",
                  "tocsin simulate");
  parser.option_defaults()->take_last();
  OutbreakOptions options;
  scenario::add_scenario_options(parser, options.scenario);
  add_network_options(parser, options.world.network);
  scenario::WanOptions wan;
  scenario::add_wan_options(parser, wan);
  add_cost_options(parser, options.world.costs);
  add_machine_options(parser, options.world.machines);
  add_overlay_options(parser, options.world.overlay);
  add_run_options(parser, options);
  parser.set_config("--options-file", "", "TOML file of options; the command line overrides it");
  parser.allow_config_extras(CLI::config_extras_mode::error);
  if (const auto status = tocsin::parse_command_line(parser, argument_count, arguments))
    return *status;
  apply_wan_options(wan, options);

  const Result<nlohmann::json> report = simulate_outbreak(options);
  if (!report) {
    fmt::print(stderr, "tocsin simulate: {}\n", report.error().message);
    return EXIT_FAILURE;
  }
  if (options.scenario.is_json) {
    fmt::print("{}\n", report->dump());
  } else {
    fmt::print("Simulation of {} hosts\n{}", options.scenario.host_count,
               scenario::format_summary(*report));
  }
  // The control run is expected to miss hosts.
  return report->at("passed") == true || options.scenario.is_flooding_disabled ? EXIT_SUCCESS
                                                                               : EXIT_FAILURE;
}

}  // namespace
}  // namespace tocsin::sim

// Options of jemalloc: use huge pages, and never return memory, which would interrupt every thread.
const char* malloc_conf = "thp:always,dirty_decay_ms:-1,oversize_threshold:0";

int main(int argc, char** argv) { return tocsin::sim::run_command(argc, argv); }
