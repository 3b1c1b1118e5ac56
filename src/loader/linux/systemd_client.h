#pragma once

#include <memory>
#include <string>

#include "platform/files.h"

struct sd_bus;

namespace tocsin {

struct UnitLocation {
  std::string name;  // With its suffix, and without an alias.
  // Relative to the cgroup mount. Where the unit runs, or will run once it starts.
  Path cgroup;
};

// A connection to systemd over its private socket, which needs root but no D-Bus daemon. Every
// method blocks until systemd replies. Not thread-safe.
class SystemdClient {
 public:
  [[nodiscard]] static Result<SystemdClient> connect();

  // `name` ends with .service or .scope.
  [[nodiscard]] Result<UnitLocation> locate_unit(const std::string& name);
  [[nodiscard]] Result<std::string> get_service_type(const std::string& name);
  // If the unit is active, its earlier starts no longer count against its start limit.
  [[nodiscard]] Result<> reset_start_count(const std::string& name);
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
  template <typename... Arguments>
  [[nodiscard]] Result<> call_manager(const char* method, const char* signature,
                                      Arguments... arguments);

  std::unique_ptr<sd_bus, BusCloser> bus_;
};

}  // namespace tocsin
