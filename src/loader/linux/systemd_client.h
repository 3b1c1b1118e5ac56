#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/endpoint.h"
#include "platform/files.h"

struct sd_bus;

namespace tocsin {

struct UnitLocation {
  std::string name;  // With its suffix, and without an alias.
  // Relative to the cgroup mount. Where the unit runs, or will run once it starts.
  Path cgroup;
};

// The properties of org.freedesktop.systemd1(5) that describe a service's current or last run.
struct UnitRun {
  std::string active_state;
  std::string result;
  bool has_job = false;
  std::uint32_t main_process_id = 0;
  std::uint32_t max_stored_descriptor_count = 0;
  // Of CLOCK_MONOTONIC: when the unit last left the inactive state, and the active one.
  std::uint64_t start_time_us = 0;
  std::uint64_t stop_time_us = 0;
  std::uint64_t main_exit_time_us = 0;  // 0 without a main process.
};

struct ActivatedSocket {
  Protocol protocol = Protocol::Tcp;
  Endpoint endpoint;
  // What a client starts. For Accept=yes, which starts a unit for each client, their template.
  std::string unit;
  // With Accept=yes, as in NetworkAttachment.
  std::uint32_t max_connection_count = 0;
  std::uint32_t max_connections_per_minute = 0;
};

// A connection to systemd over its private socket, which needs root but no D-Bus daemon. Every
// method blocks until systemd replies. Not thread-safe.
class SystemdClient {
 public:
  [[nodiscard]] static Result<SystemdClient> connect();

  // `name` ends with .service, .scope or .socket. A template's cgroup is the slice of its
  // instances.
  [[nodiscard]] Result<UnitLocation> locate_unit(const std::string& name);
  [[nodiscard]] Result<std::string> get_service_type(const std::string& name);
  // Whether systemd has loaded that file for the unit.
  [[nodiscard]] Result<bool> has_drop_in(const std::string& name, const Path& path);
  // Changes with each `systemctl daemon-reload`. Of CLOCK_MONOTONIC.
  [[nodiscard]] Result<std::uint64_t> get_load_time_us();
  // Also through other units.
  [[nodiscard]] Result<bool> is_ordered_before(const std::string& name,
                                               const std::string& other_name);
  [[nodiscard]] Result<UnitRun> describe_run(const std::string& name);
  // The IP addresses of the socket units that start the unit, whether or not they listen now.
  [[nodiscard]] Result<std::vector<ActivatedSocket>> list_unit_sockets(const std::string& name);
  // Those of all active socket units.
  [[nodiscard]] Result<std::vector<ActivatedSocket>> list_active_sockets();
  // If the unit is active, its earlier starts no longer count against its start limit.
  [[nodiscard]] Result<> reset_start_count(const std::string& name);
  // Queues a start if an active socket unit triggers the unit.
  [[nodiscard]] Result<> activate_unit(const std::string& name);
  // Queues the restart, which does not count against the unit's start limit.
  [[nodiscard]] Result<> restart_unit(const std::string& name);
  // `systemctl daemon-reload`.
  [[nodiscard]] Result<> reload_units();

 private:
  struct BusCloser {
    void operator()(sd_bus* bus) const;
  };

  [[nodiscard]] Result<std::string> get_property(const std::string& object_path,
                                                 const char* interface, const char* name);
  [[nodiscard]] Result<std::vector<std::string>> get_related_units(const std::string& name,
                                                                   const char* relation);
  [[nodiscard]] Result<> append_sockets(const std::string& socket_unit,
                                        std::vector<ActivatedSocket>& sockets);
  template <typename... Arguments>
  [[nodiscard]] Result<> call_manager(const char* method, const char* signature,
                                      Arguments... arguments);

  std::unique_ptr<sd_bus, BusCloser> bus_;
};

}  // namespace tocsin
