#include <nlohmann/json.hpp>
#include <thread>

#include "adoption/linux/adoption.h"
#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAttachmentTimeout = 20s;

struct AdoptOptions : AgentCommandOptions {
  std::string unit_name;
  std::string mode_name;
  AdoptionChoices choices;
  bool should_apply = false;
  bool should_undo = false;
};

// Returns "" once the service is attached.
std::string find_attachment_error(const nlohmann::json& status, const std::string& service_name) {
  for (const nlohmann::json& service : status.at("services")) {
    if (service.at("name") != service_name) continue;
    return service.at(service.at("running") == true ? "listener_error" : "stop_reason");
  }
  return "the agent does not have it";
}

Result<> wait_until_attached(const AdoptOptions& options, const std::string& service_name) {
  const TimePoint deadline = get_current_time() + kAttachmentTimeout;
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(status, query_agent(options, {{"command", "status"}}));
    const std::string reason = find_attachment_error(status, service_name);
    if (reason.empty()) return {};
    if (get_current_time() >= deadline)
      return make_error("service={} is not attached: {}", service_name, escape_bytes(reason, 1024));
    std::this_thread::sleep_for(20ms);
  }
}

void print_plan(const AdoptOptions& options, const AdoptionPlan& plan) {
  if (options.is_json) {
    return print_json({{"unit", plan.unit_name},
                       {"service", plan.service_name},
                       {"service_table", plan.service_table},
                       {"applied", options.should_apply},
                       {"changed", options.should_apply && !plan.service_table.empty()}});
  }
  if (plan.service_table.empty())
    return fmt::print("{} is already adopted as {}.\n", plan.unit_name, plan.service_name);
  fmt::print("# {}\n{}\n", options.config_path, plan.service_table);
  if (options.should_apply) {
    fmt::print("Applied. Use the service once, then run: tocsin service test {}\n",
               plan.service_name);
  } else {
    fmt::print("Nothing has changed. --apply writes this table; the unit keeps running.\n");
  }
}

Result<> adopt_unit(const AdoptOptions& options) {
  const AdoptionContext context{
      std::filesystem::absolute(options.config_path),
      [&] {
        return query_agent(options, {{"command", "reload"}}).map([](const nlohmann::json&) {});
      },
      std::bind_front(wait_until_attached, options),
      [&] {
        return query_agent(options, {{"command", "status"}}).has_value();
      }};
  if (options.should_undo) {
    TOCSIN_ASSIGN_OR_RETURN(unit_name, undo_adoption(options.unit_name, context));
    return print_report(
        options, nlohmann::json{{"unit", unit_name}, {"undone", true}},
        [&](const nlohmann::json&) { fmt::print("{} runs without Tocsin.\n", unit_name); });
  }
  AdoptionChoices choices = options.choices;
  if (!options.mode_name.empty()) choices.mode = parse_guard_mode(options.mode_name).value();
  TOCSIN_ASSIGN_OR_RETURN(plan, plan_adoption(options.unit_name, choices, context.config_path));
  if (options.should_apply) TOCSIN_RETURN_IF_ERROR(apply_adoption(plan, context));
  print_plan(options, plan);
  return {};
}

}  // namespace

void add_adopt_command(CLI::App& service_group) {
  auto [parser, options] = add_agent_command(
      service_group, "adopt",
      "Show, apply or undo the settings that protect a running systemd unit", adopt_unit);
  parser.add_option("unit", options.unit_name, "The unit")->required()->check(reject_empty_value);
  parser.add_option("--name", options.choices.service_name,
                    "The service's name; default: the unit's");
  parser.add_option("--mode", options.mode_name, "Default: observe")
      ->check(CLI::IsMember({"observe", "enforce"}));
  parser.add_option("--allow", options.choices.allowed_networks, "Serve only these networks")
      ->delimiter(',')
      ->allow_extra_args(false);
  CLI::Option* const apply = parser.add_flag("--apply", options.should_apply,
                                             "Write the settings, and attach to the unit");
  parser.add_flag("--undo", options.should_undo, "Remove them, and detach")->excludes(apply);
}

}  // namespace tocsin
