#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "loader/loader.pb.h"
#include "platform/files.h"

namespace tocsin {

// Says which user may protect which cgroup. Root may protect any. Another user needs a grant, which
// names a configuration file that only root can change. That user may protect the units and cgroups
// that the file lists, the units that the operator's policy names, and the cgroups that it has
// created for its own commands.
class Grants {
 public:
  // Each argument has the form USER=FILE.
  [[nodiscard]] static Result<Grants> parse(const std::vector<std::string>& arguments,
                                            Path state_directory);

  [[nodiscard]] Result<> check_user(std::uint32_t user_id) const;
  // Whether the user's grant names that file.
  [[nodiscard]] bool has_config_path(std::uint32_t user_id, const Path& config_path) const;
  // Reads the file anew.
  [[nodiscard]] Result<> check_service(std::uint32_t user_id,
                                       const loader_wire::Service& service) const;
  // Makes the user's current policy the oldest one that grants anything.
  void record_policy_version(std::uint32_t user_id) const;

 private:
  Path state_directory_;
  std::map<std::uint32_t, Path> config_paths_;  // By user ID.
};

}  // namespace tocsin
