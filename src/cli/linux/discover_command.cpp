#include "cli/linux/discover_command.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "adoption/linux/service_list.h"
#include "cli/agent_client.h"
#include "cli/text_output.h"
#include "config/applied_policy.h"

namespace tocsin {
namespace {

void print_services(nlohmann::json services) {
  for (nlohmann::json& service : services) {
    std::set<std::string> ports;
    for (const nlohmann::json& port : service.at("ports"))
      ports.insert(
          fmt::format("{}/{}", port.at("port").get<int>(), port.at("protocol").get<std::string>()));
    service["ports"] = fmt::to_string(fmt::join(ports, " "));
    if (service.value("unit", "").empty()) service["unit"] = service.at("cgroup");
  }
  print_table(services, {{"NAME", "name"},
                         {"PROTECTED", "is_protected"},
                         {"MODE", "mode"},
                         {"UNIT OR CGROUP", "unit"},
                         {"PORTS", "ports"}});
}

Result<> show_services(const AgentCommandOptions& options) {
  return print_report(options, discover_host_services(options), print_services);
}

}  // namespace

Result<nlohmann::json> discover_host_services(const AgentCommandOptions& options) {
  const Result<nlohmann::json> status = query_agent(options, {{"command", "status"}});
  const Result<Config> config = load_config_with_policy(options.config_path);
  // It is the first command on a new host, whose configuration is incomplete.
  if (!config) {
    if (options.config_path != get_default_config_path() || status) return forward_error(config);
    fmt::print(stderr, "No service counts as protected: {}\n", config.error().message);
  }
  return discover_services(config.value_or(Config()),
                           status ? status->at("services") : nlohmann::json::array());
}

void add_discover_command(CLI::App& service_group) {
  add_agent_command(service_group, "discover",
                    "List what listens on this machine, and whether it is protected",
                    show_services);
}

}  // namespace tocsin
