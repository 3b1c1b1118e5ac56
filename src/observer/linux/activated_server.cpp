#include "observer/linux/activated_server.h"

#include "common/template_unit.h"
#include "observer/linux/listener_selection.h"
#include "observer/linux/unit_command.h"
#include "sandbox/linux/spec/replica_spec.h"
#include "sandbox/linux/spec/start_probe.h"

namespace tocsin {
namespace {

constexpr int kSystemdProcessId = 1;

}  // namespace

Result<ServerSnapshot> describe_activated_server(const std::string& unit_name,
                                                 const SupervisorSettings& settings) {
  TOCSIN_ASSIGN_OR_RETURN(unit, read_activated_unit(unit_name));
  TOCSIN_ASSIGN_OR_RETURN(listeners,
                          select_listeners(unit.sockets, settings, read_ephemeral_ports()));
  ServerSnapshot server{.process_id = kSystemdProcessId,
                        .launch = {{kActivatorPath, {kActivatorPath}},
                                   unit.command.working_directory,
                                   unit.identity.user_id,
                                   unit.identity.group_id},
                        .mapped_code = {{kActivatorPath, kActivatorPath}},
                        .identity = unit.identity,
                        .listed_files = {unit.command.program}};
  auto& [program, arguments, environment] = server.launch.command;
  if (is_template_unit(unit_name)) arguments.emplace_back(kAcceptOption);
  if (listeners.front().protocol == Protocol::Udp) arguments.emplace_back("--datagram");
  if (unit.uses_standard_input) arguments.emplace_back("--inetd");
  for (const auto& [protocol, endpoint, task_id] : listeners) {
    server.listeners.push_back({endpoint.address, endpoint, protocol});
    if (protocol != listeners.front().protocol) continue;  // All its sockets have one type.
    // It refuses IPv6 without /proc/net/if_inet6, which a replica lacks.
    arguments.push_back(fmt::format("--listen=0.0.0.0:{}", endpoint.port));
  }
  environment = {kDefaultUnitPath, kLiteralCommandVariable, "SYSTEMD_LOG_LEVEL=warning"};
  for (const std::string& variable : unit.command.environment) {
    set_variable(environment, variable);
    arguments.push_back("--setenv=" + variable.substr(0, variable.find('=')));
  }
  arguments.emplace_back("--setenv=LD_PRELOAD");  // Runtime hooks may set it in replicas.
  // It would look for the program in PATH by its first argument.
  arguments.insert(arguments.end(), {"--", unit.command.program});
  arguments.insert(arguments.end(), unit.command.arguments.begin() + 1,
                   unit.command.arguments.end());
  return server;
}

}  // namespace tocsin
