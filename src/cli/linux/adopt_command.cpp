#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "adoption/linux/adoption.h"
#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/linux/discover_command.h"
#include "cli/text_output.h"
#include "common/stop_reasons.h"
#include "common/template_unit.h"
#include "config/applied_policy.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr Duration kAttachmentTimeout = 20s;
// Recording the build takes 30 s for a JVM on a busy host.
constexpr Duration kRecordingTimeout = 120s;

struct AdoptOptions : AgentCommandOptions {
  std::string unit_name;
  std::string mode_name;
  AdoptionChoices choices;
  bool selects_all = false;
  bool should_apply = false;
  bool should_undo = false;
};

// Returns "" once the service is attached.
std::string find_attachment_error(const json& status, const std::string& service_name) {
  for (const json& service : status.at("services")) {
    if (service.at("name") != service_name) continue;
    return service.at(service.at("running") == true ? "listener_error" : "stop_reason");
  }
  return "the agent does not have it";
}

Result<> wait_until_attached(const AdoptOptions& options, const std::string& service_name,
                             bool may_be_idle) {
  const TimePoint start_time = get_current_time();
  while (true) {
    TOCSIN_ASSIGN_OR_RETURN(status, query_agent(options, {{"command", "status"}}));
    const std::string reason = find_attachment_error(status, service_name);
    if (reason.empty() || (may_be_idle && reason == kNoProcessStopReason)) return {};
    if (get_current_time() - start_time >=
        (reason == kUnrecordedStopReason ? kRecordingTimeout : kAttachmentTimeout))
      return make_error("service={} is not attached: {}", service_name, escape_bytes(reason, 1024));
    std::this_thread::sleep_for(20ms);
  }
}

AdoptionContext make_context(const AdoptOptions& options) {
  return {std::filesystem::absolute(options.config_path),
          [&] {
            return query_agent(options, {{"command", "reload"}}).map([](const json&) {});
          },
          std::bind_front(wait_until_attached, options),
          [&] {
            return query_agent(options, {{"command", "status"}}).has_value();
          }};
}

// Returns the unit's report.
Result<json> change_unit(const AdoptOptions& options, const std::string& unit_name) {
  const AdoptionContext context = make_context(options);
  if (options.should_undo) {
    TOCSIN_ASSIGN_OR_RETURN(full_name, undo_adoption(unit_name, context));
    return json{{"unit", full_name}, {"undone", true}};
  }
  AdoptionChoices choices = options.choices;
  if (!options.mode_name.empty()) choices.mode = parse_guard_mode(options.mode_name).value();
  TOCSIN_ASSIGN_OR_RETURN(plan, plan_adoption(unit_name, choices, context.config_path));
  if (options.should_apply) TOCSIN_RETURN_IF_ERROR(apply_adoption(plan, context));
  json report{{"unit", plan.unit_name},
              {"service", plan.service_name},
              {"service_table", plan.service_table},
              {"applied", options.should_apply},
              {"changed", options.should_apply && !plan.service_table.empty()}};
  if (plan.policy_mode) report["policy_mode"] = to_string(*plan.policy_mode);
  return report;
}

void print_unit(const AdoptOptions& options, const json& report) {
  const auto get_text = [&](const char* key) { return make_printable(report.value(key, "")); };
  if (report.contains("error")) return;
  if (report.contains("skipped"))
    return fmt::print("Skipped {}: {}.\n", get_text("service"), get_text("skipped"));
  if (report.contains("undone")) return fmt::print("{} runs without Tocsin.\n", get_text("unit"));
  const std::string table = report.at("service_table");
  if (table.empty())
    return fmt::print("{} is already adopted as {}.\n", get_text("unit"), get_text("service"));
  fmt::print("# {}\n{}\n", options.config_path, table);
  if (report.contains("policy_mode"))
    fmt::print("The fleet's policy overrides that with mode = \"{}\".\n", get_text("policy_mode"));
  if (options.should_apply) {
    fmt::print("Applied. Use the service once, then run: tocsin service test {}\n",
               get_text("service"));
  } else {
    fmt::print("Nothing has changed. --apply writes this table; the unit keeps running.\n");
  }
}

// Returns "" for a service that --all adopts.
std::string find_skip_reason(const json& service) {
  const std::string unit = service.at("unit");
  const std::string cgroup = service.at("cgroup");
  if (cgroup.find("/user.slice/") != std::string::npos) return "it runs in a user's session";
  if (unit.empty()) return "it is no unit; give it a cgroup of its own, and a table with `cgroup`";
  if (service.value("program", "").empty() && !is_template_unit(unit) &&
      service.value("mode", "").empty())
    return "only its socket unit listens; start the service first";
  return "";
}

// Each entry has the key `unit`, and `skipped` if it stays as it is.
Result<json> list_all_units(const AdoptOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(config, load_config_with_policy(options.config_path));
  json reports = json::array();
  if (options.should_undo) {
    for (const ServiceConfig& service : config.services) {
      if (!service.target.unit.empty()) reports.push_back({{"unit", service.target.unit}});
    }
    return reports;
  }
  TOCSIN_ASSIGN_OR_RETURN(services, discover_host_services(options));
  for (const json& service : services) {
    const bool has_other_table =
        std::ranges::any_of(config.services, [&](const ServiceConfig& entry) {
          return service.at("name") == entry.name && entry.target.unit.empty();
        });
    if (has_other_table) continue;
    reports.push_back({{"unit", service.at("unit")}, {"service", service.at("name")}});
    if (const std::string reason = find_skip_reason(service); !reason.empty())
      reports.back()["skipped"] = reason;
  }
  return reports;
}

// One unit's failure does not keep the others unprotected.
Result<> change_all_units(AdoptOptions options) {
  TOCSIN_ASSIGN_OR_RETURN(reports, list_all_units(options));
  std::vector<std::string> errors;
  for (json& report : reports) {
    if (!report.contains("skipped")) {
      options.choices.service_name = report.value("service", "");
      const Result<json> result = change_unit(options, report.at("unit"));
      report.update(result ? *result : json{{"error", result.error().message}});
      if (!result) {
        errors.push_back(fmt::format("{}: {}", escape_bytes(report.at("unit").get<std::string>()),
                                     result.error().message));
      }
    }
    if (!options.is_json) print_unit(options, report);
  }
  if (options.is_json) print_json(reports);
  if (errors.empty()) return {};
  return make_error("{} of {} units failed:\n{}", errors.size(), reports.size(),
                    fmt::join(errors, "\n"));
}

Result<> run_adoption(const AdoptOptions& options) {
  if (options.selects_all) return change_all_units(options);
  if (options.unit_name.empty()) return make_error("name a unit, or give --all");
  return print_report(options, change_unit(options, options.unit_name),
                      std::bind_front(print_unit, options));
}

}  // namespace

void add_adopt_command(CLI::App& service_group) {
  auto [parser, options] = add_agent_command(
      service_group, "adopt",
      "Show, apply or undo the settings that protect a running systemd unit", run_adoption);
  parser.add_option("unit", options.unit_name, "The unit")->check(reject_empty_value);
  parser.add_option("--name", options.choices.service_name,
                    "The service's name; default: the unit's");
  parser.add_flag("--all", options.selects_all, "Every unit that `service discover` lists")
      ->excludes("unit", "--name");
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
