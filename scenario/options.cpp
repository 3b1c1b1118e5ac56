#include "scenario/options.h"

#include <CLI/CLI.hpp>

namespace tocsin::scenario {
namespace {

constexpr int kMaxHostCount = 250'000;
constexpr int kMaxSiteCount = 10'000;
constexpr int kMaxVariantCount = 100'000;

template <typename Value>
CLI::Option* add_parsed_duration(CLI::App& parser, const std::string& name, Value& value,
                                 const std::string& description) {
  const auto store_duration = [name, &value](const std::string& text) {
    const Result<Duration> duration = parse_duration(text);
    if (!duration) {
      throw CLI::ValidationError(name, duration.error().message);
    }
    value = *duration;
  };
  return parser.add_option_function<std::string>(name, store_duration, description)
      ->type_name("DURATION");
}

void add_fleet_options(CLI::App& parser, ScenarioOptions& options) {
  parser.add_option("--hosts", options.host_count, "Number of hosts")
      ->check(CLI::Range(1, kMaxHostCount))
      ->capture_default_str();
  parser
      .add_option("--sites", options.site_count,
                  "Number of sites, of uneven size (default: one per 12 hosts, at most 8)")
      ->check(CLI::Range(1, kMaxSiteCount));
  parser.add_option("--seed", options.seed, "Seed of every random choice")->capture_default_str();
  add_share_option(parser, "--hostile", options.hostile_share,
                   "Hosts that turn hostile when the worm is released, clustered by site");
  parser.add_option("--behaviours", options.behaviours, "Comma-separated hostile behaviours")
      ->capture_default_str();
  add_share_option(parser, "--patched", options.patched_share,
                   "Honest hosts that run the patched build");
  parser.add_option("--patched-site", options.patched_site, "Index of a fully patched site");
  CLI::Option* origin_site = parser.add_option(
      "--origin-site-hosts", options.origin_site_host_count, "Size of the origin's site");
  parser
      .add_option("--origin-site-hostile", options.origin_site_hostile_count,
                  "Number of hostile hosts in the origin's site")
      ->needs(origin_site);
}

void add_worm_options(CLI::App& parser, ScenarioOptions& options) {
  parser.add_option("--infected", options.initial_infected_count, "Hosts infected at the release")
      ->check(CLI::Range(0, kMaxHostCount))
      ->capture_default_str();
  add_share_option(parser, "--detecting", options.detecting_share,
                   "Vulnerable hosts that a probe crashes instead of infecting");
  add_duration_option(parser, "--doubling-time", options.doubling_time,
                      "Doubling time of the worm at its release");
  add_duration_option(parser, "--detection-delay", options.detection_delay,
                      "Time from the worm's release to the first caught trigger");
  parser
      .add_option(
          "--detectors", options.detector_count,
          "Hosts that catch the first triggers, at the same instant and each its own variant")
      ->check(CLI::Range(1, kMaxVariantCount))
      ->capture_default_str();
  parser.add_option("--variants", options.variant_count, "Number of distinct triggers")
      ->check(CLI::Range(1, kMaxVariantCount))
      ->capture_default_str();
  add_duration_option(parser, "--variant-period", options.variant_period,
                      "Time over which further variants are sent to random vulnerable hosts");
  add_duration_option(parser, "--second-bug", options.second_bug_delay,
                      "Trigger a second bug this long after the first");
}

}  // namespace

CLI::Option* add_duration_option(CLI::App& parser, const std::string& name, Duration& value,
                                 const std::string& description) {
  return add_parsed_duration(parser, name, value, description)
      ->default_str(fmt::format("{}s", std::chrono::duration<double>(value).count()));
}

CLI::Option* add_duration_option(CLI::App& parser, const std::string& name,
                                 std::optional<Duration>& value, const std::string& description) {
  return add_parsed_duration(parser, name, value, description);
}

void add_share_option(CLI::App& parser, const std::string& name, double& value,
                      const std::string& description) {
  const auto store_share = [name, &value](double share) {
    if (std::isnan(share) || share < 0 || share > 1) {
      throw CLI::ValidationError(name, fmt::format("share={} is not in 0..1", share));
    }
    value = share;
  };
  parser.add_option_function<double>(name, store_share, description)
      ->type_name("SHARE")
      ->default_str(fmt::format("{}", value));
}

void add_wan_options(CLI::App& parser, WanOptions& options) {
  const auto make_range = [](double minimum, double maximum) {
    const auto reject_nan = [](const std::string& text) {
      return std::isnan(std::strtod(text.c_str(), nullptr)) ? "NaN is not in range" : "";
    };
    return CLI::Range(minimum, maximum) & CLI::Validator(reject_nan, "");
  };
  parser
      .add_option("--wan-mbit", options.rate_mbit,
                  "Mbit/s of each site's WAN link, each way, which queues 200 ms (default: 10000; "
                  "60 with --scan-load)")
      ->check(make_range(0.01, 1e6));
  add_duration_option(parser, "--wan-rtt,--wan-round-trip", options.round_trip,
                      "Round trip between sites, without queueing");
  add_share_option(parser, "--wan-loss", options.loss_share,
                   "Packets lost between sites, each way");
  parser
      .add_option("--scan-load", options.scan_load,
                  "Scan traffic into each site after the release, as a multiple of --wan-mbit")
      ->check(make_range(0, 10));
}

void add_scenario_options(CLI::App& parser, ScenarioOptions& options) {
  add_fleet_options(parser, options);
  add_worm_options(parser, options);
  parser.add_flag("--no-flood", options.is_flooding_disabled,
                  "Send no alerts between hosts: the control run");
  parser.add_flag("--json", options.is_json, "Print the result as JSON");
}

}  // namespace tocsin::scenario
