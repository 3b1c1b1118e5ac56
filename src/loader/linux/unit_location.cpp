#include "loader/linux/unit_location.h"

#include "common/template_unit.h"
#include "loader/linux/control_group.h"
#include "loader/linux/systemd_client.h"

namespace tocsin {

Result<> locate_attachment(const std::string& unit_name, loader_wire::Attachment& record) {
  TOCSIN_ASSIGN_OR_RETURN(systemd, SystemdClient::connect());
  TOCSIN_ASSIGN_OR_RETURN(unit, systemd.locate_unit(unit_name));
  TOCSIN_ASSIGN_OR_RETURN(sockets, systemd.list_unit_sockets(unit.name));
  TOCSIN_ASSIGN_OR_RETURN(mount_point, find_cgroup_mount());
  if (is_template_unit(unit.name)) {
    if (sockets.empty()) {
      return make_error("unit={} has no socket unit with Accept=yes; name an instance", unit.name);
    }
    // The default is system-PREFIX.slice, with the prefix escaped. Others can hold further units.
    const std::string slice = unit.cgroup.filename();
    const std::string prefix = get_template_prefix(unit.name);
    if (!slice.starts_with("system-" + prefix.substr(0, prefix.find_first_of("-\\"))))
      return make_error("unit={} has Slice={}, but needs its default slice", unit.name, slice);
  }
  record.set_unit(unit.name);
  record.set_cgroup_directory(mount_point / unit.cgroup);
  // systemd knows a socket unit only once it has loaded it, so an empty list is no news.
  if (!sockets.empty()) record.clear_activated_ports();
  for (const ActivatedSocket& socket : sockets) {
    loader_wire::ActivatedPort& port = *record.add_activated_ports();
    port.set_is_udp(socket.protocol == Protocol::Udp);
    port.set_address(socket.endpoint.address);
    port.set_port(socket.endpoint.port);
    port.set_max_connection_count(socket.max_connection_count);
    port.set_max_connections_per_minute(socket.max_connections_per_minute);
  }
  return {};
}

}  // namespace tocsin
