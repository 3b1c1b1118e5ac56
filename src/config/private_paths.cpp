#include "config/private_paths.h"

#include <algorithm>

#include "config/applied_policy.h"
#include "config/host_identity.h"
#include "config/local_fleet.h"

namespace tocsin {

std::vector<std::string> list_private_paths(const Config& config) {
  std::vector<Path> paths = list_fleet_private_paths(config.path.parent_path().parent_path());
  std::error_code error;
  std::erase_if(paths, [&](const Path& path) { return !exists(path, error); });
  // These can be created after a service has started.
  paths.insert(paths.end(), {config.path, config.key_file, config.roster_file,
                             config.data_directory, config.control_socket});
  for (const Path& path : {get_roster_update_path(config), get_policy_state_path(config)})
    paths.push_back(get_backup_path(config, path));
  if (config.guard_socket) paths.push_back(*config.guard_socket);
  // The loader keeps its socket, its pins and the observers' sockets in this directory.
  if (std::ranges::any_of(config.services, [](const ServiceConfig& service) {
        return service.guard.data_path == DataPath::Kernel;
      })) {
    paths.push_back(config.loader_socket.parent_path());
  }
  std::vector<std::string> names(paths.size());
  std::ranges::transform(paths, names.begin(), [](const Path& path) { return path.string(); });
  return names;
}

}  // namespace tocsin
