// `tocsin service discover` and `tocsin service adopt` for the service control manager.
#include <fmt/format.h>

#include "adoption/windows/adoption.h"
#include "cli/agent_client.h"
#include "cli/command_groups.h"
#include "cli/text_output.h"
#include "config/applied_policy.h"

namespace tocsin {
namespace {

using nlohmann::json;

struct AdoptOptions : AgentCommandOptions {
  std::string windows_service;
  std::string mode_name;
  AdoptionChoices choices;
  bool selects_all = false;
  bool should_apply = false;
  bool should_undo = false;
};

Result<json> query_status(const AgentCommandOptions& options) {
  return query_agent(options, {{"command", "status"}});
}

// Returns "" once the agent serves the service.
std::string find_attachment_error(const Result<json>& status, const std::string& service_name) {
  if (!status) return status.error().message;
  for (const json& service : status->at("services")) {
    if (service.at("name") != service_name) continue;
    return service.at(service.at("running") == true ? "listener_error" : "stop_reason");
  }
  return "the agent does not have it";
}

bool is_adopted(const DiscoveredService& service) { return service.has_table || service.is_hosted; }

// The configuration of a new host is incomplete, and counts as empty.
Result<json> describe_services(const AgentCommandOptions& options) {
  const Result<Config> config = load_config_with_policy(options.config_path);
  if (!config) fmt::print(stderr, "No service counts as protected: {}\n", config.error().message);
  TOCSIN_ASSIGN_OR_RETURN(services, discover_windows_services(config.value_or(Config())));
  const Result<json> status = query_status(options);
  json rows = json::array();
  for (const DiscoveredService& service : services) {
    if (service.ports.empty() && !is_adopted(service)) continue;
    json ports = json::array();
    for (const auto& [protocol, listen] : service.ports)
      ports.push_back({{"protocol", to_string(protocol)},
                       {"listen", to_string(listen)},
                       {"port", listen.port}});
    const ServiceConfig* table =
        config ? find_service_table(*config, service.windows_service) : nullptr;
    rows.push_back(
        {{"name", service.name},
         {"windows_service", service.windows_service},
         {"program", service.program},
         {"ports", ports},
         {"mode", table != nullptr ? to_string(table->guard.mode) : ""},
         {"is_protected", table != nullptr && find_attachment_error(status, service.name).empty()},
         {"refusal", service.refusal}});
  }
  return rows;
}

Result<> show_services(const AgentCommandOptions& options) {
  return print_report(options, describe_services(options), [](json rows) {
    for (json& row : rows) {
      std::set<std::string> ports;
      for (const json& port : row.at("ports"))
        ports.insert(port.at("port").dump() + '/' + port.at("protocol").get<std::string>());
      row["ports"] = fmt::to_string(fmt::join(ports, " "));
    }
    print_table(rows, {{"NAME", "name"},
                       {"PROTECTED", "is_protected"},
                       {"MODE", "mode"},
                       {"WINDOWS SERVICE", "windows_service"},
                       {"PORTS", "ports"},
                       {"CANNOT BE ADOPTED", "refusal"}});
  });
}

// Returns the service's report.
Result<json> change_service(const AdoptOptions& options, const DiscoveredService& service) {
  const AdoptionContext context{
      std::filesystem::absolute(options.config_path),
      [&] { return query_status(options).has_value(); },
      [&] {
        return query_agent(options, {{"command", "reload"}}).map([](const json&) {});
      },
      [&](const std::string& name) { return find_attachment_error(query_status(options), name); }};
  if (options.should_undo) {
    TOCSIN_RETURN_IF_ERROR(undo_adoption(service, context));
    return json{{"windows_service", service.windows_service}, {"undone", true}};
  }
  AdoptionChoices choices = options.choices;
  if (!options.mode_name.empty()) choices.mode = parse_guard_mode(options.mode_name).value();
  TOCSIN_ASSIGN_OR_RETURN(plan, plan_adoption(service, choices, context.config_path));
  if (options.should_apply) TOCSIN_RETURN_IF_ERROR(apply_adoption(plan, context));
  return json{{"windows_service", plan.windows_service},
              {"service", plan.service_name},
              {"service_table", plan.service_table},
              {"image_path", plan.image_path != plan.previous_image_path ? plan.image_path : ""},
              {"applied", options.should_apply},
              {"changed", options.should_apply && plan.has_changes()}};
}

void print_change(const json& report) {
  const auto get_text = [&](const char* key) { return make_printable(report.value(key, "")); };
  const std::string name = get_text("windows_service");
  if (report.contains("error")) return;
  if (report.contains("skipped")) return fmt::print("Skipped {}: {}.\n", name, get_text("skipped"));
  if (report.contains("undone")) return fmt::print("{} is not adopted any more.\n", name);
  const std::string table = report.at("service_table");
  if (table.empty() && get_text("image_path").empty())
    return fmt::print("{} is already adopted as {}.\n", name, get_text("service"));
  fmt::print("{}ImagePath of {}: {}\n", table, name, get_text("image_path"));
  fmt::print(
      "Its clients reach it only while the agent runs, and it sees them all as loopback clients.\n"
      "Windows Firewall applies the rules for tocsin-guard.exe to them, not the service's own.\n");
  if (report.at("applied") == true) {
    fmt::print("Applied. Use the service once, then run: tocsin service test {}\n",
               get_text("service"));
  } else {
    fmt::print("Nothing has changed. --apply makes these changes, and restarts the service.\n");
  }
}

// One service's failure does not keep the others unprotected.
Result<> change_all_services(const AdoptOptions& options,
                             const std::vector<DiscoveredService>& services) {
  json reports = json::array();
  std::vector<std::string> errors;
  for (const DiscoveredService& service : services) {
    if (!is_adopted(service) && (options.should_undo || service.ports.empty())) continue;
    json report{{"windows_service", service.windows_service}};
    if (!options.should_undo && !service.refusal.empty()) {
      report["skipped"] = service.refusal;
    } else if (const Result<json> result = change_service(options, service)) {
      report = *result;
    } else {
      report["error"] = errors.emplace_back(result.error().message);
    }
    if (!options.is_json) print_change(report);
    reports.push_back(std::move(report));
  }
  if (options.is_json) print_json(reports);
  if (errors.empty()) return {};
  return make_error("{} of {} services failed:\n{}", errors.size(), reports.size(),
                    fmt::join(errors, "\n"));
}

Result<> run_adoption(const AdoptOptions& options) {
  if (!options.selects_all && options.windows_service.empty())
    return make_error("name a Windows service, or give --all");
  TOCSIN_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  TOCSIN_ASSIGN_OR_RETURN(services, discover_windows_services(config));
  if (options.selects_all) return change_all_services(options, services);
  for (const DiscoveredService& service : services) {
    if (is_same_service(service.windows_service, options.windows_service))
      return print_report(options, change_service(options, service), print_change);
  }
  return make_error("windows_service={} is not installed", escape_bytes(options.windows_service));
}

}  // namespace

void add_adopt_command(CLI::App& service_group) {
  add_agent_command(service_group, "discover",
                    "List the Windows services that listen, and whether they are protected",
                    show_services);
  auto [parser, options] = add_agent_command(
      service_group, "adopt", "Show, apply or undo the settings that protect a Windows service",
      run_adoption);
  parser.add_option("service", options.windows_service, "Its name, as `sc query` shows it")
      ->check(reject_empty_value);
  parser.add_option("--name", options.choices.service_name,
                    "The name in alerts; default: that name in lower case");
  parser.add_flag("--all", options.selects_all, "Every service that `service discover` lists")
      ->excludes("service", "--name");
  parser.add_option("--mode", options.mode_name, "Default: observe")
      ->check(CLI::IsMember({"observe", "enforce"}));
  parser.add_option("--allow", options.choices.allowed_networks, "Serve only these networks")
      ->delimiter(',')
      ->allow_extra_args(false);
  CLI::Option* const apply = parser.add_flag("--apply", options.should_apply,
                                             "Write the settings, and restart the service");
  parser.add_flag("--undo", options.should_undo, "Remove them, and restart the service")
      ->excludes(apply);
}

}  // namespace tocsin
