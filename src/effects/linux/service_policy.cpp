#include "effects/linux/service_policy.h"

#include <sstream>

namespace tocsin {

EffectPolicy make_effect_policy(const ReplicaSpec& spec) {
  EffectPolicy policy = spec.settings.effect_policy;
  // See systemd.exec(5). Each holds absolute paths that colons separate.
  for (const std::string_view prefix :
       {"STATE_DIRECTORY=", "CACHE_DIRECTORY=", "LOGS_DIRECTORY=", "RUNTIME_DIRECTORY="}) {
    for (const std::string& variable : spec.environment) {
      if (!variable.starts_with(prefix)) continue;
      std::istringstream paths(variable.substr(prefix.size()));
      for (std::string path; std::getline(paths, path, ':');) {
        if (path.starts_with('/')) policy.data_directories.push_back(path);
      }
    }
  }
  // The subjects of effects have no symlinks. DynamicUser= makes a state directory one.
  for (std::string& directory : policy.data_directories) {
    Path resolved = "/";
    for (const Path& component : Path(directory).lexically_normal().relative_path()) {
      if (component.empty()) continue;
      resolved /= component;
      if (const auto link = spec.symlinks.find(resolved); link != spec.symlinks.end())
        resolved = (resolved.parent_path() / link->second).lexically_normal();
    }
    directory = resolved;
  }
  return policy;
}

}  // namespace tocsin
