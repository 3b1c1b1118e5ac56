#include "discovery/linux/listening_services.h"

#include <algorithm>

#include "common/template_unit.h"
#include "common/text.h"
#include "loader/linux/control_group.h"
#include "loader/linux/systemd_client.h"
#include "observer/linux/cgroup_processes.h"
#include "observer/linux/listener_selection.h"
#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

std::string read_program_name(int process_id) {
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  std::string name = Path(read_task_link(process_id, "exe")).filename();
  if (name.ends_with(kDeletedSuffix)) name.resize(name.size() - kDeletedSuffix.size());
  return name;
}

bool descends_from_tocsin(int process_id) {
  for (; process_id > 0; process_id = read_status_number(process_id, "PPid")) {
    const std::string name = read_program_name(process_id);
    if (name == "tocsin" || name.starts_with("tocsin-")) return true;
  }
  return false;
}

// Returns the process's service without its ports. The cgroups below a unit's belong to that unit,
// except that a user's manager runs many services.
ListeningService identify_service(int process_id, const Path& cgroup_mount) {
  const Bytes text = read_file(fmt::format("/proc/{}/cgroup", process_id)).value_or("");
  ListeningService service{"", cgroup_mount};
  bool is_in_slice = true;
  for (const std::string& line : split_words(text, "\n")) {
    if (!line.starts_with("0::/")) continue;
    for (const std::string& name : split_words(line.substr(4), "/")) {
      service.cgroup_directory /= name;
      if (is_in_slice && (name.ends_with(".service") || name.ends_with(".scope")) &&
          !name.starts_with("user@")) {
        service.unit = name.substr(name.starts_with('_') ? 1 : 0);
        return service;
      }
      is_in_slice &= name.ends_with(".slice");
    }
  }
  return service;
}

void add_port(ListeningService& service, Protocol protocol, const Endpoint& endpoint) {
  if (std::ranges::count(service.ports, std::pair(protocol, endpoint)) == 0)
    service.ports.emplace_back(protocol, endpoint);
}

// By cgroup. Programs in the root cgroup are unrelated, so the second part is their name.
using ServiceMap = std::map<std::pair<Path, std::string>, ListeningService>;

void add_process_sockets(const Path& cgroup_mount, ServiceMap& services) {
  // One socket table describes the processes of one network namespace.
  std::map<std::pair<ServiceMap::key_type, std::string>, std::vector<ServiceProcess>> groups;
  for (const ServiceProcess& process : sample_processes(cgroup_mount)) {
    ListeningService service = identify_service(process.process_id, cgroup_mount);
    if (service.unit == "init.scope" || descends_from_tocsin(process.process_id)) continue;
    const ServiceMap::key_type key{
        service.cgroup_directory,
        service.cgroup_directory == cgroup_mount ? read_program_name(process.task_id) : ""};
    services.try_emplace(key, std::move(service));
    groups[{key, read_task_link(process.task_id, "ns/net")}].push_back(process);
  }
  const PortRange ephemeral_ports = read_ephemeral_ports();
  for (const auto& [group, processes] : groups) {
    ListeningService& service = services.at(group.first);
    std::vector<ListeningSocket> sockets = find_listening_sockets(processes);
    std::erase_if(sockets, [&](const ListeningSocket& socket) {
      return socket.protocol == Protocol::Udp &&
             is_udp_client_port(socket.endpoint.port, ephemeral_ports);
    });
    for (const ListeningSocket& socket : sockets)
      add_port(service, socket.protocol, socket.endpoint);
    const auto server = std::ranges::find_first_of(processes, sockets, {}, &ServiceProcess::task_id,
                                                   &ListeningSocket::task_id);
    if (server != processes.end() && service.program_name.empty())
      service.program_name = read_program_name(server->task_id);
  }
}

Result<> add_activated_sockets(const Path& cgroup_mount, ServiceMap& services) {
  if (!std::filesystem::exists("/run/systemd/system")) return {};  // As in sd_booted(3).
  TOCSIN_ASSIGN_OR_RETURN(systemd, SystemdClient::connect());
  TOCSIN_ASSIGN_OR_RETURN(sockets, systemd.list_active_sockets());
  for (const ActivatedSocket& socket : sockets) {
    const std::string& unit = socket.unit;
    TOCSIN_ASSIGN_OR_RETURN(location, systemd.locate_unit(unit));
    const Path directory = cgroup_mount / location.cgroup;
    // Templates can share a slice.
    ListeningService& service = services[{directory, is_template_unit(unit) ? unit : ""}];
    service.unit = location.name;
    service.cgroup_directory = directory;
    add_port(service, socket.protocol, socket.endpoint);
  }
  return {};
}

}  // namespace

Result<std::vector<ListeningService>> find_listening_services() {
  TOCSIN_ASSIGN_OR_RETURN(cgroup_mount, find_cgroup_mount());
  ServiceMap services_by_key;
  add_process_sockets(cgroup_mount, services_by_key);
  TOCSIN_RETURN_IF_ERROR(add_activated_sockets(cgroup_mount, services_by_key));
  std::vector<ListeningService> services;
  for (auto& [key, service] : services_by_key) {
    std::ranges::sort(service.ports, {}, [](const auto& port) {
      return std::tuple(port.first, port.second.port, port.second.address);
    });
    if (!service.ports.empty()) services.push_back(std::move(service));
  }
  return services;
}

}  // namespace tocsin
